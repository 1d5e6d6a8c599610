#!/usr/bin/env python3
"""`recover --control` goes on from a member that was down when a loss was declared. Short reads then say complete.

Promise: a read of a known loss says so; only --accept-loss gives up a loss. The autopilot is off, so that s4 gets no range.
 1. The disks of control and the stores go back by 1,000 points. The zone of c1, s4 and r2 goes down.
 2. r1's last acknowledgment shows the loss. It is declared, and reads say `lost`. (TRIGGER=0: the zone goes down only now.)
 3. The other zones lose power, and c2 and c3 are lost. The first zone starts, and the operator runs `recover --control` there.
 4. s1 to s3 and r1 return on their own disks. Each has the loss in its view.
Expected: reads still say `lost`. Got: they lack the points and say complete. Neither status nor `recover --dry-run` has a loss.
Cause: losses live only in the view, and the recovered one outranks all others (internal/role/control/recover_control.go).
"""
from _proof import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, routers=2, flags="--autopilot=false")
    (c1, c2, c3), (r1, r2) = c.control, c.routers
    s4 = Node(c, "s4", "store")
    s4.start()
    zone, back = [c1, s4, r2], [*c.control, *c.stores, s4]
    c.load(3)
    snapshot(back)
    for _ in range(10):
        assert soon(lambda: c.write()[1] == 204, 20)
    end = now()
    r1.pause()
    power_cut(back)
    for n in back:
        n.put_back()
        n.start()
    assert soon(lambda: c.read(to=end, via=r2)[1] == 200, 40)
    time.sleep(5)
    if TRIGGER:
        power_cut(zone)
        time.sleep(2)
    r1.resume()
    assert soon(lambda: c.read(to=end)[2].get("lost"), 60), "no loss was declared"
    time.sleep(8)
    power_cut([c2, c3, r1, *c.stores] + zone * (not TRIGGER))
    for n in zone:
        n.start()
    time.sleep(5)
    recovered = soon(lambda: c.cli("recover --control", r2)[0] == 0, 30)
    time.sleep(3)
    for n in [r1, *c.stores]:
        n.start()
    assert recovered or soon(lambda: c.cli("recover --control", r2)[0] == 0, 40)
    time.sleep(15)
    lacks = worst(c, end, 15)
    return not lacks, f"a complete answer lacks {lacks} of {len(c.acked)} acknowledged points; the problems are {problems(c)}"


run(case)
