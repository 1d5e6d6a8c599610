#!/usr/bin/env python3
"""The promise (docs/writing.md and docs/importing.md): fields can be added to a running cluster, and a CSV file's columns are found by name. Adding the
field Load is accepted, and cannot be undone. From then on every import of a file with the column load stops with "--column gives column 3 two roles",
though no --column was given.

Cause: internal/data/cluster/settings.go compare names exactly, and internal/command/csvimport/header.go ignores case and underscores.

Right: the field is refused, or the file is imported as before. With TRIGGER=0, the new field is current.
"""
import time
from rig import S, TRIGGER, Cluster, now, run


def case() -> tuple[bool, str]:
    c = Cluster()
    code, out = c.cli("settings --add-fields " + ("Load" if TRIGGER else "current"))
    assert TRIGGER or code == 0, out
    time.sleep(2.5)
    code, out = c.cli("import - --format csv", stdin=f"meter,time,load\na,{now() // S - 3600},1.5\n")
    got = [r.get("load") for r in c.read()[2]["rows"]]
    return code == 0 and got == [1.5], f"exit {code}; stored {got}; it said: {out[-300:]}"


run(case)
