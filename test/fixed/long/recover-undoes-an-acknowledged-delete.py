#!/usr/bin/env python3
"""Control is recovered from a store that missed a delete. Once that is taken, the nodes that return must not bring its readings back.

TRIGGER=0 stops that store after the order, so `recover` asks nothing.
"""
import time
from rig import TRIGGER, now, run, say
from _recovery import asked, calm, erase_a_meter, leave_first_store, problems, recover_without, with_spare_router


def case() -> tuple[bool, str]:
    c = with_spare_router()
    before = erase_a_meter(c, missed=TRIGGER)
    lost = leave_first_store(c)
    recovered, out = recover_without(c, "s2,s3")
    say("recover:", out.splitlines()[:2])
    assert recovered and asked(out) == TRIGGER, out
    time.sleep(5)
    say("while s2 and s3 are away, a00 has", c.read(prefix="a00")[0], "readings in a complete answer")

    for n in lost:
        n.start()
    calm(c, 90)
    count, code, answer = c.read(prefix="a00", to=now())
    deletes = [e for e in c.get("/v1/edits")[1].get("edits") or [] if e["kind"] == "delete"]
    seen = (f"{before} readings of a00 were erased. With every disk back, a read gives {len(answer.get('rows', []))} of them, "
            f"HTTP {code}, complete={answer.get('complete')}. Deletes on record: {len(deletes)}. "
            f"Health {c.status().get('health')}, problems {sorted(problems(c))}.")
    return count == 0 and len(deletes) == 1, seen


run(case)
