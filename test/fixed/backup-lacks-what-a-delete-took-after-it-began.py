#!/usr/bin/env python3
"""A delete and a shorter retention come after a backup began, while its group still copies files. Neither may spoil the backup.

A backup holds all that was acknowledged before it began, but a group takes its snapshot only once it has copied most of its files.
So both are refused, and the restored cluster has the meter. A second backup is abandoned for the delete, and must fail.
TRIGGER=0 gives the orders just after the backup has ended, and nothing is refused.
"""
import re
from rig import *

ORDERS = ["delete --yes --meter a01", "settings --yes --cold-retention 30d"]


def case() -> tuple[bool, str]:
    c, copying, ordered = Cluster(flags="--partitions 1 --autopilot=false"), threading.Event(), threading.Event()
    assert c.cli("import -", stdin=f"r,meter=a01 load=1 {now() - 40 * 86400 * S}\n")[0] == 0

    def hold(method: str, path: str) -> None:
        if method == "PUT" and ".sum." in path:
            copying.set()
            ordered.wait(15 * TRIGGER)

    service = other_service(c, hold)

    def begin(bucket: str) -> subprocess.Popen:
        copying.clear()
        ordered.clear()
        backup = spawn([BIN, "backup", "--to", f"{service}/{bucket}", "--url", c.r.url], DIR + "/backup.log")
        assert copying.wait(30)
        return backup

    backup = begin("backups")
    if not TRIGGER:
        backup.wait(60)
    answers = [c.cli(order) for order in ORDERS]
    ordered.set()
    if any(code != TRIGGER or ("--abandon" in out) != TRIGGER for code, out in answers):
        return False, f"the orders got {answers}"
    assert backup.wait(60) == 0
    if TRIGGER:
        backup = begin("second")
        named = re.search(r"`wattshed (backup --abandon \w+)`", c.cli(ORDERS[0])[1])[1]
        codes = [c.cli(named)[0], c.cli(ORDERS[0])[0]]
        ordered.set()
        if codes != [0, 0] or backup.wait(60) != 1:
            return False, f"abandoning and deleting gave {codes}, and the backup {backup.poll()}"
    for n in c.nodes:
        n.kill()
    new = Cluster(net=2, form=False)
    code, out = new.cli(f"restore --from http://{c.cold.ip}:7086/backups --stores 3 --cold-url {new.cold_url} --timeout 90s")
    assert code == 0 and soon(lambda: new.read()[0] is not None, 20), out
    has = new.read()[0]
    return has == 1, f"a complete answer has {has} of 1 readings. {out}"


run(case)
