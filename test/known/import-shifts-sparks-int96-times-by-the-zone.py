#!/usr/bin/env python3
"""The promise (docs/importing.md): --tz is the zone of times that have no offset, and a Parquet file's times are stored as the instants that they are.
By default Spark writes times as INT96, always in UTC, and names itself in the footer (org.apache.spark.version). The import says that these times
have no zone and asks for --tz. Given the zone in which Spark shows them, Europe/Berlin, it stores every reading two hours early, with exit status 0.

Cause: internal/command/parquettable/spell.go spells every INT96 as a local time, whatever the footer says.

Right: 10:00 and 10:15 UTC, or a refusal that says that the times are UTC. The input was written by Spark 4.1.2 with no option set but the zone. With
TRIGGER=0, the same local times come as CSV.
"""
import os
from rig import DIR, TRIGGER, Cluster, run

FILE = os.path.splitext(os.path.abspath(__file__))[0] + ".parquet"
FLAGS = ['--tz', 'Europe/Berlin']
WANT = [('a', 1782900000, 1.25), ('a', 1782900900, 2.5)]  # meter, Unix time, load
PLAIN = 'meter,time,load\na,2026-07-01 12:00:00,1.25\na,2026-07-01 12:15:00,2.5\n'


def case() -> tuple[bool, str]:
    c = Cluster(flags="--hot-retention 7100d --cold-retention 7200d")
    path = FILE
    if not TRIGGER:
        path = DIR + "/plain.csv"
        with open(path, "w") as f:
            f.write(PLAIN)
    code, out = c.cli(["import", path, *FLAGS])
    out = out.replace(path, "FILE")
    rows = c.get("/v1/readings", prefix="", from_=0, to=2**62)[1]["rows"]
    got = [(r["meter"], r["time"] // 10**9, r.get("load")) for r in rows]
    held = code == 0 and got == WANT or TRIGGER and code != 0 and set(got) <= set(WANT)
    return held, f"exit {code}; stored {got}, want {WANT}; it said: {out[-400:]}"


run(case)
