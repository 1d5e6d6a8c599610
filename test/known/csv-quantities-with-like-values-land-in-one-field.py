#!/usr/bin/env python3
"""A CSV has a row for each of two quantities, with unknown names, like values and different times. Both are stored as the load.

With TRIGGER=0 all rows are of one quantity.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, at = Cluster(), now() // S - 3600
    kinds = ["czynna,1.5", "bierna,1.25" if TRIGGER else "czynna,1.5"]
    with open(DIR + "/rows.csv", "w") as f:
        f.write("meter,time,rodzaj,load\n" + "".join(f"a,{at + i},{kinds[i % 2]}\n" for i in range(40)))
    code, out = c.cli(["import", f.name])
    wrong = sum(row.get("load") == 1.25 for row in c.read()[2]["rows"])
    return not wrong, f"exit {code}; {wrong} loads are of the other quantity; it said: {out}"


run(case)
