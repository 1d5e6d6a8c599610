#!/usr/bin/env python3
"""A leader restarts while it frees a full bucket, and no later run frees it. TRIGGER=0 leaves the restart out.

Expected (docs/promises.md): "a full one can be freed". docs/backup.md: "So a shorter --keep frees it."
Cause: pruneEarly deletes the manifests first, and then only objects in Backup.released, which is in memory. No later run knows of them."""
import glob, random
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--autopilot=false --partitions 1")
    vault = c.cold = Node(c, "vault", "")
    os.makedirs(vault.dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=50m", "tmpfs", vault.dir], check=True)
    vault.start()
    struck = []

    def before(method: str, path: str) -> None:
        if TRIGGER and method == "DELETE" and not struck and ".block" in path:
            struck.append(c.by(c.partitions()[0]["leader"]))
            struck[0].kill()
            struck[0].start()
    backup = f"backup --to {other_service(c, before)}/backups --patience 4s"

    def burst() -> None:
        t = now()
        assert c.send("".join(f"r,meter={m} voltage={random.random()} {t - i * 1000}\n" for m in METERS for i in range(400)))[0] == 204
    burst()
    for _ in range(8):
        assert c.cli(backup)[0] == 0
    size = shutil.disk_usage(vault.dir).used + 100 * 1024
    subprocess.run(["mount", "-o", f"remount,size={size}", vault.dir], check=True)
    burst()
    for _ in range(4):
        time.sleep(3)
        code, out = c.cli(backup + " --keep 1s")
        if code == 0:
            break
    assert struck or not TRIGGER
    manifests = len(glob.glob(vault.dir + "/backups/*/1/manifest-*"))
    return code == 0, f"{manifests} of 8 backups are left, and {shutil.disk_usage(vault.dir).used >> 10} of {size >> 10} KiB are used. {out[-60:]}"


run(case)
