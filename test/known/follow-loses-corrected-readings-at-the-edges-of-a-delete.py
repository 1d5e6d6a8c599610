#!/usr/bin/env python3
"""A stretch of readings is erased and loaded again. The Go client's Follow gives the consumer the new readings, has it forget
them, and gives nothing back for the first and last cold bucket.

Promise: the feed gives each reading to a consumer that stays away for less than the hot retention.
Steps, with a hot retention of 90 s and buckets of 10 s in place of 7 days and 5 minutes:
1. A meter has a reading each second, from 75 s to 45 s ago. The consumer follows, has them all, and is stopped.
2. `wattshed delete` erases 20 of them. Its bounds are no multiples of the bucket, which is allowed in hot time.
   `wattshed import --replace` stores the corrected 20.
3. That time goes cold. The consumer's cursor is still hot. (TRIGGER=0: the consumer does not wait for this.)
4. The consumer follows again.
Expected: it holds 30 readings, as points or in summaries, with the cluster's sum.
Got: it holds 20. Follow returned no error.
Cause: the answer has the corrected rows, and the delete's range under `reread`. Follow stores the rows, calls Forget on the range,
and reads it again. Cold summaries that reach past the range are then left out (client/reread.go).
Needs Go on PATH, and the source in $WATTSHED_SRC.
"""
from _follow import *


def case() -> tuple[bool, str]:
    build()
    c, db = Cluster(flags="--late-window 4s --hot-retention 90s --cold-bucket 10s --cold-retention 1h"), DIR + "/db"
    start = (now() - 70 * S) // (10 * S) * 10 * S
    begin(now() - S, db)
    lines = lambda seconds, load: "".join(f"r,meter=m load={load} {start + i * S + S // 2}\n" for i in seconds)
    assert c.send(lines(range(30), 1))[0] == 204
    follow(c, db)
    assert len(rows(db)) == 30, rows(db)
    code, out = c.cli(f"delete --meter m --from {stamp(start + 5 * S)} --to {stamp(start + 25 * S)} --yes")
    assert code == 0, out
    code, out = c.cli("import --replace --yes", stdin=lines(range(5, 25), 2))
    assert code == 0, out
    read = lambda: c.get("/v1/readings", meter="m", from_=0, to=now())[1]["rows"]
    assert not any("end" in row for row in read()), "the time went cold too soon"
    if TRIGGER:
        assert soon(lambda: all("end" in row for row in read()), 75), "nothing went cold"
    follow(c, db)
    total = c.get("/v1/aggregate", meter="m", from_=0, to=now())[1]["rows"][0]
    truth, got = (total["count"], total["load"]["sum"]), (sum(h["Count"] for h in rows(db)), sum(h["Load"] for h in rows(db)))
    assert truth == (30, 50), truth
    return got == truth, f"the cluster has {truth[0]} readings with a load of {truth[1]} in all; the consumer has {got[0]}, with {got[1]}"


run(case)
