#!/usr/bin/env python3
"""An export has two tables side by side, of quarter-hours and of days. Where the imported one has ended, its empty rows must be skipped.

With TRIGGER=0, the longer table ends with the shorter.
"""
from rig import DIR, S, TRIGGER, Cluster, run

TEXT = "FROM;VALUE;DAY;TOTAL\n13.10.2026 00:00;0,53;13.10.2026 00:00;7,25\n13.10.2026 00:15;0,06;14.10.2026 00:00;6,5\n"
FILES = {"both.csv": TEXT + ("13.10.2026 00:30;0,07;;\n13.10.2026 00:45;0,08;;\n" if TRIGGER else "")}
FLAGS = ["--meter", "a", "--tz", "Europe/Vienna", "--column", "time=DAY,load=TOTAL", "--ignore", "FROM,VALUE"]
WANT = {1791842400: 7.25, 1791928800: 6.5}


def case() -> tuple[bool, str]:
    c = Cluster(flags="--hot-retention 7100d --cold-retention 7200d")
    for name, text in FILES.items():
        with open(f"{DIR}/{name}", "w", encoding="utf-8") as f:
            f.write(text)
    code, out = c.cli(["import", *(f"{DIR}/{name}" for name in FILES), *FLAGS])
    count, _, answer = c.read(from_=1767225600 * S)
    assert count is not None, answer
    got = {r["time"] // S: r["load"] for r in answer["rows"]}
    said = out.replace(DIR + "/", "")[-300:]
    return code == 0 and got == WANT, f"exit {code}, with {len(got.items() & WANT.items())} of {len(WANT)} readings; it said: {said}"


run(case)
