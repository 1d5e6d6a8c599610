#!/usr/bin/env python3
"""A file has its times in the column ts, and the cluster gains a field called Ts. The file must be imported as before.

With TRIGGER=0, the new field is T_surface.
"""
import time
from rig import S, TRIGGER, Cluster, now, run


def case() -> tuple[bool, str]:
    c = Cluster()
    table = lambda age: f"ts;meter_id;load;temperature\n{now() // S - age};k7;0.75;11.5\n"
    code, out = c.cli("import - --format csv", stdin=table(7200))
    assert code == 0, out
    code, out = c.cli("settings --add-fields " + ("Ts" if TRIGGER else "T_surface"))
    assert TRIGGER or code == 0, out
    time.sleep(2.5)
    code, out = c.cli("import - --format csv", stdin=table(5400))
    return code == 0 and c.read()[0] == 2, f"the second file's import exits {code}; it said: {out[-300:]}"


run(case)
