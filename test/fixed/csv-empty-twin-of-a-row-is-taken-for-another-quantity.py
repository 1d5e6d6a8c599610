#!/usr/bin/env python3
"""An export repeats a time with no value and no status. That row must be skipped, and the three readings stored.

With TRIGGER=0, the empty row has a time of its own.
"""
from rig import DIR, S, TRIGGER, Cluster, run

WHEN = "00:00" if TRIGGER else "00:15"
FILES = {"profile.csv": f"time;kWh;Status\n2026-04-25 00:00;0,25;valid\n2026-04-25 {WHEN};;\n2026-04-25 00:30;0,5;valid\n2026-04-25 00:45;0,75;valid\n"}
FLAGS = ["--meter", "a", "--tz", "UTC", "--column", "load=kWh"]
WANT = {1777075200: 0.25, 1777077000: 0.5, 1777077900: 0.75}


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
