#!/usr/bin/env python3
"""The CSV of `wattshed query --exact-ids` is imported again. Ids with a space at either end, or a first apostrophe, become other meters.

Promise: ids are kept exactly; ids stay text; a mangled id costs its row, and is refused.
Steps, on default settings: the meters "4711" and "4711  " (padded, as from a CHAR column) and "'4711" each have a reading.
They are exported as CSV (the trigger) or Parquet, and the file is imported into the same cluster, which should change nothing.
Expected: nothing changes. A refusal of those rows would be right too.
Got: exit 0. The meter "4711" now has the other two meters' readings as well.
Cause: the router writes such ids bare (internal/server/api/read_csv.go), and the reader drops spaces around a cell, and a
first apostrophe (internal/command/csvimport/cells.go).
"""
from rig import *


def case() -> tuple[bool, str]:
    c, at, path = Cluster(), now() - 60 * S, DIR + ("/out.csv" if TRIGGER else "/out.parquet")
    assert c.send("".join(f"r,meter={m} load={i} {at + i * S}\n" for i, m in enumerate(["4711", "4711\\ \\ ", "'4711"])))[0] == 204
    read = lambda: [(row["meter"], row["load"]) for row in c.read()[2]["rows"]]
    before = read()
    code, out = c.cli(f"query --prefix= --output {path}" + " --exact-ids" * TRIGGER)
    assert code == 0, out
    code, _ = c.cli(f"import {path}")
    return read() == before, f"the import exits {code}; before it: {before}; after it: {read()}"


run(case)
