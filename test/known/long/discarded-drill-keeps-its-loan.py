#!/usr/bin/env python3
"""A drill is discarded before it has copied everything. Its loan stays in the source after all that it covers has expired.

With TRIGGER=0 the drill runs on, and releases the loan itself.
"""
import glob
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 3s --hot-retention 6s --cold-bucket 1s --cold-retention 60s --partitions 1 --autopilot=false")
    drill = Cluster(net=2, form=False)
    c.load(15)
    for n in c.nodes:
        n.kill()
    drill.cold.kill()
    drill.cold.start("--delay", "700ms")
    code, out = drill.cli(f"restore --from {c.cold_url} --stores 3 --cold-url {drill.cold_url} --timeout 90s")
    assert code == 0, out

    def loans() -> list[str]:
        return [os.path.basename(path) for path in glob.glob(c.cold.dir + "/**/*", recursive=True) if "loan" in path and os.path.isfile(path)]

    assert loans()
    for n in drill.nodes * TRIGGER:
        n.kill()
    for n in c.nodes:
        n.start()
    return soon(lambda: not loans(), 80), f"the source has the loans {loans()}"


run(case)
