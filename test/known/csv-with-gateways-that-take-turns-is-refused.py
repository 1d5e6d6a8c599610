#!/usr/bin/env python3
"""A CSV has one quantity, and a spare column in which two gateways take turns. It is refused, as if it had two quantities.

Promise: a spare column is left out. With TRIGGER=0 there is one gateway.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, at = Cluster(), now() // S - 3 * 86400
    with open(DIR + "/rows.csv", "w") as f:
        f.write("meter,time,load,collector\n" + "".join(f"a,{at + 900 * i},{1 + i % 7},gw-{'ab'[i % 2 * TRIGGER]}\n" for i in range(200)))
    code, out = c.cli(["import", f.name])
    return code == 0, f"exit {code}; it said: {out[-170:]}"


run(case)
