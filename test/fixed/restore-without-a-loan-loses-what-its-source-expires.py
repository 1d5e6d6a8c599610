#!/usr/bin/env python3
"""A cluster is restored with --without-loan, and has a slow cold store. As soon as `restore` returns, the source loses its objects,
as if its cluster had been started again and had expired them. The new cluster must have all.

With TRIGGER=0 it takes a loan, which `loans --release` ends only once the cluster has copied all.
"""
import re
from rig import *

FLAGS = "--late-window 3s --max-age 3s --hot-retention 6s --cold-bucket 1s --cold-retention 10m --partitions 1 --autopilot=false"


def case() -> tuple[bool, str]:
    c = Cluster(flags=FLAGS)
    new = Cluster(net=2, form=False)
    c.load(12)
    source = f"http://{c.cold.ip}:7086/backups"
    assert c.cli(f"backup --to {source}")[0] == 0
    for n in c.nodes:
        n.kill()
    copying = threading.Event()

    def hold(method: str, path: str) -> None:
        if method == "PUT" and ".sum." in path:
            copying.wait(15)

    slow = other_service(new, hold) + "/wattshed"
    threading.Timer(12, copying.set).start()
    code, out = new.cli(f"restore --from {source} --stores 3 --cold-url {slow} --timeout 90s" + " --without-loan" * TRIGGER)
    assert code == 0, out
    if not TRIGGER:
        borrower = re.search(r"--abandon (\w+)", out)[1]
        code, out = new.cli(f"loans --from {source} --release {borrower}")
        if code != 1 or f"--abandon {borrower}" not in out:
            return False, f"an early release gave {code}: {out}"
        copying.set()
        assert soon(lambda: "no loans" in new.cli(f"loans --from {source}")[1], 60)
    shutil.rmtree(c.cold.dir + "/backups")
    copying.set()
    held = soon(lambda: new.read()[0] == len(c.acked), 20) and soon(lambda: new.status().get("health") == "ok", 20)
    return held, f"the restored cluster gives {new.read()[0]} of {len(c.acked)} points, and has the problems {new.status().get('problems')}"


run(case)
