#!/usr/bin/env python3
"""A CSV has rows of two quantities in random order, with unknown names, like values and different times. Both are stored as the load.

Promise: a file with several quantities in one column is refused. With TRIGGER=0 they take turns.
"""
import random
from rig import *


def case() -> tuple[bool, str]:
    c, at, draw = Cluster(), now() // S - 3600, random.Random(1)
    kinds = ["czynna,1.5", "bierna,1.25"]
    with open(DIR + "/rows.csv", "w") as f:
        f.write("meter,time,rodzaj,load\n" + "".join(f"a,{at + i},{kinds[draw.random() < 0.5 if TRIGGER else i % 2]}\n" for i in range(200)))
    code, out = c.cli(["import", f.name])
    assert code == 0 or "rodzaj" in out, out
    wrong = sum(row.get("load") == 1.25 for row in c.read()[2]["rows"])
    return not wrong, f"exit {code}; {wrong} loads are of the other quantity; it said: {out}"


run(case)
