#!/usr/bin/env python3
"""Metering marks direction with a sign: kWh+ is drawn, kWh- is fed in. An import takes the column "kWh-" for the field kwh, unasked.

Promise: what is in doubt is never guessed; even `Load (W)` "is taken only if you name it".
Steps: 1. `meter,time,kWh+,kWh-` is imported with no flag. 2. A file with a row for each field, of the kinds P and P-, is imported with the
manual's `--column field=Kind,value=Amount,load=P`. With TRIGGER=0 the names are "kWh out" and "Pout".
Expected: no fed-in value is stored as kwh or load. Got: both are, with exit status 0. In the second case nothing at all is said.
Cause: sameName drops every "-", a final one too (internal/command/csvimport/header.go).
"""
from rig import *


def case() -> tuple[bool, str]:
    c, at, out = Cluster(flags="--fields load,kwh"), now() // S - 7200, "-" if TRIGGER else " out"
    wide = c.cli("import --format csv", stdin=f"meter,time,kWh+,kWh{out}\na,{at},5500.5,20.5\n")
    long = c.cli("import --column field=Kind,value=Amount,load=P", stdin=f"meter,time,Kind,Amount\nb,{at},P,1.5\nb,{at + 900},P{out},7.5\n")
    rows = c.read()[2]["rows"]
    wrong = [r for r in rows if r.get("kwh") == 20.5 or r.get("load") == 7.5]
    return not wrong, f"fed-in values stored as consumption: {wrong}; the imports said {wide} and {long}"


run(case)
