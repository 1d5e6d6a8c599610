#!/usr/bin/env python3
"""History of two measurements is imported into a new cluster, one file each. Both are stored, as one series. So are live points of a third.

Promise: series never merge unasked: a second measurement is `invalid`. docs/writing.md: `--measurements` is by default
"the first name stored", and "a cluster's first line fixes its measurement".
Steps, on default settings: `wattshed import` of `electricity,meter=home load=1` (TRIGGER=0: `wattshed write`), then `wattshed import`
of `gas,meter=home load=500` a minute later, and a live write of `water,meter=home load=9000`.
Expected: the second and third are refused, as they are after a `write`, or if one command gets both files.
Got: exit 0, exit 0 and 204. The meter's load has the readings of all three.
Cause: an import takes the first name that it meets for its own copy of the settings, and never tells the cluster
(internal/role/importer/lines.go). Over the API, each request of an import does so afresh (lines.go).
"""
from rig import *


def case() -> tuple[bool, str]:
    c, at = Cluster(), now() - 3600 * S
    code, out = c.cli("import" if TRIGGER else "write", stdin=f"electricity,meter=home load=1 {at}\n")
    assert code == 0, out
    second = c.cli("import", stdin=f"gas,meter=home load=500 {at + 60 * S}\n")[0]
    third = c.send(f"water,meter=home load=9000 {now()}\n")[0]
    loads = [row["load"] for row in c.get("/v1/readings", meter="home", from_=0, to=now())[1]["rows"]]
    return loads == [1], f"the second import exits {second}, and the write gets {third}; the meter's loads are {loads}"


run(case)
