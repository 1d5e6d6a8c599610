#!/usr/bin/env python3
"""After a field is added, a store's CSV of one replica has fewer cells in each row than in its header.

/v1/replicas/P/readings takes format=csv, whose rows have the columns of the header.
Steps, on default settings and with no fault:
1. Write a point for some meters. Add a field with `settings --add-fields`. TRIGGER=0 adds none.
2. Ask a store for the partition as CSV, before any of its group's meters has reported the new field.
Expected: each row has as many cells as the header, as a router's CSV has.
Cause: internal/server/api/read.go takes the header from the settings. internal/role/store/read.go scans with
Selector.Fields left at 0, so the rows have only as many columns as the replica's files and window.
"""
import csv
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster()
    assert c.write()[0] == len(METERS)
    if TRIGGER:
        assert c.cli("settings --add-fields current")[0] == 0
    time.sleep(3)
    partition = c.partitions()[0]
    code, answer = call(f"{c.by(partition['leader']).url}/v1/replicas/{partition['id']}/readings?format=csv")
    assert code == 200, answer
    header, *rows = csv.reader(answer["message"].splitlines())
    assert rows, "the replica has no point"
    if short := [row for row in rows if len(row) != len(header)]:
        return False, f"the header has {len(header)} cells, and {len(short)} of {len(rows)} rows have {len(short[0])}"
    return True, f"all {len(rows)} rows have the header's {len(header)} cells"


run(case)
