#!/usr/bin/env python3
"""A bucket of backups is full, and its service says so with a 403. That is taken for a bad key, so no outdated backup is deleted.

Promise: a full bucket can be freed. TRIGGER=0 fills the service's disk instead, which gives another status.
"""
import glob
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--autopilot=false")
    c.cold, refusing = Node(c, "vault", ""), False  # The proxy leads there.
    os.mkdir(c.cold.dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=50m", "tmpfs", c.cold.dir], check=True)
    c.cold.start()
    url = other_service(c, lambda method, _: refusing and method == "PUT") + "/backups"
    for _ in range(5):
        c.load(1)
        code, out = c.cli(f"backup --to {url}")
        assert code == 0, out
    refusing = TRIGGER
    if not TRIGGER:
        subprocess.run(f"cat /dev/zero > {c.cold.dir}/filler", shell=True, capture_output=True)
    objects = list(filter(os.path.isfile, glob.glob(c.cold.dir + "/backups/**", recursive=True)))
    time.sleep(2)
    code, out = c.cli(f"backup --to {url} --keep 1s --patience 10s")
    deleted = sum(not os.path.exists(name) for name in objects)
    return deleted > 0, f"{deleted} of {len(objects)} objects were deleted; {out[-300:]}"


run(case)
