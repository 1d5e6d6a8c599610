#!/usr/bin/env python3
"""Stores that cannot reach control refuse points for good by an old --max-age, if that was the late window.

The stores are cut off from control, and --max-age rises from 15m to 2d. The router knows that, but points that are 2 hours old get
a 422 `too_old`. With TRIGGER=0 the old limit is 1h, and they are stored or get a 503.

Cause: only the path of late points doubts its limit. machine.postsBelowFloor keeps points from it by the old settings.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--max-age " + ("15m" if TRIGGER else "1h"))
    c.load(2)
    cut(c.stores, c.control)
    time.sleep(2)
    code, out = c.cli("settings --max-age 2d")
    assert code == 0, out
    time.sleep(5)
    _, code, answer = c.write(at=now() - 7200 * S)
    return code in (204, 503), f"points within --max-age get {code} {answer.get('message')}"


run(case)
