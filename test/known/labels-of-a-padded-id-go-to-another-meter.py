#!/usr/bin/env python3
"""W5, G1, G4: ids are kept exactly, and an import of labels takes effect or is refused. The table quotes its id.
The trigger is that this ends in a space, as one from a column of fixed width does."""
from rig import *


def case() -> tuple[bool, str]:
    c, meter, at = Cluster(), "m1 " if TRIGGER else "m1_", now()
    readings = [{"meter": m, "time": at // 10**6, "load": 1} for m in (meter, "m1")]
    assert call(c.r.url + "/v1/write/json", json.dumps(readings))[0] == 204
    code, out = c.cli("labels import -", stdin=f'meter,feeder\n"{meter}",F1\n')
    if code != 0 and TRIGGER:
        return True, out
    assert code == 0, out
    found = [row["meter"] for row in c.get("/v1/readings", label="feeder:F1", from_=at - S, to=at + S)[1]["rows"]]
    return found == [meter], f"{meter!r} was put on the feeder, with '{out}' The feeder's readings are those of {found}"


run(case)
