#!/usr/bin/env python3
"""A statement fails once it has read --max-rows from the cluster. This one reads 100 rows 20 times, with a limit of 150.

The trigger is that it reads them through table_to_xml.
"""
from _sql import *


def case() -> tuple[bool, str]:
    c = Cluster()
    assert c.write()[0] == len(METERS)
    rows = "unnest(xpath('//row', table_to_xml('readings', true, false, repeat('', i))))" if TRIGGER else "LATERAL (SELECT * FROM readings OFFSET 0 * i) r"
    ok, out, said = Front(c, "--max-rows", "150").ask(f"SELECT count(*) FROM generate_series(1, 20) i, {rows}")
    return not ok, f"it read {out} rows" if ok else said[:100]


run(case)
