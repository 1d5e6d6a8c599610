#!/usr/bin/env python3
"""On a healthy cluster, a hot day can be neither corrected nor imported for weeks, and its writes are refused as `too_old`.

Promise: a replace or an import takes any retained age; a point within --max-age is taken, and is never
refused for good for the cluster's own trouble.

Steps:
1. A meter has a late point that is 10 days old. The hot retention is 14 days.
2. The trigger: the cold store is away when that day falls due. To make it due at once, the hot retention is set to the
   default of 7 days. With TRIGGER=0 the cold store is away as long, but the day does not fall due.
3. The operator lengthens the hot retention to 30 days. The cold store returns, and health is `ok`.
4. `import --replace` corrects the point. A collector writes another point of that day.

The replace is `unavailable` until it gives up, however often it is run. The write is `too_old`, though the day is hot and
--max-age is 30 days. That lasts until the day goes cold, 20 days later.

Cause: before a handover the leader shuts the day to postings (internal/storage/cold/upload.go). Nothing opens it again
if the handover is no longer due (internal/storage/catalog/edit.go). Shut time takes no hot point
(internal/storage/hot/annex/compare.go), and is not staged as cold either (internal/role/store/import.go).
"""
import time

from _links import DAY
from rig import S, TRIGGER, Cluster, now, run, say, soon


def case() -> tuple[bool, str]:
    c = Cluster(flags="--hot-retention 14d")
    at = (now() - 10 * DAY) // DAY * DAY + 3600 * S
    assert c.send(f"r,meter=a load=1 {at}\n")[0] == 204
    time.sleep(2)
    c.cold.kill()
    if TRIGGER:
        assert c.cli("settings --hot-retention 7d --yes")[0] == 0
    time.sleep(8)
    assert c.cli("settings --hot-retention 30d --yes")[0] == 0
    c.cold.start()
    time.sleep(15)
    assert soon(lambda: c.status().get("health") == "ok", 90), c.status()
    code, out = c.cli("import --replace --yes --retry-for 100s -", stdin=f"r,meter=a load=2 {at}\n")
    say(out.splitlines()[-1])
    rows = c.get("/v1/readings", meter="a", from_=at, to=at + 3600 * S)[1]["rows"]
    status, answer = c.send(f"r,meter=a load=1 {at + 600 * S}\n")
    say(status, answer)
    # A cluster that has finished the handover may refuse the write, since that time is cold.
    return code == 0 and (status == 204 or "end" in rows[0]), f"""the replace exits {code}, the stored row is {rows}, a write to
        that day gets {status}, and health is {c.status().get('health')}"""


run(case)
