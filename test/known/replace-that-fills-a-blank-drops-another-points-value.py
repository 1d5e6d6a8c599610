#!/usr/bin/env python3
"""A cold replace that fills one point's missing value drops another point's stored value of that field, and exits 0.

Promise: docs/editing.md ("Blank fields keep theirs"). Default settings, a new cluster of format 4, no fault.
1. Import a month-old bucket: 10:01 has voltage and temperature 20; 10:02 has only voltage.
2. Replace both rows. The file gives 10:02 its missing temperature, 35, and leaves that of 10:01 blank. With TRIGGER=0 it repeats the 20.
A refusal passes, and so do two temperatures.
"""
import time
from rig import DIR, S, TRIGGER, Cluster, run


def case() -> tuple[bool, str]:
    c, ten = Cluster(), (int(time.time()) // 86400 - 30) * 86400 + 36000

    def load(rows: str, *flags: str) -> tuple[int, str]:
        with open(f"{DIR}/rows.csv", "w") as f:
            f.write("meter,time,voltage,temperature\n" + rows)
        return c.cli(["import", f"{DIR}/rows.csv", *flags])

    code, out = load(f"a00,{ten + 60},230,20\na00,{ten + 120},231,\n")
    assert code == 0, out
    code, out = load(f"a00,{ten + 60},230,{'' if TRIGGER else 20}\na00,{ten + 120},231,35\n", "--replace", "--yes")
    got = c.get("/v1/readings", meter="a00", from_=ten * S, to=(ten + 300) * S)[1]["rows"][0]["temperature"]
    return got["sum"] == (55 if code == 0 else 20), f"exit {code}; the bucket's temperature is {got}. {out}"


run(case)
