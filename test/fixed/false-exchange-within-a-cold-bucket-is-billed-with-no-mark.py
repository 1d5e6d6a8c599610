#!/usr/bin/env python3
"""A register rises by 0.01 kWh every 15 s. An exchange in the middle of a bucket has a `final` that is 5 too high, so its step is
a break. A cold summary hides that step and cannot show that it is sound, so the bill must be marked there too.

Promise: energy is exact or marked, in either tier. With TRIGGER=0 it lies between two buckets.
"""
from rig import *

STEP, DAY = 15 * S, 86400 * S


def case() -> tuple[bool, str]:
    c, rows = Cluster(flags="--fields kwh"), {}
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    for tier, age in ("hot", 4), ("cold", 40):
        start, at = (now() // DAY - age) * DAY, 70 if TRIGGER else 79
        code, out = c.cli("import -", stdin="".join(f"r,meter={tier} kwh={(10000 + i) / 100} {start + i * STEP}\n" for i in range(400)))
        assert code == 0, out
        exchange = f"meter,field,at,final,initial\n{tier},kwh,{(start + at * STEP) // S + 5},{(10500 + at) / 100},{(10000 + at) / 100}\n"
        code, out = c.cli("exchanges import - --time-format unix", stdin=exchange)
        assert code == 0, out
        [rows[tier]] = c.get("/v1/energy", meter=tier, field="kwh", from_=start, to=start + DAY)[1]["rows"]
    return all(row.get("estimated") for row in rows.values()), str(rows)


run(case)
