#!/usr/bin/env python3
"""A cluster is restored with --without-loan, and the old one is started again. That expires history which the new one has yet to copy.

The new cluster has a longer retention and a slow cold store. Its reads of that time fail. With TRIGGER=0 it takes a loan.
"""
from rig import *

FLAGS = "--late-window 3s --max-age 3s --hot-retention 6s --cold-bucket 1s --cold-retention 60s --partitions 1 --autopilot=false"


def case() -> tuple[bool, str]:
    c = Cluster(flags=FLAGS)
    new = Cluster(net=2, form=False)
    start = now() // S * S
    c.load(20)
    end = now() // S * S
    want = sum(start <= at < end for _, at in c.acked)
    c.load(7)
    for n in c.nodes:
        n.kill()
    new.cold.kill()
    new.cold.start("--delay", "700ms")
    source = c.cold_url + " --without-loan" * TRIGGER
    code, out = new.cli(f"restore --from {source} --stores 3 --cold-url {new.cold_url} --cold-retention 1h --timeout 90s")
    assert code == 0, out
    new.cold.kill()
    for n in c.nodes:
        n.start()
    time.sleep(70)
    new.cold.start()
    held = soon(lambda: new.read(start, end)[0] == want, 20)
    return held, f"the restored cluster gives {new.read(start, end)[0]} of {want} points"


run(case)
