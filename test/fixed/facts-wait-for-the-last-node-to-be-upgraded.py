#!/usr/bin/env python3
"""While one router still runs 4c6f07b7, which would misread them, exchanges, facts, new kinds and changes of kind get a 503 and change
nothing. Once it is upgraded they are taken, and settle a break that was stored before.

With TRIGGER=0 the cluster begins on this build. Needs WATTSHED_RELEASES, as .ci/releases fills it.
"""
from _upgrade import *

OLD = os.environ["WATTSHED_RELEASES"] + "/4c6f07b7/wattshed" if TRIGGER else BIN


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, binary=OLD, flags="--fields load,kwh")
    (r1, r2), start = c.routers, now() - 3600 * S
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    assert c.cli("labels import -", stdin="meter,feeder\na,F1\n")[0] == 0
    assert c.send("".join(f"r,meter=a kwh={v} {start + i * 300 * S}\n" for i, v in enumerate([8000, 8004, 120, 123])))[0] == 204

    def declare() -> list[tuple[int, dict]]:
        def kinds(**given: str) -> tuple[int, dict]:
            ticket = c.get("/v1/ticket", r1)[1]["ticket"]
            return call(r1.url + "/v1/settings", {"field_kinds": given}, method="PATCH", headers={"Wattshed-Ticket": ticket})

        return [
            call(r1.url + "/v1/exchanges?precision=ns", f"meter,field,at,final,initial\na,kwh,{start + 400 * S},8005,118\n"),
            call(r1.url + "/v1/labels", "meter,_interval\na,5m\n"),
            kinds(load="energy"),
            kinds(kwh="register:rate=200"),
        ]

    upgrade_in_turn([*c.stores, r1])
    if TRIGGER:
        assert c.settle(30)
        early = declare()
        if any(code != 503 or "format 5" not in answer["message"] for code, answer in early):
            return False, f"beside an old router the answers are {early}"
        left = [c.get("/v1/exchanges", r1, prefix="")[1]["rows"], c.get("/v1/labels", r2, prefix="")[1]["names"], c.get("/v1/settings", r2)[1]["field_kinds"]]
        if left != [[], ["feeder"], {"kwh": "register:rate=100,slack=1"}]:
            return False, f"the refused requests have left {left}"
    upgrade_in_turn([r2])
    taken = soon(lambda: all(code == 200 for code, _ in declare()), 20)
    bill = c.get("/v1/energy", r2, label="feeder:F1", field="kwh", from_=start, to=now())[1]
    exact = [row["value"] for row in bill.get("rows", [])] == [10] and not bill.get("estimated")
    return taken and exact, f"after the upgrade they were taken: {taken}; the bill is {bill}"


run(case)
