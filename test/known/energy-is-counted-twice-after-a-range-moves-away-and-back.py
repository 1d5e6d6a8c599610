#!/usr/bin/env python3
"""A range moves to another group, back, and away again within one cold bucket. Once that time is cold, a long report of energy counts the time away twice.

Energy agrees to 12 digits in either tier and across cutovers.
Steps, on default settings:
1. The cluster runs with its clocks 80 days back. Five meters have three days of history, and then a steady load of 3.6.
2. Just after a full hour their partition is moved three times: from group A to B, to A, and to B. The meters report each second.
   With TRIGGER=0 it is moved only once.
3. The energy of four days is read while it is hot.
4. All nodes restart with the true time, and the operator runs accept-clocks. That stands for 80 days passing.
5. When the month has gone cold and been merged, the same query is asked again.
Expected: the same rows.
Cause: internal/role/query/energy_hours.go. A tile's hourly row joins the two pieces of the bucket, over the time in which
group B had the meter. addFlow sees that the meter was away, but reads the buckets again only if the flow spans several buckets.
"""
import random
from rig import *

HOUR, DAY = 3600 * S, 86400 * S
IDS = METERS[:5]


def case() -> tuple[bool, str]:
    hour = (now() - 80 * DAY) // DAY * DAY + 10 * HOUR
    offset = (hour - now()) // S * S + S
    c = Cluster(stores=4, start=False)
    c.cold.start()
    for n in c.nodes:
        n.start(f"--clock-offset={offset // S}s")
    c.form()
    assert c.cli("settings --field-kind load=power")[0] == 0
    written = hour - 3 * DAY

    def write(gap: int) -> None:
        nonlocal written
        times = range(written, now() + offset, gap)
        if times:
            body = "".join(f"r,meter={m} load={3.6 if t >= hour else random.randrange(5000) / 1000} {t}\n" for t in times for m in IDS)
            assert soon(lambda: c.send(body)[0] == 204, 30), "a write failed"
            written = times[-1] + min(gap, S)

    def report(seconds: float) -> None:
        for _ in range(int(seconds * 2)):
            time.sleep(0.5)
            write(S)

    def live() -> dict:
        return next(p for p in c.partitions() if p["until"] is None and p["start"] == "")

    def move(to: str) -> dict:
        code, out = c.cli(f"move {live()['id']} --to {to}")
        assert code == 0, out
        return live()

    def energy() -> dict:
        return c.get("/v1/energy", prefix="", field="load", step="1h", from_=hour - 3 * DAY, to=hour + DAY, explain="true")[1]

    write(15 * S)
    report(2)
    home = live()
    assert home["end"] > IDS[-1] and sum(p["group"] == home["group"] for p in c.partitions()) > 1, c.partitions()
    other = next(s.name for s in c.stores if s.name not in home["replicas"])
    groups = [home["group"], move(other)["group"]]
    report(20)
    if TRIGGER:
        groups.append(move(home["leader"])["group"])
        report(8)
        groups.append(move(other)["group"])
        assert groups[0] == groups[2] != groups[1] and groups[3] != groups[0], groups
    report(8)
    assert written < hour + 300 * S, "the moves took longer than a bucket"
    hot = energy()
    assert hot.get("complete") and hot["explain"]["tiers"] == ["hot"], hot
    say("groups", groups)

    for n in c.nodes:
        n.kill(signal.SIGTERM)
    for n in c.nodes:
        n.start()
    assert soon(lambda: c.cli("accept-clocks")[0] == 0, 60), c.cli("accept-clocks")
    cold: dict = {}

    def rows(answer: dict) -> dict:
        return {r["time"]: (r["value"], r["meters"]) for r in answer["rows"]}

    def differs() -> list:
        a, b = rows(hot), rows(cold)
        return [(t, a.get(t), b.get(t)) for t in sorted({*a, *b}) if t not in a or t not in b or abs(a[t][0] - b[t][0]) > 1e-9]

    def is_cold() -> bool:
        nonlocal cold
        cold = energy()
        return bool(cold.get("complete")) and cold["explain"]["tiers"] == ["cold"]

    assert soon(is_cold, 90), f"it did not go cold: {str(cold)[-300:]}"
    by_bucket = cold["explain"]["rows_scanned"]
    say("cold, rows scanned:", by_bucket, "differences:", differs())
    # The hours are used once the days have been merged, and a query then scans far fewer rows.
    soon(lambda: is_cold() and (differs() or cold["explain"]["rows_scanned"] < 3000), 60)
    assert cold.get("complete"), cold
    say("rows scanned:", cold["explain"]["rows_scanned"])
    if wrong := differs():
        return False, f"(value, meters) of the hour of the moves was {wrong[0][1]} while hot, and is {wrong[0][2]} now that it is cold; estimated: {cold.get('estimated', False)}"
    return True, f"all {len(hot['rows'])} rows agree"


run(case)
