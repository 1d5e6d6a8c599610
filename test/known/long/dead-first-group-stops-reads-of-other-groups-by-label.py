#!/usr/bin/env python3
"""A dead group holds up no other. This is the listed wait for the first group.

Of nine stores, two of the first group die. A meter in a group that has lost no majority is then read by its id, by its label, and for its energy.
TRIGGER=0 kills two stores of another group.
"""
import itertools
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=9, apart=True, flags="--autopilot=false")
    assert c.cli("settings --field-kind load=power")[0] == 0
    with open(DIR + "/labels.csv", "w") as f:
        f.write("meter,feeder,_interval\n" + "".join(f"{m},F-{m},15s\n" for m in c.meters))
    code, out = c.cli(f"labels import {DIR}/labels.csv")
    assert code == 0, out
    began = now()
    for _ in range(5):
        assert c.send("".join(f"r,meter={m} load=2 {now()}\n" for m in c.meters))[0] == 204
        time.sleep(0.5)
    end, partitions = now(), c.partitions()
    members = {p["group"]: set(p["replicas"]) for p in partitions}
    dead = next(pair for g in sorted(members) for pair in map(set, itertools.combinations(sorted(members[g]), 2)) if (pair <= members[1]) == TRIGGER)
    meter = next(p["start"] for p in partitions if p["start"] in c.meters and not dead <= set(p["replicas"]))
    reads = {"by id": ("/v1/readings", {}), "by label": ("/v1/readings", {"label": f"feeder:F-{meter}"}), "energy": ("/v1/energy", {"field": "load"})}

    def failing() -> dict:
        answers = {name: c.get(path, meter=meter, from_=began, to=end, **more) for name, (path, more) in reads.items()}
        return {name: f"{code} {a.get('message')}" for name, (code, a) in answers.items() if not (a.get("complete") and a["rows"])}

    assert not failing(), failing()
    for name in dead:
        c.by(name).kill()
    time.sleep(10)
    failed = failing()
    assert "by id" not in failed, failed
    return not failed, f"with {sorted(dead)} dead, these reads of {meter} fail: {failed}"


run(case)
