#!/usr/bin/env python3
"""Two rows of two new meters are imported into cold time. A consumer on Follow must drop the readings of every meter between them.

Promise: a reading comes again only if it changes, or after a loss. docs/changes.md.
Steps, with a hot retention of 30 s and buckets of 10 s in place of 7 days and 5 minutes:
1. The meters m1 to m5 have a reading each second for 10 s. The consumer follows, and holds all 50. Their time goes cold.
2. One row each for the new meters m0 and m9 is imported into that time. (TRIGGER=0: for m8 and m9.)
3. The consumer follows on.
Expected: it still holds the 50 readings, which no edit has touched. It has their only copy at full resolution.
Got: it holds none of them, but 5 summaries in their place.
Cause: an import's notice is the box around all that a piece has for a segment: from its first id to its last, and from its first
bucket to its last, which can be 32 days (internal/storage/cold/rewrite.go). After 256 notices, boxes are joined too
(internal/storage/catalog/rewrite.go). The consumer is told to drop all of the box, and cold time has only summaries.
Needs Go on PATH, and the source in $WATTSHED_SRC.
"""
from _follow import *


def case() -> tuple[bool, str]:
    build()
    c, db = Cluster(flags="--late-window 4s --hot-retention 30s --cold-bucket 10s --cold-retention 1h"), DIR + "/db"
    time.sleep(5)
    start, meters = now() // (10 * S) * 10 * S - 10 * S, [f"m{i}" for i in range(1, 6)]
    begin(start, db)
    assert c.send("".join(f"r,meter={m} load={i} {start + i * S}\n" for m in meters for i in range(10)))[0] == 204
    raw = lambda: sum(h["Meter"] in meters and not h["End"] for h in rows(db))
    for _ in range(12):
        follow(c, db)
        assert raw() == 50, rows(db)
        if all("end" in row for row in c.read()[2]["rows"]):
            break
    else:
        raise AssertionError("nothing went cold")
    code, out = c.cli("import", stdin="".join(f"r,meter={m} load=1 {start}\n" for m in ["m0" if TRIGGER else "m8", "m9"]))
    assert code == 0, out
    follow(c, db)
    assert any(h["Meter"] == "m9" for h in rows(db)), "the import did not reach the consumer"
    return raw() == 50, f"the consumer holds {raw()} of its 50 readings of m1 to m5, and {sum(h['Meter'] in meters and h['End'] > 0 for h in rows(db))} summaries"


run(case)
