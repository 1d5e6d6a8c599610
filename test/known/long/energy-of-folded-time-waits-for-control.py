#!/usr/bin/env python3
"""With control down, every energy query of folded time stands still for 2 s or a multiple, and fails if its timeout is shorter.

Promises: reads go on with all of control down, and architecture.md § The timeline (the folded map is all that a read needs).
Steps: 100 meters report a power. Make 1,160 schemes, so that 128 are folded (the trigger; 1,100 without). Kill control.
Expected: the energy of the first seconds is as before, within a timeout of 1.5 s that is many times what it took.
"""
from _age import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags=AGED)
    assert c.cli("settings --field-kind voltage=power")[0] == 0
    began = now()
    c.load(3)
    span = {"prefix": "", "field": "voltage", "from_": began, "to": now()}
    churn(c, 1160 if TRIGGER else 1100)
    c.load(20)

    def ask(**more: str) -> tuple[dict, float]:
        start = time.time()
        return c.get("/v1/energy", **span, **more)[1], round(time.time() - start, 2)

    before, took = ask()
    assert before.get("complete") and took < 0.5, (before, took)
    for n in c.control:
        n.kill()
    time.sleep(3)
    after = [ask(timeout="1500ms")[0] for _ in range(3)]
    return before in after, f"it took {took} s with control, and takes {ask()[1]} s without; with the timeout it gave {after[-1]}"


run(case)
