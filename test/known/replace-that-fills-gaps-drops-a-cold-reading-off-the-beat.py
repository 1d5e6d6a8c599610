#!/usr/bin/env python3
"""A replace that fills a cold bucket's gaps drops a stored reading that it does not name, also on cluster format 4.

A meter reports every 15 s. It sends one more reading as the voltage dips to 150, and is then silent for two minutes. A replace has
the bucket's 20 regular readings, and not the dip. It should be refused, but exits 0, and the dip is gone.
With TRIGGER=0 the silence lasts 30 s, and the replace is refused.

Cause: judge.shows takes any steady series for evidence once there are too many choices to try, or one matches by chance.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster()
    start = (now() - 30 * 86400 * S) // (300 * S) * 300 * S
    regular = [f"r,meter=a00 voltage={230 + i % 3} {start + (5 + 15 * i) * S}\n" for i in range(20)]
    stored = regular[:6] + [f"r,meter=a00 voltage=150 {start + 87 * S}\n"] + regular[14 if TRIGGER else 8:]
    code, out = c.cli("import -", stdin="".join(stored))
    assert code == 0, out

    def dips() -> int:
        return len(c.get("/v1/band", meter="a00", field="voltage", min=207, from_=start, to=start + 300 * S)[1]["rows"])
    assert dips() == 1
    code, out = c.cli("import --replace --yes -", stdin="".join(regular))
    say(out)
    return dips() == 1, f"the replace exits {code}, and band then finds {dips()} of 1 dips"


run(case)
