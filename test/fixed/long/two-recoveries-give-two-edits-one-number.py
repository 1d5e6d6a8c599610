#!/usr/bin/env python3
"""Control is recovered from one store, makes a delete, and is recovered again from the same old disk. The second recovery must ask
about that delete, and number its own above it.

With TRIGGER=0 the first recovery makes no delete.
"""
from rig import *
from _recovery import asked, flagged, recover_without


def case() -> tuple[bool, str]:
    c = Cluster()
    c.load(2)
    time.sleep(2)
    survivors = [c.stores[0], c.r]
    for n in c.nodes:
        n.kill()
    for n in survivors:
        subprocess.run(["cp", "-a", n.dir, n.dir + ".old"], check=True)
    for meter in "a00", "a01":
        for n in survivors:
            if meter == "a01":
                n.kill()
                n.put_back()
        for n in survivors:
            n.start()
        time.sleep(5)
        recovered, out = recover_without(c, "s2,s3")
        assert recovered and asked(out) == (TRIGGER and meter == "a01"), out
        if TRIGGER or meter == "a01":
            assert soon(lambda: c.cli(f"delete --meter {meter} --to 1h --yes")[0] == 0, 30)
    numbers = {edit["meters"][0]: edit["edit"] for edit in c.get("/v1/edits")[1]["edits"]}
    in_order = len(numbers) == 1 + TRIGGER and numbers["a01"] > numbers.get("a00", 0)
    return in_order and not flagged(c.read()[2]), f"the deletes have the numbers {numbers}"


run(case)
