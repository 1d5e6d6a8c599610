#!/usr/bin/env python3
"""The stores add up "sums such as sum(load * price)". The trigger is 30 factors in place of 3, on a table of 100 points.

This uses `wattshed sql`, whose --memory ends the statement. One's own PostgreSQL has no such limit.
"""
from _sql import *


def case() -> tuple[bool, str]:
    c = Cluster()
    assert c.write()[0] == len(METERS)
    ok, out, said = Front(c, "--memory", "1GiB").ask(f"SELECT sum(voltage{' * 1' * (30 if TRIGGER else 3)}) FROM readings")
    return ok and out == "100", f"the sum is {out or 'missing'}. {said[:100]}"


run(case)
