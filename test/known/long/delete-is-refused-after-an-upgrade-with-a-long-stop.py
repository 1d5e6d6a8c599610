#!/usr/bin/env python3
"""All nodes of c330190e stop for 45 s, and start on this build. No clock is touched, and no machine is off. A plain delete gets a 409.

Promise: docs/editing.md, Erasing (the present is unknown only after a jump, or if all machines were off). Cause: c330190e leaves no
stopwatch note, so the stop looks like a step of the clocks, and is too long for a delete to outwait.
A regression: c330190e holds. TRIGGER=0 begins on this build. Needs $WATTSHED_RELEASES.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(binary=os.environ["WATTSHED_RELEASES"] + "/c330190e/wattshed" if TRIGGER else BIN)
    c.load(2)
    for n in c.nodes:
        n.proc.terminate()
    for n in c.nodes:
        n.proc.wait()
    time.sleep(45)
    for n in c.nodes:
        n.binary = BIN
        n.start()
    assert soon(lambda: c.write()[1] == 204, 30)
    c.load(5)
    say(c.status().get("health"))
    code, out = c.cli("delete --meter a01 --yes")
    return code == 0, out


run(case)
