#!/usr/bin/env python3
"""The lake throttles an export, and the user stops it. Its files still land over a minute later, and the next export adopts them.

Promise: an export stops within 30 s of its command.
Steps, on default settings: the lake answers uploads of Parquet files with 503 SlowDown, as S3 does under load (TRIGGER=0: it only
takes 5 s over each). `wattshed export --step 2h` gets Ctrl-C. The user waits 60 s, twice what the manual asks, and empties the URL.
The throttling ends.
Expected: the URL stays empty.
Got: files of the stopped export appear. Had another export claimed the URL by then, it would take them for its own.
Cause: PutNew gets no context (internal/server/bulkexport/chain.go). It outwaits throttling for 4 minutes
(internal/seam/bucket/s3.go, backoff.go), whether or not the job is still wanted.
"""
import random
from _lake import *

SLOW_DOWN = b'<?xml version="1.0" encoding="UTF-8"?>\n<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>'


def case() -> tuple[bool, str]:
    c, busy, tried = Cluster(meters=[f"m{i:04}" for i in range(2000)]), threading.Event(), threading.Event()
    from_ = now() // DAY * DAY - 3 * DAY
    code, out = c.cli("import", stdin="".join(f"r,meter={m} load={random.random()} {from_ + h * 3600 * S}\n" for m in c.meters for h in range(24)))
    assert code == 0, out

    def lake_is_busy(method: str, path: str) -> tuple[int, bytes] | None:
        if method == "PUT" and ".parquet" in path and busy.is_set():
            tried.set()
            return (503, SLOW_DOWN) if TRIGGER else time.sleep(5)
        return None
    busy.set()
    front("127.0.9.1", c.cold.ip, lake_is_busy)
    lake = f"http://{c.cold.ip}:7086/lake"
    first = spawn([BIN, *f"export http://127.0.9.1:7086/lake/x --from {date(from_)} --to {date(from_ + DAY)} --step 2h --url {c.r.url}".split()], DIR + "/first.log")
    assert tried.wait(30)
    time.sleep(2)
    first.send_signal(signal.SIGINT)
    first.wait()
    stopped = time.time()
    time.sleep(60)
    empty(lake, "x")
    busy.clear()
    soon(lambda: names(lake, "x"), 30)
    took = time.time() - stopped
    time.sleep(10)
    late = names(lake, "x")
    return not late, f"{len(late)} files were written from {took:.0f} s after the command had ended: {late[:2]}"


run(case)
