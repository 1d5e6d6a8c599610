#!/usr/bin/env python3
"""A drill whose clocks are years ahead, and that is thrown away half restored, keeps its source from deleting for those years.

Steps: restore a backup on nodes whose clocks are two years ahead (the trigger). The source backs up again, and the drill is ended.
Expected: its loans lapse within 30 hours.
Got: they are dated by the drill's clocks, and the source honours them.
"""
import glob

from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 3s --hot-retention 6s --cold-bucket 1s --cold-retention 1h --partitions 1 --autopilot=false")
    c.load(15)
    vault = f"http://{c.cold.ip}:7086/backups"
    assert c.cli(f"backup --to {vault}")[0] == 0
    drill = Cluster(net=2, start=False)
    drill.cold.start("--delay", "700ms")
    for n in drill.nodes:
        n.start("--clock-offset", f"{17000 * TRIGGER}h")
    code, out = drill.cli(f"restore --from {vault} --stores 3 --cold-url {drill.cold_url} --hot-retention 20000h --cold-retention 30000h --timeout 90s")
    assert code == 0, out
    drill.cold.kill()

    def hours_left() -> list[int]:
        return [(int(name.split("loan-")[1].split("-")[0]) - now()) // S // 3600 for name in glob.glob(c.cold.dir + "/backups/*/*/loan-*")]

    assert c.cli(f"backup --to {vault}")[0] == 0 and soon(hours_left, 20)
    for n in drill.nodes:
        n.kill()
    assert c.cli(f"backup --to {vault}")[0] == 0
    return max(hours_left()) <= 30, f"the loans have {hours_left()} hours left"


run(case)
