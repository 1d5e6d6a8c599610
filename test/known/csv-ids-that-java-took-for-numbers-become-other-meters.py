#!/usr/bin/env python3
"""Spark, Hive and Apache POI write a numeric id that became a double as 1.2345678E7. The import refuses Excel's 1.23E+07 and
Python's 12345678.0, but stores Java's spelling as a new meter, with exit status 0. So does `labels import`. Meter 12345678 gets nothing.
Excel's #REF! and pandas's <NA> become meters too.

Promise: a mangled id is refused. With TRIGGER=0 the id is spelt 1.2345678E+07, and the marks #N/A and NA.
Cause: roundedID needs a plus sign and two digits (internal/command/csvimport/ids.go); missingMarks in numbers.go.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, ids = Cluster(), ["1.2345678E7", "#REF!", "<NA>"] if TRIGGER else ["1.2345678E+07", "#N/A", "NA"]
    said = c.cli("import --format csv", stdin="meter,time,load\n" + "".join(f"{m},{now() // S - 7200},1.5\n" for m in ids))
    labelled = c.cli("labels import -", stdin=f"meter,feeder\n{ids[0]},F1\n")
    meters = [r["meter"] for r in c.read()[2]["rows"]]
    return ids[0] not in meters and labelled[0] != 0, f"stored meters: {meters}; import exited {said[0]}, and labels import {labelled[0]}"


run(case)
