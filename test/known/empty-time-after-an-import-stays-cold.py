#!/usr/bin/env python3
"""After an import of older history, a longer hot retention does not open time that never had a point.

A row that is a year old is imported, the hot retention and --max-age become 30 days, and points that are 10 days old are `too_old`.
With TRIGGER=0 the import comes after the change.

Cause: the first import of history makes all time before the hot retention cold, and that bound never falls.
"""
from rig import *

DAY = 86400 * S


def case() -> tuple[bool, str]:
    c = Cluster()
    c.load(3)
    steps = ["import -", "settings --hot-retention 30d --max-age 30d"]
    for step in steps if TRIGGER else reversed(steps):
        code, out = c.cli(step, stdin=f"r,meter=a00 voltage=1 {now() - 365 * DAY}\n")
        assert code == 0, out
        say(out.splitlines()[-1])
        time.sleep(3)
    _, code, answer = c.write(at=now() - 10 * DAY)
    say(c.cli("import -", stdin=f"r,meter=a00 voltage=1 {now() - 20 * DAY}\n")[1])
    return code == 204, f"points that are 10 days old get {code} {answer.get('message')}"


run(case)
