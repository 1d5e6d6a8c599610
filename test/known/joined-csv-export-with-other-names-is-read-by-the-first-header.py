#!/usr/bin/env python3
"""A second CSV header that shares no name with the first is one refused row, and the import goes on.

Promise: an import stops where a file can be read in two ways.
Steps: two exports are joined. The second has its columns in another order, and under German names (the trigger;
without it, under the first one's).
Expected: the import stops at the second header.
Got: it reports that line and exits 1, but the rows after it have voltage and load swapped.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, at = Cluster(), now() // S - 60
    second = "Zeit,Last,Spannung" if TRIGGER else "time,load,voltage"
    with open(DIR + "/joined.csv", "w") as f:
        f.write(f"time,voltage,load\n{at},230.1,1.5\n{second}\n{at + 15},1.5,230.1\n")
    code, _ = c.cli(["write", DIR + "/joined.csv", "--meter", "a"])
    voltages = [row["voltage"] for row in c.read()[2]["rows"]]
    return voltages == [230.1], f"exit {code}, and the stored voltages are {voltages}"


run(case)
