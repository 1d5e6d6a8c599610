#!/usr/bin/env python3
"""A CSV has rows of two quantities in random order, with unknown names, like values and different times. It must be refused whole.

With TRIGGER=0 they take turns.
"""
import random
from rig import *


def case() -> tuple[bool, str]:
    c, at, draw = Cluster(), now() // S - 3600, random.Random(1)
    kinds = ["czynna,1.5", "bierna,1.25"]
    with open(DIR + "/rows.csv", "w") as f:
        f.write("meter,time,rodzaj,load\n" + "".join(f"a,{at + i},{kinds[draw.random() < 0.5 if TRIGGER else i % 2]}\n" for i in range(200)))
    code, out = c.cli(["import", f.name])
    stored = c.read()[0]
    return code == 1 and "--ignore rodzaj" in out and not stored, f"exit {code}; {stored} rows are stored; it said: {out[-200:]!r}"


run(case)
