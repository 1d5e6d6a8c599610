#!/usr/bin/env python3
"""A consumer follows a prefix whose last byte is 0xBF, such as 甲县. Its `reread` range reaches over other prefixes.

Promise: and docs/changes.md ("give each consumer a prefix and a position of its own"; "drop what you hold of each reread range").
Steps, with a late window of 4 s so that the feed is prompt: two consumers share one database, and follow the prefixes 甲县 and 甲市
(without the trigger, 甲区 and 甲市). Cold history is imported for meters of both, among others. The second consumer follows, and then the first.
Expected: the database has the history of both.
Got: the first consumer is told to drop ["甲县", "甲" + three U+FFFD), which has all of 甲市, and reads only its own prefix again.
Cause: the end of a prefix is its last byte plus one (internal/data/point/selector.go), which is no UTF-8 after 0xBF or 0x7F.
A range is cut to that end (internal/role/query/changes.go), and encoding/json turns the bad bytes into U+FFFD
(internal/server/api/read_changes.go).
Needs Go on PATH, and the source in $WATTSHED_SRC.
"""
from _follow import *


def case() -> tuple[bool, str]:
    build()
    first, second, db = "甲县" if TRIGGER else "甲区", "甲市", DIR + "/db"
    c, from_ = Cluster(flags="--late-window 4s"), now()
    meters = [f"{prefix}/{i}" for prefix in (first, second) for i in range(5)]
    code, out = c.cli("import", stdin="".join(f"r,meter={m} load=1 {from_ - 30 * 86400 * S}\n" for m in c.meters + meters))
    assert code == 0, out
    for prefix in second, first:
        begin(from_, db)
        follow(c, db, prefix)
        say(prefix, "has followed; the database has", sorted(h["Meter"] for h in rows(db)))
    missing = sorted(set(meters) - {h["Meter"] for h in rows(db)})
    return not missing, f"the database lacks {missing}; {open(DIR + '/follower.log').readlines()[-1][20:]}"


run(case)
