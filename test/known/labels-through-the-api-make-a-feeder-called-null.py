#!/usr/bin/env python3
"""A table from a database has NULL for a meter with no feeder. `POST /v1/labels` makes a feeder of that name, where the command does not.

With TRIGGER=0 the cell is empty.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster()
    code, answer = call(c.r.url + "/v1/labels", f"meter,feeder\na,F1\nb,{'NULL' * TRIGGER}\n", headers={"Content-Type": "text/csv"})
    assert code == 200 or "NULL" in str(answer), answer
    time.sleep(2)
    labels = c.get("/v1/labels", prefix="")[1]
    return "NULL" not in str(labels), f"the labels are {labels}"


run(case)
