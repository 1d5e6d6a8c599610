#!/usr/bin/env python3
"""One damaged sector in the folder `groups` makes a store fail at every start.

TRIGGER=0 damages the folder of one replica in the same way. Needs e2fsprogs.
"""
from rig import *
from _disks import Disk, import_history


def case() -> tuple[bool, str]:
    c = Cluster(start=False)
    disks = {n: Disk(n, 400, "ext4") for n in c.stores}
    for n in [c.cold] + c.nodes:
        n.start()
    c.form()
    c.load(1)
    code, out = import_history(c, METERS)
    assert code == 0, out
    victim = next(n for n in c.stores if os.path.isdir(n.dir + "/staging"))
    victim.kill(signal.SIGTERM)
    disks[victim].damage_folder("groups" if TRIGGER else "groups/1")
    ends = []
    for _ in range(5):
        victim.start()
        if not soon(lambda: victim.proc.poll() is not None, 6):
            break
        ends.append(victim.proc.returncode)
    held = victim.proc.poll() is None and c.settle(60)
    return held, f"{len(ends)} starts failed, with {ends}: {victim.log()[-1][-200:] if ends else ''}; health {c.status().get('health')}"


run(case)
