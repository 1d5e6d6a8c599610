#!/usr/bin/env python3
"""A table has a row for each channel of a meter: 1 is drawn, 2 is fed in. As CSV the import stops ("the rows seem to hold several
quantities"). As Parquet, where `channel` is an integer, both channels are stored in one field, with exit status 0.

Promise: one column of values beside a column that names several quantities is never guessed; a Parquet schema is read as a header.
With TRIGGER=0 DuckDB saves the same table as CSV.
Cause: columns that are neither imported nor text are given as empty cells (internal/command/parquettable/table.go, Want;
internal/command/csvimport/table.go, NewTableReader), so the checks of quantities.go see nothing. Needs duckdb on PATH.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, path = Cluster(), DIR + ("/rows.parquet" if TRIGGER else "/rows.csv")
    # A home with solar panels draws for 4 quarters of an hour, and then feeds in for 4.
    table = f"select 'a' meter, to_timestamp({now() // S - 86400} + 900 * k) as time, 1 + k // 4 channel, [1.5, 7.5][1 + k // 4]::double reading from range(8) t(k)"
    subprocess.run(["duckdb", "-c", f"copy ({table}) to '{path}'"], check=True)
    said = c.cli(f"import --column load=reading {path}")
    loads = [r["load"] for r in c.read()[2]["rows"]]
    return len(set(loads)) < 2, f"stored as load: {loads}; the import said {said}"


run(case)
