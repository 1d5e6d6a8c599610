#!/usr/bin/env python3
"""Control is recovered from a store that missed a delete. `recover` must ask about it, and no read may then give the erased readings.

TRIGGER=0 stops that store after the delete, so nothing is asked.
"""
import time
from rig import TRIGGER, run, say
from _recovery import asked, erase_a_meter, flagged, leave_first_store, problems, recover_without, with_spare_router


def case() -> tuple[bool, str]:
    c = with_spare_router()
    before = erase_a_meter(c, missed=TRIGGER)
    leave_first_store(c)
    recovered, out = recover_without(c, "s2,s3")
    say("recover:", out.splitlines()[:2])
    assert recovered, out
    assert asked(out) == TRIGGER, out
    time.sleep(5)
    assert not flagged(c.read(prefix="a00")[2]) and "orders_in_doubt" not in problems(c)
    count = c.read(prefix="a00")[0]
    rows = c.read(prefix="a00")[2].get("rows", [])
    return not rows and "rows" in c.read(prefix="a00")[2], f"a read gives {len(rows)} of {before} erased readings, complete: {count is not None}; problems: {sorted(problems(c))}"


run(case)
