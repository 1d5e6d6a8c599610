#!/usr/bin/env python3
"""The tables can be joined, and filtered by time. The trigger is an alias on the join, as in FROM (a JOIN b USING (meter)) AS j."""
from _sql import *


def case() -> tuple[bool, str]:
    c = Cluster()
    assert c.write()[0] == len(METERS)
    import_labels(c, "meter,feeder\n" + "".join(f"{m},F1\n" for m in METERS))
    joined = "(readings JOIN labels USING (meter)) AS j" if TRIGGER else "readings JOIN labels USING (meter)"
    ok, out, said = Front(c).ask(f"SELECT count(*) FROM {joined} WHERE time >= now() - interval '1 hour'")
    return ok and out == str(len(METERS)), f"the count is {out or 'missing'}. {said[:200]}"


run(case)
