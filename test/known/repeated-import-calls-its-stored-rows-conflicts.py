#!/usr/bin/env python3
"""Sending a file again is harmless, and the import exits 1 only if a row is not stored.
A file fills the gaps between a meter's live readings, and is stored whole. Once that time is cold, the same command must still succeed.

With TRIGGER=0 the buckets have no live readings.
"""
from _edits import *


def case() -> tuple[bool, str]:
    c = Cluster(flags=SHORT)
    at = now() // (2 * S) * 2 * S - 6 * S
    if TRIGGER:
        assert c.send("".join(f"r,meter=a load=1 {at + i * 2 * S}\n" for i in range(3)))[0] == 204
    rows = "".join(f"r,meter=a load=2 {at + i * 2 * S + S}\n" for i in range(3))
    must(c, "import -", rows)
    assert soon(lambda: c.write() and all("end" in r for r in whole(c, "/v1/readings", meter="a", from_=at, to=at + 6 * S)["rows"]), 60), "nothing went cold"
    assert c.read(at, at + 6 * S, prefix="a")[0] >= 3 + 3 * TRIGGER
    code, out = c.cli("import -", stdin=rows)
    return code == 0, f"the same import exits {code}: {out}"


run(case)
