#!/usr/bin/env python3
"""A meter is deleted after a backup began, while its group still copies files. The restored cluster lacks the meter's readings.

A backup should hold all that was acknowledged before it began, but a group takes its snapshot only once it has copied most of its files.
TRIGGER=0 deletes just after the backup has ended.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, copying, deleted = Cluster(flags="--partitions 1 --autopilot=false"), threading.Event(), threading.Event()
    assert c.cli("import -", stdin=f"r,meter=a01 load=1 {now() - 40 * 86400 * S}\n")[0] == 0

    def hold(method: str, path: str) -> None:
        if method == "PUT" and ".sum." in path:
            copying.set()
            deleted.wait(8)

    backup = spawn([BIN, "backup", "--to", other_service(c, hold) + "/backups", "--url", c.r.url], DIR + "/backup.log")
    assert copying.wait(30)
    if not TRIGGER:
        backup.wait(60)
    assert c.cli("delete --yes --meter a01")[0] == 0
    deleted.set()
    assert backup.wait(60) == 0
    for n in c.nodes:
        n.kill()
    new = Cluster(net=2, form=False)
    code, out = new.cli(f"restore --from http://{c.cold.ip}:7086/backups --stores 3 --cold-url {new.cold_url} --timeout 90s")
    assert code == 0 and soon(lambda: new.read()[0] is not None, 20), out
    has = new.read()[0]
    return has == 1, f"a complete answer has {has} of 1 readings. {out}"


run(case)
