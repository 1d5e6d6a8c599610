#!/usr/bin/env python3
"""Control and one store are down, so that store's groups take no point. A router that does not probe them says `degraded`, for good.

Promise: a failure shows in status within 15 s, with no traffic; `failing` if data cannot be written or read; `no_horizon`.
Steps, on default settings, with 3 members of control, 30 stores and 5 routers, and no traffic:
1. Control is killed. 6 s later one store is killed. (TRIGGER=0: no store is.)
2. 20 s later each router is asked for the status. Each is then sent one point for every meter.
Expected: each router that refuses points has said `failing`.
Got: some routers say `degraded`, with only `control_unreachable`, and refuse the points of three groups.
Cause: a router checks its horizon only for its own share of the groups (internal/role/health/probe.go), and relies on control to
bring it the other routers' problems. `no_horizon` arises just when control cannot. The check needs no call, so it could cover all groups.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, stores=30, routers=5)
    assert c.write()[1] == 204
    time.sleep(5)
    for n in c.control:
        n.kill()
    time.sleep(6)
    if TRIGGER:
        c.stores[14].kill()
    time.sleep(20)
    healths = {r.name: c.status(r)["health"] for r in c.routers}
    refused = {r.name: len(c.meters) - c.write(r)[0] for r in c.routers}
    return not any(refused[r] and healths[r] != "failing" for r in healths), f"the routers say {healths}, and of 100 points they refuse {refused}"


run(case)
