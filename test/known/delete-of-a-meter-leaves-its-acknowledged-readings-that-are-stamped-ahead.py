#!/usr/bin/env python3
"""With a longer --max-future, `delete --meter M --to 2100-01-01` exits 0 and leaves readings that were acknowledged before it. c330190e erased them.

Promise: "Once a delete has returned, no later read shows the old values". No fault. docs/editing.md now admits it:
a --to beyond the horizon "stands for the present". So `--to` in 10 minutes erases more than `--to 2100`.
 1. --max-future 15m. A meter whose clock is 5 minutes fast sends 20 readings, 15 s apart. (TRIGGER=0: its clock is right.)
 2. It is deleted up to the year 2100.
Cause: endOfDelete (internal/role/control/edits.go) turns every end beyond the horizon into live time + 4 s.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--max-future 15m")
    for i in range(20):
        assert c.write(meters=["a01"], at=now() + (300 * TRIGGER - 15 * i) * S)[1] == 204
    code, out = c.cli("delete --yes --meter a01 --to 2100-01-01T00:00:00Z")
    if code:
        return True, out
    left = c.read(to=now() + 600 * S, prefix="a01")[0]
    assert left is not None
    return left == 0, f"{left} of 20 readings are still read after: {out}"


run(case)
