#!/usr/bin/env python3
"""Backups that fail while a group is away fill the bucket with their parts, and no --keep frees it. TRIGGER=0 tries none meanwhile.

Expected (docs/promises.md): "a full one can be freed". docs/backup.md: "So a shorter --keep frees it."
Cause: pruneEarly deletes only what ranks before the last two whole backups. Unfinished ones rank after them, and go only once another is whole."""
import glob, random
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=2, apart=True, flags="--autopilot=false --partitions 2 --replicas 1")
    vault = Node(c, "vault", "")
    os.makedirs(vault.dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=50m", "tmpfs", vault.dir], check=True)
    vault.start()
    backup = f"backup --to http://{vault.ip}:7086/backups --patience 2s"
    t = now()
    assert c.send("".join(f"r,meter={m} voltage={random.random()} {t - i * 10**6}\n" for m in METERS for i in range(600)))[0] == 204

    def used() -> int:
        return shutil.disk_usage(vault.dir).used >> 10
    assert c.cli(backup)[0] == 0
    one = used()
    subprocess.run(["mount", "-o", f"remount,size={5 * one}k", vault.dir], check=True)
    for _ in range(2):
        assert c.cli(backup)[0] == 0
    c.stores[1].kill()
    for _ in range(8 if TRIGGER else 0):
        say("while s2 is away:", c.cli(backup + " --keep 1s")[0], used(), "KiB")
    c.stores[1].start()
    assert c.settle(60)
    for _ in range(3):
        time.sleep(3)
        code, out = c.cli(backup + " --keep 1s")
        if code == 0:
            break
    whole = len(glob.glob(vault.dir + "/backups/*/backup-*"))
    return code == 0, f"{whole} whole backups of {one} KiB each, and {used()} of {5 * one} KiB are used. {out[-60:]}"


run(case)
