#!/usr/bin/env python3
"""While every sync takes 0.6 s and one store is dead, many late points get `unavailable`, though live points are stored.

Needs strace. TRIGGER=0 sends live points.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=5, apart=True, flags="--late-window 8s --hot-retention 1h --autopilot=false")
    c.load(2)
    for n in c.stores[1:]:
        syncs = "fsync,fdatasync"
        spawn(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(n.proc.pid), "-e", f"trace={syncs}", "-e", f"inject={syncs}:delay_exit=600000"], DIR + "/strace.log")
    c.load(3)
    c.stores[0].kill()
    c.load(10)
    codes: list[int] = []
    senders = [threading.Timer(i / 10, lambda: codes.append(c.write(at=now() - TRIGGER * 10 * S)[1])) for i in range(300)]
    for sender in senders:
        sender.start()
    for sender in senders:
        sender.join()
    return codes.count(503) < 30, f"{codes.count(503)} of {len(codes)} requests got a 503"


run(case)
