#!/usr/bin/env python3
"""An export is stopped, its URL is emptied, and the same command is run again. It exits 0, and days of rows are missing.

Promise: `export` exits 0 once _SUCCESS lists files that hold each row exactly once. docs/bulk-export.md: "To export a
range afresh, empty its URL or give another."
Steps, on default settings: 20 days of history. The lake takes 1 s to store a file. `wattshed export` gets Ctrl-C once some files
are there. The URL is emptied, and the same command is run again at once (the trigger) or after 40 s (without). If that is
refused, the URL is emptied and the command is run again.
Expected: exit 0 only with each row in the files.
Got: exit 0 and "The export is whole". _SUCCESS lists files that are not there.
Cause: the first command's job lives for 15 s more, and the second command joins it by URL and request
(internal/server/bulkexport/service.go, jobs.go). The job ends from what it remembers, and never looks whether its _PLAN
and files are still there (coordinator.go, folder.go).
Needs duckdb on PATH.
"""
from _lake import *


def case() -> tuple[bool, str]:
    c = Cluster()
    from_, to, points = history(c, 20)
    front("127.0.9.1", c.cold.ip, lambda method, path: time.sleep(1) if method == "PUT" and ".parquet" in path else None)
    lake = f"http://{c.cold.ip}:7086/lake"
    command = f"export http://127.0.9.1:7086/lake/x --from {date(from_)} --to {date(to)}"
    first = spawn([BIN, *command.split(), "--url", c.r.url], DIR + "/first.log")
    assert soon(lambda: len(names(lake, "x")) > 6, 60) and first.poll() is None, "the first export was not caught on its way"
    first.send_signal(signal.SIGINT)
    first.wait()
    if not TRIGGER:
        time.sleep(40)
    for _ in range(30):
        empty(lake, "x")
        code, out = c.cli(command)
        say(code, out.splitlines()[0][:160] if code == 0 else out.splitlines()[-1][:160])
        if code == 0:
            break
        time.sleep(1)
    assert code == 0, out
    there = names(lake, "x")
    listed = [f["path"] for f in call(f"{lake}/x/_SUCCESS")[1].get("files", [])]
    rows = duck(f"select count(*) n from '{DIR}/x/*/*.parquet'")[0]["n"] if download(lake, "x", DIR + "/x") else 0
    gone = [name for name in listed if name not in there]
    return rows == points and "_SUCCESS" in there and not gone, f"exit 0; the files hold {rows} of {points} rows; _SUCCESS lists {len(listed)} files, of which {len(gone)} are not there"


run(case)
