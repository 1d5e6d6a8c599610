#!/usr/bin/env python3
"""Routers are most of the nodes, and their clocks are an hour fast. Control's and the stores' are right.

Promise: "too_old and future follow cluster time, never a router's own clock". Default settings, 3 stores and 6 routers.
Five routers restart an hour ahead (TRIGGER=0: with right clocks). The sixth restarts with a right clock. Two fast ones restart again.
Expected, as on c330190e: all are ready, and a point that is 10 minutes ahead is refused for good.
Cause: Keeper.Present (internal/role/control/clock/keeper.go) now takes reachedOrigin, the median of all nodes, though "routers alone
prove nothing". The horizon rightly does not follow it, and internal/replication/member/clock.go waits for Horizon > Present.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(routers=6)
    c.load(1)
    for n in c.routers[::-1] + c.routers[1:3]:
        n.kill()
        n.start("--clock-offset", "1h" if TRIGGER and n is not c.r else "0s")
        time.sleep(2)
    time.sleep(40)
    ready = [call(n.url + "/ready") for n in c.routers]
    live, ahead = c.write(), c.write(meters=["a01"], at=now() + 600 * S)
    seen = f"/ready: {[r[0] for r in ready]} {ready[0][1]}; a live write: {live[1]}; a point 10 minutes ahead: {ahead[1]} {ahead[2].get('message')}; {c.cli('status')[1].split('Health')[-1]}"
    return all(r[0] == 200 for r in ready) and live[1] == 204 and ahead[1] == 422, seen


run(case)
