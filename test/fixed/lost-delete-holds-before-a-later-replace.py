#!/usr/bin/env python3
"""Control is recovered without a delete, and the operator takes it. A replace then stores a reading in the erased time, and the nodes
that had the delete return. The erased readings must stay gone, and the new one must stay.

With TRIGGER=0 the surviving store has the delete, and nothing is asked.
"""
from rig import *
from _recovery import asked, erase_a_meter, flagged, leave_first_store, recover_without, with_spare_router


def case() -> tuple[bool, str]:
    c = with_spare_router()
    at = now()
    erased = erase_a_meter(c, missed=TRIGGER)
    lost = leave_first_store(c)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
    assert soon(lambda: c.cli("recover --accept-loss")[0] == 0, 20)
    assert soon(lambda: c.cli("import --replace --yes -", stdin=f"r,meter=a00 voltage=2 {at}\n")[0] == 0, 20), "the replace failed"
    for n in lost:
        n.start()

    seen = set()
    for _ in range(40):
        time.sleep(0.25)
        answer = c.read(prefix="a00")[2]
        if "complete" in answer:
            seen.add(tuple(row["voltage"] for row in answer["rows"]))
    states = [edit["state"] for edit in c.get("/v1/edits")[1]["edits"]]
    held = seen == {(2,)} and "failed" not in states and asked(out) == TRIGGER and not flagged(answer)
    return held, f"{erased} readings were erased; recover asked: {asked(out)}; reads had the values {seen}; the edits are {states}"


run(case)
