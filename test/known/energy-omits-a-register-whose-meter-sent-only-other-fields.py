#!/usr/bin/env python3
"""A register's rise across a range is left out, with no mark, if its meter sent only other fields in that range.

Promise: D5, D13, and docs/feeders.md: "the rows and `unplaced` of adjacent ranges add up"; a meter with no reading in or near
the range "is found by its last reading".
Cause: query/energy_silent.go, eachOffZero takes a last row that lacks the field for a reading other than 0. So nameSilentMeters
counts the meter as heard and does not name it, and the report, which has no reading of it, opens no account.
TRIGGER=0 leaves out the reading of voltage. Naming the meter gives the right answer either way.
No regression: c330190e gives 0 for all three ranges.
"""
from rig import *

H = 3600 * S


def case() -> tuple[bool, str]:
    c = Cluster(3, 1)
    assert c.cli("settings --add-fields kwh --field-kind kwh=register")[0] == 0
    time.sleep(2)
    seen = {}
    for tier, m, days in ("hot", "a01", 4), ("cold", "b01", 30):
        t = now() // H * H - days * 24 * H
        lines = f"r,meter={m} kwh=1000 {t}\n" + f"r,meter={m} voltage=230 {t + 12 * H}\n" * TRIGGER + f"r,meter={m} kwh=1024 {t + 24 * H}\n"
        code, out = c.cli("import --precision ns -", stdin=lines)
        assert code == 0, out
        for how in {"meter": m}, {"prefix": m[0]}:
            parts = []
            for i in range(3):
                code, a = c.get("/v1/energy", field="kwh", from_=t + 8 * i * H, to=t + 8 * (i + 1) * H, **how)
                assert a.get("complete"), a
                parts.append(round(sum(r["value"] for r in a["rows"]) + a["unplaced"], 6))
                if i == 1:
                    say(tier, how, a)
            seen[f"{tier} by {list(how)[0]}"] = parts
    return all(p == [8, 8, 8] for p in seen.values()), f"24 kWh in three adjacent ranges: {seen}"


run(case)
