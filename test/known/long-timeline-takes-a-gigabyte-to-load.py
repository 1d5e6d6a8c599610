#!/usr/bin/env python3
"""Huge splits and merges take the timeline to its limit of 256 MiB. A node that then restarts must stay under 1 GB.

It takes more, since it reads and writes the view as one JSON text. TRIGGER=0 makes only three of the splits.
"""
from rig import *

CUTS = [f"{i:05}".ljust(125, "x") for i in range(1, 16_001)]


def case() -> tuple[bool, str]:
    c = Cluster(stores=1, meters=["a"], start=False)
    node = c.r = c.stores[0]
    node.roles, c.nodes = "control,store,router", [node]
    for n in c.cold, node:
        n.start()
    c.form("--replicas 1 --partitions 1 --autopilot=false")
    whole = 1

    def change(name: str, what: dict) -> int:
        request = {"request_id": name, "changes": [what]}
        for _ in range(10):
            if (code := call(node.url + "/v1/schemes", request, timeout=30)[0]) not in (0, 503):
                break
        return code

    for rounds in range(30 if TRIGGER else 3):
        if (code := change(f"split-{rounds}", {"split": whole, "at": CUTS})) == 409:
            break
        assert code == 200, code
        assert change(f"merge-{rounds}", {"merge": list(range(whole + 1, whole + len(CUTS) + 2))}) == 200
        whole += len(CUTS) + 2
    node.kill()
    node.start()
    assert soon(lambda: c.write()[1] == 204, 90), "the node did not come back"
    time.sleep(5)
    peak = next(int(line.split()[1]) for line in open(f"/proc/{node.proc.pid}/status") if line.startswith("VmHWM")) * 1024
    return peak < 10**9, f"after {whole // len(CUTS)} splits, the node took {peak / 1e9:.1f} GB to start"


run(case)
