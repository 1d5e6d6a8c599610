#!/usr/bin/env python3
"""A CSV file with a row for each quantity has volts and degrees stored as loads, if its words are not English.

Promise: the import stops at "one column of values, beside a column that seems to name several quantities".
Steps: import a logger's export with `--column load=Wert`. Its column `Messgröße` says `Wirkleistung`, `Spannung` or
`Außenfühler`, and the three are sampled a second apart. TRIGGER=0 gives the same words in English.
Expected: the import stops and names the flag, or stores only the loads. Got: exit 0, and all 60 rows are loads.
Cause: internal/command/csvimport/quantities.go knows mixed quantities only by English words, by units, or by two rows
of one meter and time.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, first = Cluster(), now() // S - 600
    heading, *names = ["Messgröße", "Wirkleistung", "Spannung", "Außenfühler"] if TRIGGER else ["Quantity", "Active power", "Voltage", "Temperature"]
    with open(DIR + "/in.csv", "w") as f:
        f.write(f"meter,time,{heading},Wert\n")
        for i in range(20):
            for k, (name, value) in enumerate(zip(names, (1.5, 230.5, 21.5))):
                f.write(f"a,{first + 15 * i + k},{name},{value}\n")
    code, out = c.cli(f"import {DIR}/in.csv --column load=Wert")
    count, _, answer = c.read()
    assert code in (0, 1) and count is not None, (out, answer)
    loads = [r["load"] for r in answer["rows"] if r.get("load") is not None]
    wrong = sum(load != 1.5 for load in loads)
    return wrong == 0, f"exit {code}; {wrong} of {len(loads)} stored loads are volts or degrees; it said: {out.replace(DIR + '/', '')}"


run(case)
