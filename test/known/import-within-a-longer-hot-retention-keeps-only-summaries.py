#!/usr/bin/env python3
"""An import within the hot retention keeps only summaries, and says "stored".

1. On the default settings, let collectors write for some seconds. With TRIGGER=0 they begin after step 2.
2. Run `wattshed settings --hot-retention 60d`, to have the last two months at full resolution.
3. Import readings that are 30 days old and a minute apart. It exits 0.

A read has 200 summaries in place of the 1,000 points. Neither command warns of it, and the manual does not mention it.
The cluster has never had a point of that time. A refusal passes, and so does a warning that speaks of summaries.

Cause: a group makes the empty time before the hot retention cold within seconds (internal/storage/cold/upload.go), and Below only rises.
An import stages all rows below it as cold (internal/role/store/import.go).
"""
import time
from rig import DIR, METERS, S, TRIGGER, Cluster, run

DAY = 86400


def case() -> tuple[bool, str]:
    c = Cluster()
    if TRIGGER:
        c.load(3)
    time.sleep(15)
    code, said = c.cli("settings --hot-retention 60d")
    assert code == 0, said
    time.sleep(3)
    c.load(3)
    first = (int(time.time()) // DAY - 30) * DAY
    with open(f"{DIR}/rows.csv", "w") as f:
        f.write("meter,time,load\n" + "".join(f"{m},{first + 60 * i},{i}\n" for m in METERS for i in range(10)))
    code, out = c.cli(["import", f"{DIR}/rows.csv"])
    rows = c.read(first * S, (first + DAY) * S)[2]["rows"]
    summaries = sum("end" in r for r in rows)
    held = code != 0 or "summar" in said + out or len(rows) == 1000
    return held, f"the import exits {code} with {out!r}. A read has {len(rows) - summaries} points and {summaries} summaries"


run(case)
