#!/usr/bin/env python3
"""The folder of one replica cannot be listed, since its block on the disk is damaged. That replica never opens, and is not replaced.

Promise: the same command line brings a node back on a damaged disk, and the cluster settles by itself.
Got: the group stays on two copies. TRIGGER=0 leaves the block sound. Needs loop devices and e2fsprogs.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, start=False)
    store = c.stores[0]
    image = store.dir + ".img"
    mount = ["mount", "-o", "loop", image, store.dir]
    os.mkdir(store.dir)
    subprocess.run(["mkfs.ext4", "-q", "-b4096", "-Ometadata_csum", image, "512M"], check=True)
    subprocess.run(mount, check=True)
    for n in [c.cold, *c.nodes]:
        n.start()
    c.form(SHORT + " --partitions 1 --autopilot=false")
    c.load(8)
    store.kill()
    subprocess.run(["umount", store.dir], check=True)
    block = int(subprocess.run(["debugfs", "-R", "blocks /groups/1", image], capture_output=True, check=True).stdout.split()[0])
    if TRIGGER:
        with open(image, "r+b") as f:
            f.seek(block * 4096)
            f.write(b"\xff" * 4096)
    subprocess.run(mount, check=True)
    store.start()
    c.load(10)
    held = c.settle(120)
    return held, f"{[p['kind'] for p in c.status()['problems']]}, {c.read()[0]} of {len(c.acked)} points; {store.log()[-1]}"


run(case)
