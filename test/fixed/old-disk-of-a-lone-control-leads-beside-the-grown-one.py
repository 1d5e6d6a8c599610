#!/usr/bin/env python3
"""Two more nodes with the control role start while the first stores are down. Control's first node returns with those on an old disk, beyond a cut.

Its --control names only itself, so control must not have grown, and status must have said why.
With TRIGGER=0 the flag names all three, so control grows, and the old disk must wait for the others. Either way at most one side takes an order.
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
    if not TRIGGER:
        c.control = control
        c1.kill()
    for n in new if TRIGGER else [c1, *new]:
        n.start()
    time.sleep(10)
    for n in old:
        n.kill()
    told = "control_unnamed" in {p["kind"] for p in c.status(r2).get("problems") or []}
    time.sleep(5)
    c1.kill()
    grown = soon(lambda: c.cli("settings --add-fields current", r2)[0] == 0, 10)
    cut([c1, *old], [*new, c.cold])
    c1.put_back()
    for n in [c1, *old]:
        n.start()
    alone = soon(lambda: c.cli("settings --add-fields frequency", r1)[0] == 0, 15)
    held = not (grown and alone) and told == TRIGGER and grown != TRIGGER
    return held, f"status names the flag: {told}; the new members take an order: {grown}; the old disk does: {alone}"


run(case)
