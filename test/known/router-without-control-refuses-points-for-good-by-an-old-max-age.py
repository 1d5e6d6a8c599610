#!/usr/bin/env python3
"""--max-age is raised while a router is down. It starts while control is away, and refuses points as `too_old` by the old limit.

Promise: no final refusal for the cluster's own trouble; a router that is unsure asks for a retry.
Steps, with --max-age 1h, 3 members of control, 3 stores and 2 routers:
1. r1 stops. `wattshed settings --max-age 7d` succeeds through r2.
2. 10 s later control stops, and r1 starts. (TRIGGER=0: control stays up.)
   With CUT=1, in place of 1 and 2: r1 and the stores are cut off from control and r2, and the command then succeeds through r2.
3. A collector sends r1 points that are 5 hours old, for 10 s from its first answer.
Expected: they are stored, or get a 503.
Got: those of the first 1.5 s get a 422 `too_old`, so collectors drop them. With CUT=1 all do, for as long as the cut lasts.
Cause: "Any view, however stale, may refuse by it" (internal/data/cluster/clock.go), but the limit can rise. A router confirms the
settings before it calls a line invalid (internal/role/router/series.go), and not before it calls one too old (pass.go).
"""
from collections import Counter

from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, routers=2, flags="--max-age 1h")
    r1, r2 = c.routers
    assert c.write(r1)[1] == 204
    time.sleep(4)
    is_cut = os.environ.get("CUT") == "1"
    if not is_cut:
        r1.kill()
    elif TRIGGER:
        cut([r1] + c.stores, c.control + [r2])
    time.sleep(5)
    code, out = c.cli("settings --max-age 7d", via=r2)
    assert code == 0, out
    time.sleep(10)
    if not is_cut:
        for n in c.control if TRIGGER else []:
            n.kill()
        time.sleep(4)
        r1.start()
    outcomes, end = Counter(), time.time() + 30
    while time.time() < end:
        _, code, answer = c.write(r1, at=now() - 5 * 3600 * S)
        if code:
            outcomes["stored" if code == 204 else ",".join(r["reason"] for r in answer.get("refused", []))] += 1
            end = min(end, time.time() + 10)
        time.sleep(0.05)
    assert outcomes
    return not any("too_old" in o for o in outcomes), f"the requests had these outcomes: {dict(outcomes)}"


run(case)
