#!/usr/bin/env python3
"""The first import of older history makes all time before the hot retention cold, so `settings` must refuse a --max-age that reaches there.

A row that is a year old is imported, and the hot retention and --max-age are to become 30 days. The command refuses, and changes nothing.
With --yes it goes on, and says from when the cluster takes writes. With TRIGGER=0 the import comes after the change, and nothing is refused.
"""
import datetime, re
from rig import *

DAY = 86400 * S
LONGER = "settings --hot-retention 30d --max-age 30d"


def import_history(c: Cluster) -> None:
    code, out = c.cli("import -", stdin=f"r,meter=a00 voltage=1 {now() - 365 * DAY}\n")
    assert code == 0, out


def case() -> tuple[bool, str]:
    c = Cluster()
    c.load(1)
    if not TRIGGER:
        code, out = c.cli(LONGER)
        import_history(c)
        written = c.write(at=now() - 10 * DAY)[1]
        return code == 0 and "too_old" not in out and written == 204, f"points that are 10 days old get {written}, after: {out}"
    import_history(c)
    code, out = c.cli(LONGER)
    if code != 1 or "--yes" not in out or c.get("/v1/settings")[1]["hot_retention"] != 7 * DAY:
        return False, f"with no consent, the command gave {code}: {out}"
    code, out = c.cli(LONGER + " --yes")
    told = re.search(r"no writes before (\S+)Z", c.cli("settings")[1])
    if code != 0 or not told or told[0] not in out:
        return False, f"with consent, the command gave {code}: {out}"
    first = int(datetime.datetime.fromisoformat(told[1] + "+00:00").timestamp()) * S
    codes = [c.write(at=at)[1] for at in (first - 1, first)]
    return codes == [422, 204], f"points just before and at {told[1]} get {codes}"


run(case)
