#!/usr/bin/env python3
"""The promise: a body may have 32 MiB, a router has 1 GiB for writes, and a point takes room only for its own fields.

The cluster has 64 fields, which is the limit. All else is default. Each line has one field, as when every value comes in a message of its
own. A program imports four bodies of 28 MB at once, each a meter's history, through POST /v1/edits/N/points.

Expected: they are stored or put off, as the same bodies are on /api/v2/write, where the router stays under 600 MB.
Got: each body takes about 1 GB. This script kills the router at 2,500 MB.

Cause: the router sorts the whole body first (internal/role/importer/lines.go). The sorter gives every row a word for each field that any
earlier row had (internal/storage/strip/sorter.go), and copies a meter's rows into columns as wide (sorter.go). Four such requests
run at once, outside the memory for writes (internal/server/api/import.go).

TRIGGER=0: all lines have the same field.
"""
from _guards import *

CAP = 2500


def case() -> tuple[bool, str]:
    c = Cluster(flags="--fields " + ",".join(f"f{i}" for i in range(64)))
    code, begun = call(c.r.url + "/v1/edits", {"request_id": "x", "kind": "import"})
    assert code == 200, begun
    first = now() // S - 60 * 86400
    lines = "".join(f"r,meter=@ f{i % 64 if TRIGGER else 10}=1 {first + i}\n" for i in range(1_000_000)).encode()
    watch, url = Watch(c.nodes, CAP), f"{c.r.url}/v1/edits/{begun['edit']}/points?piece=1&precision=s"
    answers = at_once(4, lambda i: call(url, lines.replace(b"@", b"abcd"[i:i + 1]), timeout=90, headers={"Content-Type": "text/plain"})[0])
    return not watch.killed, f"answers {answers}; peak MB {watch.peak}; killed at {CAP} MB: {watch.killed}"


run(case)
