#!/usr/bin/env python3
"""An export of the wrong day is stopped, its URL is emptied, and the right one is run. It exits 0 with the first one's _SUCCESS.

Promise: `export` exits 0 once _SUCCESS lists its files and rows.
Steps, on default settings: the lake takes 3 s to store an object, but for _PLAN. The first export gets Ctrl-C when its files are there.
The URL is emptied, and another range is exported, at once (the trigger) or after 40 s (without). If that is refused, the URL is
emptied and the command is run again.
Expected: exit 0 only with a _SUCCESS that lists this export's files.
Got: exit 0 and "The export is whole". _SUCCESS is for the other day, and none of its files is there.
Cause: the stopped job writes its _SUCCESS and deletes the new _PLAN, and the new job takes any _SUCCESS for its own
(internal/server/bulkexport/folder.go).
"""

from _lake import *


def case() -> tuple[bool, str]:
    c, ending = Cluster(), threading.Event()
    from_, to, points = history(c, 4)

    def delay(method: str, path: str) -> None:
        if method == "PUT" and "_SUCCESS" in path:
            ending.set()
        if method == "PUT" and ("_SUCCESS" in path or ".parquet" in path):
            time.sleep(3)

    front("127.0.9.1", c.cold.ip, delay)
    lake, url = f"http://{c.cold.ip}:7086/lake", "http://127.0.9.1:7086/lake/x"
    first = spawn([BIN, "export", url, "--from", date(from_), "--to", date(from_ + DAY), "--url", c.r.url], DIR + "/first.log")
    assert ending.wait(60) and first.poll() is None, "the first export was not caught on its way"
    first.send_signal(signal.SIGINT)
    first.wait()
    if not TRIGGER:
        time.sleep(40)
    for _ in range(40):
        empty(lake, "x")
        code, out = c.cli(f"export {url} --from {date(from_ + DAY)} --to {date(to)}")
        if code == 0:
            break
        time.sleep(1)
    assert code == 0, out
    success, there = call(f"{lake}/x/_SUCCESS")[1], names(lake, "x")
    listed = [f["path"] for f in success["files"]]
    gone = [name for name in listed if name not in there]
    return success["rows"] == points * 3 // 4 and not gone, (
        f"exit 0 for {points * 3 // 4} rows from {date(from_ + DAY)}; _SUCCESS has {success['rows']} rows from {success['request']['from']}, "
        f"and {len(gone)} of its {len(listed)} files are not there")


run(case)
