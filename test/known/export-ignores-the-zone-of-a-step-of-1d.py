#!/usr/bin/env python3
"""`wattshed export --step 1d --tz Europe/Berlin` gives UTC days, and says nothing. `wattshed query` refuses the same flags.

Promise: the rows are the aggregates of docs/reading.md, and the flag's help: "time zone of dates and local steps".
Steps, on default settings: a reading an hour. Three Berlin days are exported with --step 1d (the trigger) or --step day.
Expected: three rows of 24 readings for each meter, or a refusal, or a note.
Got: exit 0 and no note. There are four rows, of 1, 24, 24 and 23 readings, each of which claims a whole UTC day.
Cause: the command drops --tz unless the step is a period (cmd/wattshed/export.go), so the router cannot refuse it. `query` keeps
it wherever it would move a step (cmd/wattshed/query_answer.go).
Needs duckdb on PATH.
"""
from _lake import *


def case() -> tuple[bool, str]:
    c = Cluster(meters=["m"])
    from_, _, _ = history(c, 5)
    lake, flags = f"http://{c.cold.ip}:7086/lake", f"--from {date(from_ + DAY)} --to {date(from_ + 4 * DAY)} --step {'1d' if TRIGGER else 'day'} --tz Europe/Berlin"
    say("query:", c.cli(f"query aggregate --prefix m --by meter {flags}")[1].splitlines()[-1])
    code, out = c.cli(f"export {lake}/x {flags}")
    if code != 0 or "Note" in out:
        return True, out
    download(lake, "x", DIR + "/x")
    counts = [row["count"] for row in duck(f"select count from '{DIR}/x/*/*.parquet' order by time")]
    return len(counts) == 3, f"exit 0 with no note; the rows of three local days have {counts} readings"


run(case)
