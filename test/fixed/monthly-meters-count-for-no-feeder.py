#!/usr/bin/env python3
"""Two registers are read every 30 days, and one is switched to another feeder on a day between their readings. That day's energy must
be with the feeders of its time, though no store has a reading near it.

Promise: energy has the labels of its own time. With TRIGGER=0 they are read daily.
"""
from rig import *

HOUR, DAY = 3600 * S, 86400 * S


def case() -> tuple[bool, str]:
    c, start = Cluster(flags="--fields kwh"), (now() // DAY - 40) * DAY
    assert c.cli("settings --field-kind kwh=register")[0] == 0
    days, day = range(0, 31, 30 if TRIGGER else 1), start + 10 * DAY
    code, out = c.cli("import -", stdin="".join(f"r,meter={m} kwh={100 + 24 * d} {start + d * DAY}\n" for m in "ab" for d in days))
    assert code == 0, out
    code, out = c.cli("labels import - --time-format unix", stdin=f"meter,from,feeder,_interval\na,,F1,30d\na,{(day + 6 * HOUR) // S},F2,30d\nb,,F3,30d\n")
    assert code == 0, out

    def rows(**choice: str) -> list[dict]:
        return c.get("/v1/energy", field="kwh", from_=day, to=day + DAY, **choice)[1]["rows"]

    want = {"F1": 6, "F2": 18, "F3": 24}
    grouped = {row.get("labels", {}).get("feeder"): row["value"] for row in rows(prefix="", by="feeder")}
    chosen = {feeder: sum(row["value"] for row in rows(label="feeder:" + feeder)) for feeder in want}
    return grouped == chosen == want, f"grouped {grouped}, chosen {chosen}"


run(case)
