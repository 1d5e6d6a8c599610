#!/usr/bin/env python3
"""Control grows from one node to three while the first stores are down. Its first node returns with them on an old disk, beyond a cut, and makes a second control.

That node's --control still names only itself, and the cold store is beyond the cut too. So nothing that it reaches knows of the growth.
With TRIGGER=0 the flag names all three.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=7, apart=True, routers=2, start=False)
    control, (r1, r2) = c.control, c.routers
    c1, old, new = control[0], [*c.stores[:3], r1], [*control[1:], *c.stores[3:], r2]
    c.control, c.stores = [c1], c.stores[:3]
    for n in [c.cold, c1, *old]:
        n.start()
    c.form()
    snapshot([c1])
    for n in old:
        n.kill()
    for n in new:
        n.start()
    time.sleep(25)
    c1.kill()
    assert soon(lambda: c.cli("settings --add-fields current", r2)[0] == 0, 30), "control did not grow"
    cut([c1, *old], [*new, c.cold])
    c.control = [c1] if TRIGGER else control
    c1.put_back()
    for n in [c1, *old]:
        n.start()
    second = soon(lambda: c.cli("settings --add-fields frequency", r1)[0] == 0, 30)
    return not second, f"the two sides have the fields {[c.get('/v1/settings', r)[1].get('fields') for r in (r1, r2)]}"


run(case)
