#!/usr/bin/env python3
"""An export with a wrong flag is stopped, its URL is emptied, and the right export is run. It exits 0 with the wrong one's files.

Promise: the files of an export with _SUCCESS hold each row exactly once; a URL that holds anything else is refused.
Steps, on default settings: 20 days of history. The lake takes 1 s to store a file. `wattshed export --step day` gets Ctrl-C once
some files are there. The URL is emptied, and the export is run with no --step, at once (the trigger) or after 40 s (without).
If that is refused, the URL is emptied and the command is run again.
Expected: exit 0 only with each reading in the files.
Got: exit 0 and "The export is whole". Many files hold the first export's daily aggregates, and not the readings.
Cause: the stopped export goes on writing for up to 30 s (internal/server/bulkexport/jobs.go). Both exports use the same names,
and a file does not say which export it belongs to, so adopt takes any (chain.go). finish takes any _SUCCESS for its own too
(folder.go).
Needs duckdb on PATH.
"""
from _lake import *


def case() -> tuple[bool, str]:
    c = Cluster()
    from_, to, points = history(c, 20)
    front("127.0.9.1", c.cold.ip, lambda method, path: time.sleep(1) if method == "PUT" and ".parquet" in path else None)
    lake = f"http://{c.cold.ip}:7086/lake"
    command = f"export http://127.0.9.1:7086/lake/x --from {date(from_)} --to {date(to)}"
    first = spawn([BIN, *command.split(), "--step", "day", "--url", c.r.url], DIR + "/first.log")
    assert soon(lambda: len(names(lake, "x")) > 6, 60) and first.poll() is None, "the first export was not caught on its way"
    first.send_signal(signal.SIGINT)
    first.wait()
    if not TRIGGER:
        time.sleep(40)
    for _ in range(60):
        empty(lake, "x")
        code, out = c.cli(command)
        say(code, out.splitlines()[0][:160] if code == 0 else out.splitlines()[-1][:160])
        if code == 0:
            break
        time.sleep(0.7)
    assert code == 0, out
    download(lake, "x", DIR + "/x")
    found = duck(f"select count(*) n, count(*) filter (count > 1) as daily from '{DIR}/x/*/*.parquet'")[0]
    request = call(f"{lake}/x/_SUCCESS")[1].get("request")
    return found["n"] == points and not found["daily"], f"exit 0; the files hold {found['n']} rows for {points} readings; {found['daily']} rows are daily aggregates; _SUCCESS is for {request}"


run(case)
