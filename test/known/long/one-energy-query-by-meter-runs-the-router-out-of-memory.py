#!/usr/bin/env python3
"""The promise: one query has at most 240 MiB, answers stream, and energy by meter may have millions of rows for each meter.

Default settings. 1,000 meters have a reading every 15 minutes for a week. One client asks /v1/energy for that week, with by=meter and
step=1s. It reads 2 MB a second.

Expected: the answer streams, or is refused, and the router stays near its budget.
Got: this one query takes the router to about 2,450 MB. Five of them pass 3,000 MB. This script kills it at 1,500 MB.

Cause: a page of energy cannot end within a meter (internal/role/query/pager.go), so each has about 10 MB whatever room it was given.
The router charges a page with at most that room (internal/role/query/fetcher.go), and goes on fetching while it has room left.

TRIGGER=0: step=1h.
"""
from _guards import *

CAP = 1500


def case() -> tuple[bool, str]:
    c = Cluster()
    assert c.cli("settings --field-kind load=power")[0] == 0
    t = now() // (900 * S) * 900 * S
    for first in "abcdefghij":
        lines = "".join(f"r,meter={first}{i:02} load={1 + k % 7}.37 {t - k * 900 * S}\n" for i in range(100) for k in range(660))
        assert soon(lambda: c.send(lines)[0] == 204, 30)
    time.sleep(2)
    watch, end, size = Watch(c.nodes, CAP), time.time() + 60, 0
    conn = http.client.HTTPConnection(c.r.ip, 8086, timeout=60)
    conn.request("GET", f"/v1/energy?prefix=&by=meter&field=load&step={'1s' if TRIGGER else '1h'}&from={spell(t - 659 * 900 * S)}&to={spell(t)}")
    answer = conn.getresponse()
    try:
        while time.time() < end and not watch.killed and (chunk := answer.read(200_000)):
            size += len(chunk)
            time.sleep(0.1)
    except (OSError, http.client.HTTPException):
        pass
    return not watch.killed, f"status {answer.status}, {size // MB} MB read; peak MB {watch.peak}; killed at {CAP} MB: {watch.killed}"


run(case)
