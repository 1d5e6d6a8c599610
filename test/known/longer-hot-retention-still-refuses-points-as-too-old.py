#!/usr/bin/env python3
"""After the hot retention is lengthened, points well within --max-age are refused for good as `too_old`.

Promise: "Points up to --max-age old have the same outcomes as live ones"; a setting holds in 2 s.
docs/writing.md gives one cause of `too_old`: "more than --max-age behind cluster time". Default settings. No fault.

1. Form a cluster, and write a few live points.
2. Run `wattshed settings --hot-retention 30d --max-age 30d`, as one would before a collector sends a month of backlog.
3. Write points that are 10 days old. All get a 422 with `too_old`, so a collector drops them. The cluster has never had a point of that time.

With TRIGGER=0 the cluster is formed with those settings.
The script also passes if the command refuses the change or warns of `too_old`, or if the refusal can be retried.

Cause: each group hands over the time before the old retention within seconds, even if that time is empty
(internal/storage/cold/upload.go). Catalog.Below only rises, and internal/storage/hot/annex/compare.go calls
every point below it TooOld. The command, the setting and the manual do not say so.
"""
from rig import *

LONGER = "--hot-retention 30d --max-age 30d"


def case() -> tuple[bool, str]:
    c = Cluster(flags="" if TRIGGER else LONGER)
    c.load(15, 1)
    if TRIGGER:
        code, out = c.cli("settings " + LONGER)
        if code != 0 or "too_old" in out or "too old" in out:
            return True, "the command refused: " + out
    time.sleep(3)
    stored, code, answer = c.write(at=now() - 10 * 86400 * S)
    final = [r for r in answer.get("refused", []) if not r["retryable"]]
    if final:
        days = c.get("/v1/settings")[1]["max_age"] / 86400 / S
        return False, f"max-age is {days:.0f} days, and {len(METERS) - stored} of {len(METERS)} points that are 10 days old get {code}: {answer['message']}"
    return True, f"points that are 10 days old get {code}"


run(case)
