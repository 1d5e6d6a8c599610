#!/usr/bin/env python3
"""A meter uses 0.5 kWh an hour, and reports hourly. For 5 days its register reads 80 too low,
and then it returns to its course. The day of the return used 12 kWh. Its bill must be that, or be marked, in both tiers.

With TRIGGER=0 it returns after 20 hours.
"""
from _edits import *


def case() -> tuple[bool, str]:
    c, held, seen = Cluster(flags="--fields kwh --hot-retention 12d"), True, []
    must(c, "settings --field-kind kwh=register")
    back = 7 * 24 + 12
    fall = back - (5 * 24 if TRIGGER else 20)
    for tier, age in ("hot", 11), ("cold", 40):
        start = (now() // DAY - age) * DAY
        must(c, "import -", "".join(f"r,meter={tier} kwh={5000 + h / 2 - 80 * (fall <= h < back)} {start + h * HOUR}\n" for h in range(10 * 24)))
        answer = whole(c, "/v1/energy", meter=tier, field="kwh", hold="2h", from_=start + 7 * DAY, to=start + 8 * DAY)
        [row] = answer["rows"]
        held = held and (abs(row["value"] - 12) < 1e-6 or bool(row.get("estimated")))
        seen.append(f"{tier}: {row['value']} kWh, estimated: {row.get('estimated', False)}, breaks: {row['breaks']}, warnings: {answer.get('warnings')}")
    return held, "the day used 12 kWh; " + "; ".join(seen)


run(case)
