#!/usr/bin/env python3
"""Every read of one segment of a store's log gives EIO. The store takes that for a disk that fails for a while, and never starts.

Promise: the same command line brings a node back on a damaged disk, and the cluster settles by itself.
TRIGGER=0 leaves the segment readable. Needs strace.
"""
import glob
from rig import *


def case() -> tuple[bool, str]:
    assert shutil.which("strace")
    c = Cluster(apart=True, flags="--autopilot=false")
    store = c.stores[0]
    c.load(3)
    store.kill()
    segment = min(glob.glob(store.dir + "/wal/*.log"))
    if TRIGGER:
        store.binary = DIR + "/failing"
        with open(store.binary, "w") as f:
            f.write(f'#!/bin/sh\nexec strace -D -f -o /dev/null -P {segment} -e trace=pread64 -e inject=pread64:error=EIO {BIN} "$@"\n')
        os.chmod(store.binary, 0o700)
    for _ in range(3):
        store.start()
        time.sleep(10)
        if store.proc.poll() is None:
            break
    held = store.proc.poll() is None and c.settle(60)
    return held, f"{c.read()[0]} of {len(c.acked)} points; {store.log()[-1]}"


run(case)
