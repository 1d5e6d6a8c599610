#!/usr/bin/env python3
"""One settings file gives `tz` to all commands. A delete with --from and --to must work beside it.

With TRIGGER=0, the file has no zone.
"""
import datetime
from rig import DIR, S, TRIGGER, Cluster, now, run


def case() -> tuple[bool, str]:
    c, at = Cluster(), now() // S - 600
    assert c.write(meters=["a00"], at=at * S)[0] == 1
    with open(DIR + "/site.yaml", "w") as f:
        f.write("tz: Europe/Berlin\n" if TRIGGER else "json: false\n")
    spell = lambda t: datetime.datetime.fromtimestamp(t, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    code, out = c.cli(f"delete --config {DIR}/site.yaml --meter a00 --from {spell(at - 60)} --to {spell(at + 60)} --yes")
    return code == 0 and c.read()[0] == 0, f"exit {code}; it said: {out[:200]}"


run(case)
