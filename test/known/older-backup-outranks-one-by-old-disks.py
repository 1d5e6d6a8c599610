#!/usr/bin/env python3
"""`restore` takes an older backup for the newest, if that one was made into an emptied bucket after all disks were put back.

Promise: a cluster restored from a backup has all that was acknowledged before the backup began.
Steps: a backup is made, and its bucket is emptied. All nodes restart on disks from before it (the trigger; without it, on their
own). They take points and back up. The deleted objects are put back, and the bucket is restored.
Expected: those points are read.
Got: the first backup is restored. Backups are numbered by cluster time, which went back with the disks.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster()
    vault, folder = f"http://{c.cold.ip}:7086/backups", c.cold.dir + "/backups"
    snapshot(c.nodes)
    time.sleep(30)
    assert c.cli(f"backup --to {vault}")[0] == 0
    for n in [c.cold, *c.nodes]:
        n.kill()
    os.rename(folder, DIR + "/deleted")
    c.cold.start()
    for n in c.nodes:
        if TRIGGER:
            n.put_back()
        n.start()
    time.sleep(14)
    assert c.write()[1] == 204 and c.cli(f"backup --to {vault}")[0] == 0
    c.cold.kill()
    shutil.copytree(DIR + "/deleted", folder, dirs_exist_ok=True)
    c.cold.start()
    new = Cluster(net=2, form=False)
    code, out = new.cli(f"restore --from {vault} --stores 3 --cold-url {new.cold_url} --timeout 90s")
    assert code == 0, out
    count = new.read()[0]
    return count == len(c.acked), f"the restored cluster gives {count} of {len(c.acked)} points"


run(case)
