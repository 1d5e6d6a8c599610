#!/usr/bin/env python3
"""The promise: an export's files have up to about 32 MiB, and millions of points under one id end no store.

Default settings, with one store to save time. A collector gives all its readings one id: 30 million points within five minutes,
an hour ago. The store takes them in about 300 MB of memory. An admin then exports the last day.

Expected: files of about 32 MiB, or a clear refusal.
Got: the store builds one file for all those points in memory, here 716 MiB, and peaks at about 2,000 MB, where this script kills it.

Cause: a full file may end only between two cold buckets of a meter (internal/server/bulkexport/chain.go), and it is kept in a
bytes.Buffer until then (chain.go).

TRIGGER=0: the same points lie in 100 different buckets.
"""
from _guards import *
import glob, random

CAP, REQUESTS, LINES = 2000, 100, 300_000


def case() -> tuple[bool, str]:
    c = Cluster(stores=1, flags="--replicas 1")
    r, bucket = random.random, (now() - 3600 * S) // (300 * S) * 300
    lines = "".join(f"r,meter=a voltage={r():.15f},load={r():.15f},temperature={r():.15f} @{i:09}\n" for i in range(LINES)).encode()

    def send(worker: int) -> bool:
        for k in range(worker, REQUESTS, 2):
            body = lines.replace(b"@", b"%d" % (bucket + k if TRIGGER else bucket - 300 * k))
            if not soon(lambda: c.send(body)[0] == 204, 60):
                return False
        return True

    watch = Watch(c.stores, CAP)
    assert all(at_once(2, send)), "the points were not stored"
    before = dict(watch.peak)
    code, said = c.cli(f"export {c.cold_url}-lake --from 1d --to now --patience 10s", timeout=120)
    largest = max([os.path.getsize(f) for f in glob.glob(c.cold.dir + "/wattshed-lake/*/*.parquet")], default=0) // MB
    return not watch.killed and largest <= 100, (
        f"peak MB while writing {before}, while exporting {watch.peak}; killed at {CAP} MB: {watch.killed}; largest file {largest} MiB; exit {code}: {said[-200:]}")


run(case)
