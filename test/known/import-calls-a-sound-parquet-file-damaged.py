#!/usr/bin/env python3
"""The promise (docs/importing.md): import reads Parquet, and a refusal names its cause. Spark 4.1.2 wrote this file with compression=lz4, and pyarrow
reads it. The import stores nothing, and says that the file "is damaged or cut short".

Cause: internal/command/parquettable/table.go gives that reason for every error of the library. It lacks Hadoop's LZ4.

Right: the rows are stored, or the message says what is not supported and does not call the file damaged. With TRIGGER=0, the rows come as CSV.
"""
import os
from rig import DIR, TRIGGER, Cluster, run

FILE = os.path.splitext(os.path.abspath(__file__))[0] + ".parquet"
FLAGS = []
WANT = [('house-7', 1768482000, 231.5), ('house-9', 1768527000, 228.25)]  # meter, Unix time, voltage
PLAIN = 'meter,time,voltage\nhouse-7,1768482000,231.5\nhouse-9,1768527000,228.25\n'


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
    got = [(r["meter"], r["time"] // 10**9, r.get("voltage")) for r in rows]
    held = code == 0 and got == WANT or TRIGGER and code != 0 and not got and "damaged" not in out
    return held, f"exit {code}; stored {got}, want {WANT}; it said: {out[-400:]}"


run(case)
