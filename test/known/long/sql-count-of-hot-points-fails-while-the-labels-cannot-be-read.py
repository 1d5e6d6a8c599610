#!/usr/bin/env python3
"""A hung cold store leaves hot reads, and a dead group holds up no other. Only reads by label may wait for the labels.

The trigger is a cold store that hangs while the first group gets a new leader. With FAULT=group, that group loses its majority instead.
The queries name no label, and read one hot point of another group.
"""
from _sql import *


def case() -> tuple[bool, str]:
    whole_group = os.environ.get("FAULT") == "group"
    c = Cluster(stores=6 if whole_group else 3, apart=whole_group, flags="--autopilot=false")
    assert c.write()[0] == len(METERS)
    import_labels(c, "meter,feeder\n" + "".join(f"{m},F1\n" for m in METERS))
    pg, partitions = Postgres(c), c.partitions()
    first = next(p for p in partitions if p["group"] == 1)
    other = next(p for p in partitions if p["group"] != 1 and p["start"] in METERS and not (whole_group and set(p["replicas"]) & set(first["replicas"])))
    if TRIGGER and whole_group:
        for name in first["replicas"][:2]:
            c.by(name).kill()
    elif TRIGGER:
        c.cold.pause()
        c.by(first["leader"]).kill()
    time.sleep(3)
    where = f"WHERE meter = '{other['start']}' AND time >= now() - interval '1 hour'"
    assert pg.rows(f"SELECT sum(voltage) FROM readings {where}") == "1", "the point can be read"
    failed = []
    for sql in ["SELECT count(*) FROM readings", "SELECT max(time) FROM readings", "SELECT sum(voltage_sum) FROM summaries"]:
        began = time.time()
        ok, _, said = pg.ask(f"{sql} {where}")
        if not ok:
            failed.append(f"{sql} failed after {time.time() - began:.0f} s")
    return not failed, f"sum(voltage) was answered; {'; '.join(failed) or 'so were the others'}. {said[:200]}"


run(case)
