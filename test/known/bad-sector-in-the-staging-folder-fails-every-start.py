#!/usr/bin/env python3
"""One damaged sector in the folder `staging` makes a store fail at every start. That folder holds nothing that is needed.

Promise: "The same command line brings a node back on its own, an empty, an old or a damaged disk".

1. Three stores are on ext4. Some history is imported, which leaves the empty folder `staging` on each leader.
2. One store stops. One sector of that folder's block is zeroed, so that ext4 cannot list it.
3. The store is started five times. It must run, and the cluster must settle.

Cause: internal/role/store/staging.go returns the error of removing the folder, and internal/role/store/store.go ends the start with it.
The log and the replicas' folders are moved out of the way instead (internal/replication/quarantine/unreadable.go).

TRIGGER=0 damages the folder of a replica in the same way. Needs e2fsprogs.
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
    disks[victim].damage_folder("staging" if TRIGGER else "groups/1")
    ends = []
    for _ in range(5):
        victim.start()
        if not soon(lambda: victim.proc.poll() is not None, 6):
            break
        ends.append(victim.proc.returncode)
    held = victim.proc.poll() is None and c.settle(60)
    return held, f"{len(ends)} starts failed, with {ends}: {victim.log()[-1][-200:] if ends else ''}; health {c.status().get('health')}"


run(case)
