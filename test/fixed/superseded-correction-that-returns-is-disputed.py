#!/usr/bin/env python3
"""A correction that only the lost stores had returns after the same field has been corrected again. Another was corrected before, and two since.

A point has no room for the age of each field, so the group cannot tell which value is later. It must keep its own, dispute the other,
and call nothing lost. With TRIGGER=0 none is corrected since, so it can tell, and nothing is disputed.
"""
from _doubts import *
from _recovery import recover_without


def case() -> tuple[bool, str]:
    c, at = Cluster(routers=2, flags="--late-window 4s --fields voltage,load,temperature,kwh"), now() - 3000 * S
    (s1, s2, s3), (old_router, new_router) = c.stores, c.routers

    def replace(value: str) -> None:
        assert soon(lambda: c.cli("import --replace --yes -", stdin=f"r,meter=a00 {value} {at}\n")[0] == 0, 20), f"{value} was not stored"

    def read() -> dict:
        return c.read(at, at + 1, prefix="a00")[2]

    assert soon(lambda: c.send(f"r,meter=a00 voltage=1,load=1,temperature=1,kwh=1 {at}\n")[0] == 204, 20)
    replace("voltage=4")
    time.sleep(3)
    s1.kill(), new_router.kill()
    replace("load=2")
    s2.kill(), s3.kill(), old_router.kill()
    s1.start(), new_router.start()
    c.r = new_router
    time.sleep(3)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
    for value in ["load=3", "temperature=5", "kwh=6"][: 3 if TRIGGER else 1]:
        replace(value)
    s2.start(), s3.start()

    loads, kinds = set(), set()

    def salvaged() -> bool:
        answer = read()
        loads.update(row["load"] for row in answer.get("rows", []))
        kinds.update(doubts(answer))
        reviewed = all(n.log("removing a copy that was set aside") and not os.listdir(n.dir + "/aside") for n in (s2, s3))
        return reviewed and bool(answer.get("complete")) and "unverified" not in doubts(answer)

    if not soon(salvaged, 60):
        return False, f"the answer stays {read()}"
    listed = [(d["stored"]["load"], d["other"]["load"]) for d in c.get("/v1/disputes")[1]["disputes"]]
    if listed:
        assert c.cli("disputes --keep stored --yes")[0] == 0
    held = salvaged() and loads == {3} and listed == [(3, 2)] * TRIGGER and ("disputed" in kinds) == TRIGGER and certain(read())
    return held, f"reads had the loads {loads} and the doubts {kinds}; the stored and other loads in dispute were {listed}"


run(case)
