#!/usr/bin/env python3
"""The promise (docs/importing.md): where a whole file is in doubt, nothing is guessed, and the exit status tells whether the history is in. This line
protocol has its times in seconds, and --precision is left out. With a cold store it is refused as too old. With none, every reading is stored on 1
January 1970, and the command says "stored" and exits 0.

Cause: internal/role/importer/stage.go has no lower limit on such a cluster, and cmd/wattshed/write.go takes nanoseconds by default. The manual
says that rows of any age stay.

Right: no reading in 1970. With TRIGGER=0, --precision is given.
"""
from rig import S, TRIGGER, Cluster, run

LINES = 'r,meter=a load=0.25 1782900000\nr,meter=a load=1.25 1782900900\nr,meter=a load=2.25 1782901800\n'


def case() -> tuple[bool, str]:
    c = Cluster(form=False)
    code, out = c.cli("init --stores 3 --timeout 90s")
    assert code == 0 and c.settle(90), out
    code, out = c.cli("import -" + ("" if TRIGGER else " --precision s"), stdin=LINES)
    got = [r["time"] // S for r in c.get("/v1/readings", prefix="", from_=0, to=2**62)[1]["rows"]]
    want = [1782900000, 1782900900, 1782901800]
    return code == 0 and got == want or TRIGGER and code != 0 and not got, f"exit {code}; stored at {got}, want {want}; it said: {out[-300:]}"


run(case)
