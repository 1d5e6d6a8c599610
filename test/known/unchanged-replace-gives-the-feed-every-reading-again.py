#!/usr/bin/env python3
"""A daily file that is loaded with --replace gives billing all its unchanged readings again.

1. Import two days of 100 meters. Follow the feed with `wattshed query changes --format csv`.
2. The next file overlaps the last day, and has one corrected value. A plain import refuses that value, so load it with --replace.
   With TRIGGER=0 only the corrected row is replaced, and the rest is imported plainly.
3. Follow the feed on. It should have the new day and one correction. It also has the 9,599 readings that did not change.

CSV has no `edit` column, so nothing marks them. In cold time the same rows are "a repeat", and the feed says nothing.
The short late window only saves time.

Cause: a replace gives each of its hot rows a new version, and posts it, even if every value is the stored one (internal/storage/hot/annex/precedence.go).
"""
import csv, re, time
from rig import DIR, METERS, TRIGGER, Cluster, run

DAY = 86400


def load(c: Cluster, rows: dict[tuple[str, int], float], *flags: str) -> None:
    with open(f"{DIR}/rows.csv", "w") as f:
        f.write("meter,time,load\n" + "".join(f"{m},{t},{v}\n" for (m, t), v in rows.items()))
    code, out = c.cli(["import", f"{DIR}/rows.csv", *flags])
    assert code == 0, out


def follow(c: Cluster, start: str) -> tuple[list[tuple[str, str, str]], str]:
    time.sleep(10)
    code, out = c.cli(["query", "changes", "--prefix", "", "--from", start, "--output", f"{DIR}/feed.csv"])
    assert code == 0, out
    return [(r["meter"], r["time"], r["load"]) for r in csv.DictReader(open(f"{DIR}/feed.csv"))], re.search(r"continue with --from (\S+)", out)[1]


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 4s")
    first = (int(time.time()) // DAY - 4) * DAY
    days = [{(m, first + d * DAY + 900 * i): 1.5 for m in METERS for i in range(96)} for d in range(3)]
    load(c, days[0] | days[1])
    before, position = follow(c, "1m")
    assert len(before) == 2 * 9600, len(before)
    corrected = {(METERS[0], first + DAY): 2.5}
    if TRIGGER:
        load(c, days[1] | corrected | days[2], "--replace", "--yes")
    else:
        load(c, corrected, "--replace", "--yes")
        load(c, days[1] | corrected | days[2])
    after, _ = follow(c, position)
    again = len(set(before) & set(after))
    assert len(after) - again == 9601, (len(after), again)
    return again == 0, f"the feed gave 9,600 new readings, 1 correction, and {again} readings again with the same value"


run(case)
