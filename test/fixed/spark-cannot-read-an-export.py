#!/usr/bin/env python3
"""Spark refuses times in nanoseconds. With --precision us an export must have them in microseconds, as the same instants.

DuckDB reads the files here. With TRIGGER=0 the export has the default, nanoseconds.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, at = Cluster(), (now() // S - 60) * S + 123_456_000
    assert c.send(f"r,meter=a load=1 {at}\n")[0] == 204
    code, out = c.cli(f"export http://{c.cold.ip}:7086/lake --from 1h --to now" + " --precision us" * TRIGGER)
    assert code == 0, out
    files = f"'{c.cold.dir}/lake/*/*.parquet'"
    sql = f"select epoch_us(time) from read_parquet({files}); select distinct logical_type from parquet_schema({files}) where name in ('time', 'end')"
    got = subprocess.run(["duckdb", "-list", "-noheader", "-c", sql], capture_output=True, text=True, check=True).stdout.splitlines()
    unit = "MicroSeconds" if TRIGGER else "NanoSeconds"
    return len(got) == 2 and got[0] == str(at // 1000) and unit in got[1] and "rounded" not in out, f"the files have {got}"


run(case)
