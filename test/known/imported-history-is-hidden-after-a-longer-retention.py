#!/usr/bin/env python3
"""Imported history is acknowledged, but reads call it expired and leave it out.

1. Import history. One meter has rows at the very edge of the cold retention. The others begin later.
2. Wait until that meter's oldest rows have expired. On the defaults that takes until the next UTC midnight.
3. Lengthen the cold retention, and import older history, one meter at a time. Some commands exit 0.
4. Ask for the fleet's aggregate of that time. It has none of the acknowledged rows, and says that their time has expired.
   A read of one meter has them.

With DEFAULTS=1 the cluster has the default settings, and a retention that is two days shorter stands in for the wait.
With TRIGGER=0 the retention is lengthened before anything expires.

Cause: each group has its own RetainedFrom, and it stays 0 in a group that has expired nothing (internal/storage/cold/keeper.go).
An import checks only its own group's (internal/storage/cold/piece_step.go). A read takes the highest of all the groups that it asks
(internal/role/query/open.go).
"""
import os, time
from rig import DIR, METERS, S, TRIGGER, Cluster, now, run, say

DEFAULTS = os.environ.get("DEFAULTS") == "1"
DAY = 86400
KEPT, LONGER = (1096 * DAY, "3650d") if DEFAULTS else (600, "10h")


def load(c: Cluster, rows: list[tuple[str, int]]) -> tuple[int, str]:
    with open(f"{DIR}/rows.csv", "w") as f:
        f.write("meter,time,load\n" + "".join(f"{m},{t},1\n" for m, t in rows))
    return c.cli(["import", f"{DIR}/rows.csv"])


def case() -> tuple[bool, str]:
    c = Cluster(flags="" if DEFAULTS else "--late-window 4s --hot-retention 12s --cold-bucket 2s --cold-retention 10m")
    began = int(time.time())
    edge = began - KEPT + (600 if DEFAULTS else 8)
    code, out = load(c, [(METERS[0], edge)] + [(m, began - KEPT // 4) for m in METERS])
    assert code == 0, out
    if TRIGGER and DEFAULTS:
        assert c.cli("settings --cold-retention 1094d --yes")[0] == 0
    if TRIGGER:
        time.sleep(45)
    code, out = c.cli(f"settings --cold-retention {LONGER}")
    assert code == 0, out
    time.sleep(3)

    older = [began - 2 * KEPT - 4 * 3600 + 900 * i for i in range(4)]
    stored = [m for m in METERS[5::10] if load(c, [(m, t) for t in older])[0] == 0]
    say("acknowledged for", stored)
    assert TRIGGER or len(stored) == 10
    narrow = whole = 0
    for m in stored:
        _, a = c.get("/v1/readings", meter=m, from_=older[0] * S, to=(older[-1] + 900) * S)
        _, b = c.get("/v1/readings", meter=m, from_=older[0] * S, to=now())
        assert a.get("complete") and b.get("complete"), (a, b)
        narrow += sum(r.get("count", 1) for r in a["rows"])
        whole += sum(r.get("count", 1) for r in b["rows"] if r["time"] <= older[-1] * S)
    _, fleet = c.get("/v1/aggregate", prefix="", from_=(older[0] - 900) * S, to=(older[-1] + 900) * S)
    assert fleet.get("complete"), fleet
    together, acked = sum(r["count"] for r in fleet["rows"]), len(stored) * len(older)
    return narrow == whole == together == acked, (
        f"{acked} rows were acknowledged. Reads of one meter over just that time have {narrow}, and up to the present {whole}. "
        f"The fleet's aggregate has {together}. Its retained_from is {fleet.get('retained_from')}")


run(case)
