#!/usr/bin/env python3
"""H10: a listed problem has its stated cause. The cold store is away for 75 s; 25 s after its return health must be `ok`.

TRIGGER=0 has it away for 20 s.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster()
    c.load(5, 0.5)
    c.cold.kill()
    c.load(75 if TRIGGER else 20, 1)
    c.cold.start()
    c.load(25, 1)
    status = c.status()
    return status["health"] == "ok", f"health is {status['health']}: {[(p['kind'], p['message'][:90]) for p in status.get('problems') or []][:2]}"


run(case)
