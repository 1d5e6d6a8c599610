#!/usr/bin/env python3
"""The lake refuses every file with 503 SlowDown. `wattshed export --patience 10s` neither gives up nor says why it stands still.

Promise: the flag's help ("give up once it has failed for this long without progress").
Steps, on default settings: the lake answers each upload of a Parquet file with 503 SlowDown (TRIGGER=0: 503 ServiceUnavailable).
Expected: within 70 s the command gives up, or at least names the throttling.
Got: it prints "0 of 6 parts are done" again and again, with no cause.
Cause: an upload outwaits throttling for 4 minutes inside one call (internal/seam/bucket/s3.go, backoff.go). Patience counts only
from a reported failure (client/export.go).
"""
import random
from _lake import *

REFUSAL = f"<Error><Code>{'SlowDown' if TRIGGER else 'ServiceUnavailable'}</Code><Message>Please reduce your request rate.</Message></Error>".encode()


def case() -> tuple[bool, str]:
    c, from_ = Cluster(), now() // DAY * DAY - 20 * DAY
    code, out = c.cli("import", stdin="".join(f"r,meter={m} load={random.random()} {from_ + i * 300 * S}\n" for m in c.meters for i in range(288)))
    assert code == 0, out
    front("127.0.9.1", c.cold.ip, lambda method, path: (503, REFUSAL) if method == "PUT" and ".parquet" in path else None)
    command = spawn([BIN, *f"export http://127.0.9.1:7086/lake/x --from {date(from_)} --to {date(from_ + DAY)} --patience 10s --url {c.r.url}".split()], DIR + "/export.log")
    ended = soon(lambda: command.poll() is not None, 70)
    with open(DIR + "/export.log") as log:
        said = log.read()
    return ended or "reduce" in said or "throttl" in said, f"it has ended: {ended}; its last words: {said.splitlines()[-1]}"


run(case)
