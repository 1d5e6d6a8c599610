#!/usr/bin/env python3
"""A register has readings such as 12345.678000000002, as a head-end makes them of Wh times 0.001. Its energy differs between the tiers before the 12th digit.

Energy agrees to 12 digits in either tier, unless its rows say estimated.
Steps, on default settings and with no fault:
1. Five meters report a register of about 50,000 kWh every minute, for a day. Each value is the whole Wh times 0.001 in floating
   point, so some are short decimals and some are not. With TRIGGER=0 it is the Wh divided by 1000, and all are short.
2. Import that day twice: three days back, which is hot, and 21 days back, which is cold.
3. Ask for the energy of each hour of the two days.
Expected: the same values, to 1 part in 10^11 at least.
Cause: internal/storage/energy/rule.go. If only one of two readings is a short decimal, difference keeps the one in Amount.units
and the other in Amount.rest, each as large as the register. Amount.Float (amount.go) then rounds them apart, and they cancel.
The hot tier does that once for each row, and the cold tier once for each bucket (Amount.value, amount.go).
"""
import random
from rig import *

DAY = 86400 * S
IDS = METERS[:5]


def case() -> tuple[bool, str]:
    c = Cluster(flags="--fields kwh")
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    time.sleep(2)
    days = [now() // DAY * DAY - back * DAY for back in (3, 21)]
    random.seed(1)
    with open(DIR + "/day.lp", "w") as f:
        for meter in IDS:
            wh = 50_000_000 + random.randrange(10**6)
            for minute in range(1440):
                wh += random.randrange(1, 12)
                value = wh * 0.001 if TRIGGER else wh / 1000
                f.writelines(f"r,meter={meter} kwh={value!r} {day + minute * 60 * S}\n" for day in days)
    code, out = c.cli(f"import {DIR}/day.lp")
    assert code == 0, out
    hot, cold = (c.get("/v1/energy", prefix="", field="kwh", step="1h", by="meter", from_=day, to=day + DAY, explain="true")[1] for day in days)
    assert (hot["explain"]["tiers"], cold["explain"]["tiers"]) == (["hot"], ["cold"]) and len(hot["rows"]) == len(cold["rows"]) == 120, (hot, cold)
    pairs = [(a["value"], b["value"]) for a, b in zip(hot["rows"], cold["rows"]) if not b.get("estimated")]
    wrong = [(a, b) for a, b in pairs if abs(a - b) > 1e-11 * a]
    if wrong:
        a, b = max(wrong, key=lambda pair: abs(pair[0] - pair[1]) / pair[0])
        return False, f"{len(wrong)} of {len(pairs)} hours differ by over 1 in 10^11; the worst is {a!r} hot and {b!r} cold"
    return True, f"all {len(pairs)} hours agree"


run(case)
