#!/usr/bin/env python3
"""A delete is sent while the cold store is away, and gets a 503 that says that nothing was done. The cold store returns at once.

The readings must stay. The router's first attempt has timed out but still runs, and the refusal is that of a later one.
With TRIGGER=0 the cold store stays away until that call has ended.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster()
    c.load(2)
    for meter in c.meters[:4 if TRIGGER else 1]:
        c.cold.kill()
        code, out = call(c.r.url + "/v1/edits", json.dumps({"kind": "delete", "request_id": meter, "meters": [meter]}), timeout=60)[:2]
        assert code == 503, (code, out)
        time.sleep(0 if TRIGGER else 20)
        c.cold.start()
        time.sleep(3)
        if c.read(prefix=meter)[0] == 0:
            return False, f"the readings of {meter} are erased, after the answer: {out['message']}"
    return True, "no refused delete was carried out"


run(case)
