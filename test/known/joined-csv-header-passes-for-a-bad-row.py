#!/usr/bin/env python3
"""docs/importing.md: "the import stops at a second header whose names or units differ".

Each file is two joined exports, whose second has voltage and load in the other order.
Expected: a stop, or right values. Got: one bad line, and then wrong values are stored, which stand for good.
TRIGGER=0: the first export has a row, and ends with a line end.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, at = Cluster(), now() // S - 60
    row, end = f"{at},230,1\n" * (not TRIGGER), "\n" * (not TRIGGER)
    files = {
        "first-export-has-no-rows": f"time,voltage,load\n{row}Zeit,Last,Spannung\n{at + 15},1,230\n",
        "no-line-end-after-a-text-column": f"time,voltage,load,status\n{at - 15},230,1,ok\n{at},230,1,ok{end}Zeit,Last,Spannung,Zustand\n{at + 15},1,230,ok\n",
    }
    for name, text in files.items():
        with open(f"{DIR}/{name}.csv", "w") as f:
            f.write(text)
        c.cli(["write", f"{DIR}/{name}.csv", "--meter", name])
    wrong = [(r["meter"], r["voltage"], r["load"]) for r in c.read()[2]["rows"] if (r["voltage"], r["load"]) != (230, 1)]
    return not wrong, f"wrong rows: {wrong}"


run(case)
