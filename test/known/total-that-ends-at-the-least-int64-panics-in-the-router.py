#!/usr/bin/env python3
"""The promise: a read gets a whole answer, or an error that says what is wrong.

Default settings. A program whose times are not set sends the least int64 for from and to, as pandas has it for NaT. It asks /v1/total
with precision=ns and step=day.

Expected: 200 with no rows, as /v1/energy gives, or a 400.
Got: the handler panics, and the connection closes with no answer. The process goes on, and logs a stack trace.

Cause: to-1 wraps round to the greatest int64 (internal/role/query/energy.go). No calendar step holds that.

TRIGGER=0: the same request goes to /v1/energy.
"""
from _guards import *


def case() -> tuple[bool, str]:
    c = Cluster()
    assert c.cli("settings --field-kind load=power")[0] == 0
    assert soon(lambda: c.get("/v1/energy", prefix="", field="load", from_=now() - S, to=now())[0] == 200, 10)
    code, _, end = drain(c.r, f"/v1/{'total' if TRIGGER else 'energy'}?prefix=&field=load&step=day&precision=ns&from={-2**63}&to={-2**63}")
    time.sleep(0.5)
    return code in (200, 400), f"status {code}: {end[-120:]}; {[line[:170] for line in c.r.log('panic')[:1]]}"


run(case)
