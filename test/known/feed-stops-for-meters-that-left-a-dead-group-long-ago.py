#!/usr/bin/env python3
"""A dead group stops the change feed of meters that left it longer ago than the hot retention.

Promise: a dead group holds up no other.
Steps: move a meter's partition to another group (the trigger: TRIGGER=0 follows a meter that was always in that other group).
Wait three hot retentions, so that the first group has only cold time of it, in which no point can be posted. Kill two stores
of the first group. The meter's points are still stored and read.
Expected: the feed gives them. Got: 503 for as long as the first group is down. A consumer's position goes cold meanwhile.
Cause: internal/role/query/changes.go asks the groups of all earlier time, though nothing can be posted in cold time.
"""
import threading
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=6, apart=True, flags=SHORT + " --autopilot=false")

    def holder(meter: str) -> dict:
        return c.get("/v1/partitions", meter=meter)[1]["partitions"][-1]

    def stores(meter: str) -> set[str]:
        return set(holder(meter)["replicas"])

    def collect() -> None:
        while True:
            c.write(meters=[meter])
            time.sleep(0.3)

    meter, old = "a00", stores("a00")
    if TRIGGER:
        c.write()
        code, out = c.cli(f"move {holder(meter)['id']} --to {min({s.name for s in c.stores} - old)}")
        assert code == 0 and soon(lambda: stores(meter) != old, 20), out
    else:
        meter = next(m for m in METERS if len(stores(m) & old) < 3)
    threading.Thread(target=collect, daemon=True).start()
    time.sleep(40)
    doomed = sorted(old, key=lambda s: s in stores(meter))[:2]
    assert len(stores(meter) - set(doomed)) >= 2
    say("the first group is on", old, "and the meter on", stores(meter), "; killing", doomed)
    assert c.get("/v1/changes", meter=meter, from_=now() - 10 * S)[1].get("rows"), "the feed gave nothing before the fault"
    for name in doomed:
        c.by(name).kill()
        time.sleep(4)
    since, answers = now(), []
    while now() < since + 40 * S:
        time.sleep(2)
        code, answer = c.get("/v1/changes", meter=meter, from_=max(since, now() - 10 * S))
        answers.append(code)
        if answer.get("complete") and answer["rows"]:
            return True, f"the feed gave {len(answer['rows'])} new readings"
    read = c.read(now() - 10 * S, prefix=meter)[0]
    assert read, "the meter's own group does not serve"
    return False, f"the meter's last 10 s are read ({read} points), but for 40 s its feed gave only {answers}: {answer.get('message')}"


run(case)
