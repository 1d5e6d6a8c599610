#!/usr/bin/env python3
"""A meter is erased, and loaded again a little later. A consumer on Follow gets summaries of the new readings, and then the readings too.

Promise: the feed gives each reading once. docs/changes.md, "Following it", has the same steps as Follow.
Steps, with a hot retention of 90 s, buckets of 10 s and a Span of 2 s in place of 7 days, 5 minutes and an hour:
1. A meter has a reading each second, from 75 s to 45 s ago. The consumer follows, has them all, and is stopped.
2. `wattshed delete` erases the meter. More than a Span later, `wattshed import --replace` stores the corrected 30.
3. That time goes cold. The cursor of the consumer is still hot. (TRIGGER=0: the consumer does not wait for this.)
4. The consumer follows again. It stores by meter and time.
Expected: it holds 30 readings, as points or in summaries, with the sum that the cluster has.
Got: it holds 60, with twice the load.
Cause: the batch with the delete reads its range as it is now, which is summaries of points that were posted later
(client/reread.go). A later batch gives those points again, and nothing takes the summaries back.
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
    code, out = c.cli("delete --meter m --yes")
    assert code == 0, out
    time.sleep(3)
    code, out = c.cli("import --replace --yes", stdin=lines(range(30), 2))
    assert code == 0, out
    read = lambda: c.get("/v1/readings", meter="m", from_=0, to=now())[1]["rows"]
    assert not any("end" in row for row in read()), "the time went cold too soon"
    if TRIGGER:
        assert soon(lambda: all("end" in row for row in read()), 75), "nothing went cold"
    follow(c, db, span="2s")
    total = c.get("/v1/aggregate", meter="m", from_=0, to=now())[1]["rows"][0]
    truth, got = (total["count"], total["load"]["sum"]), (sum(h["Count"] for h in rows(db)), sum(h["Load"] for h in rows(db)))
    assert truth == (30, 60), truth
    return got == truth, f"the cluster has {truth[0]} readings with a load of {truth[1]} in all; the consumer has {got[0]}, with {got[1]}"


run(case)
