#!/usr/bin/env python3
"""A whole backup that the second release made within a hot retention of `recover` restores with a loss that is not proven.

Steps: on that release, two of three stores lose their disks and the groups are recovered (the trigger). Once health is ok, back up.
Restore that backup with this release.
Expected: reads have every point, and call no span proven lost. Such a backup does not show whether its groups were still reclaiming.
Needs WATTSHED_RELEASES, as .ci/releases fills it.
"""
from rig import *


def case() -> tuple[bool, str]:
    flags = "--late-window 6s --hot-retention 1h --cold-bucket 2s --cold-retention 1d --partitions 3"
    c = Cluster(apart=True, binary=os.environ["WATTSHED_RELEASES"] + "/0e7b62a/wattshed", flags=flags)
    c.load(15)
    time.sleep(1)
    if TRIGGER:
        for n in c.stores[:2]:
            n.wipe()
        for n in c.stores[:2]:
            n.start()
        time.sleep(8)
        assert c.cli("recover --group 1,2,3,4,5,6")[0] == 0 and c.settle(60)
    c.load(30)
    assert c.status()["health"] == "ok" and c.read()[0] == len(c.acked)
    vault = f"http://{c.cold.ip}:7086/backups"
    assert c.cli(f"backup --to {vault}")[0] == 0
    new = Cluster(net=2, form=False)
    code, out = new.cli(f"restore --from {vault} --stores 3 --cold-url {new.cold_url} --timeout 90s")
    assert code == 0, out
    count, _, answer = new.read()
    unproven = all(span["proven"] is False for span in answer.get("lost", []))
    held = len(answer["rows"]) == len(c.acked) and unproven and "doubts" not in answer and (TRIGGER or count is not None)
    return held, f"a read gives {len(answer['rows'])} of {len(c.acked)} points, and lost is {answer.get('lost')}"


run(case)
