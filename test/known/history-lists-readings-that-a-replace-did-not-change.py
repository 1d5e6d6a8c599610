#!/usr/bin/env python3
"""docs/editing.md: "`old` and `new` have the fields that changed, so a repeated replace adds no row." Readings are imported, the field gets a kind, and the same
file is imported with `--replace`, which is the only way to clear `estimated`. `/v1/history` then has a row for every bucket, with `old` equal to `new`. An
auditor sees each reading as corrected, and the true corrections are lost among them.

Right: no row. With TRIGGER=0, the kind is declared before the first import.
"""
from rig import TRIGGER, Cluster, S, run

FIRST = 1790805600
LINES = "".join(f"r,meter=a kwh={1000 + i / 4} {FIRST + 900 * i}\n" for i in range(96))
KIND = "settings --field-kind kwh=register"


def case() -> tuple[bool, str]:
    c = Cluster(flags="--fields kwh --cold-retention 7200d")
    for command in [KIND] * (not TRIGGER) + ["import - --precision s", KIND, "import --replace --yes - --precision s"]:
        code, out = c.cli(command, stdin=LINES)
        assert code == 0, out
    status, answer = c.get("/v1/history", meter="a", from_=FIRST * S, to=(FIRST + 86400) * S)
    assert status == 200, answer
    rows = answer["rows"]
    return not rows, f"no value changed, and the history has {len(rows)} rows, such as {[(r['old'], r['new']) for r in rows[:1]]}"


run(case)
