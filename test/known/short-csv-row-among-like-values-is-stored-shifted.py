#!/usr/bin/env python3
"""A CSV row has lost a middle cell, in a file that often leaves out its last one. The columns' values are alike, so it is stored shifted.

With TRIGGER=0 that cell is only empty.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, at = Cluster(flags="--fields l1,l2,l3"), now() // S - 3600
    cells = [",".join(str(229 + (i + j) % 3) for j in range(3 if i % 4 else 2)) for i in range(20)]
    cells[9] = "230.5,230" if TRIGGER else ",230.5,230"
    with open(DIR + "/rows.csv", "w") as f:
        f.write("meter,time,l1,l2,l3\n" + "".join(f"a,{at + i},{row}\n" for i, row in enumerate(cells)))
    code, out = c.cli(["import", f.name])
    wrong = [row for row in c.read()[2]["rows"] if row.get("l1") == 230.5]
    return not wrong, f"exit {code}; shifted rows: {wrong}; it said: {out}"


run(case)
