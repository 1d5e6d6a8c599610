#!/usr/bin/env python3
"""The energy of the row after an estimated cold bucket is too low, and nothing says `estimated`.

Promise: energy agrees to 12 digits in either tier, unless its rows say `estimated`.

Steps, on the default settings:
1. A meter reports a steady 12 kW every 15 minutes, at :04, :19, :34 and :49. So each quarter of an hour has 3 kWh.
2. One cold day of it is imported. Then `load` is declared a power. Then the next day is imported.
   With TRIGGER=0 the kind is declared first.
3. Energy is read by quarters of an hour, around midnight.

The first row of the second day has 2.2 kWh, and is not marked. Asked for alone, its whole answer has no mark.
The same happens after each gap in estimated time, where a row can also be left out.

Cause: a bucket with no flow is guessed as one reading at the bucket's start (internal/storage/energy/summaries.go). That
holds until 15 minutes after the start, while the true reading may hold for a bucket longer. Only the rows that the guess
reaches are marked (internal/storage/energy/integrator.go).
"""
import time

from _links import DAY
from rig import S, TRIGGER, Cluster, now, run, say

QUARTER = 900 * S


def case() -> tuple[bool, str]:
    c = Cluster()
    midnight = (now() - 20 * DAY) // DAY * DAY

    def import_day(start: int) -> None:
        code, out = c.cli("import -", stdin="".join(f"r,meter=a load=12 {t}\n" for t in range(start + 240 * S, start + DAY, QUARTER)))
        assert code == 0, out

    if TRIGGER:
        import_day(midnight - DAY)
    code, out = c.cli("settings --field-kind load=power")
    assert code == 0, out
    time.sleep(3)
    if not TRIGGER:
        import_day(midnight - DAY)
    import_day(midnight)
    wrong = []
    for start in midnight - 2 * QUARTER, midnight:
        code, answer = c.get("/v1/energy", meter="a", field="load", step="15m", from_=start, to=midnight + 2 * QUARTER)
        assert code == 200 and answer["complete"], answer
        say(answer)
        wrong += [row["value"] for row in answer["rows"] if abs(row["value"] - 3) > 1e-9 and not row.get("estimated")]
    return not wrong, f"each row should have 3 kWh; rows that differ and are not marked as estimated: {wrong}"


run(case)
