#!/usr/bin/env python3
"""A leak, with --replicas 1: one flipped bit in one run, and a sender that repeats one of its points for as long as that is `unavailable`.

Expected: a few runs. Got: each repeat forces a checkpoint, whose run stays open and is never merged.
No write or read failed in 5 minutes, but the store then had 2,658 open files. TRIGGER=0 leaves the repeats out.
"""
import collections, glob, threading
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--replicas 1 --autopilot=false --partitions 1")
    n, at = c.by(c.partitions()[0]["leader"]), now()
    assert c.write(at=at)[1] == 204
    pattern = f"{n.dir}/groups/{c.partitions()[0]['group']}/run-*"
    assert soon(lambda: glob.glob(pattern), 90)
    time.sleep(1)
    for name in glob.glob(pattern):
        with open(name, "r+b") as f:
            byte = f.read(2)[1]
            f.seek(1)
            f.write(bytes([byte ^ 1]))
    later, end, codes = now(), time.time() + int(os.environ.get("SECS", 60)), collections.Counter()

    def repeat() -> None:
        while TRIGGER and time.time() < end and c.send(f"r,meter=a00 voltage=1 {at}\n")[0] != 204:
            time.sleep(0.1)

    threading.Thread(target=repeat, daemon=True).start()
    while time.time() < end:
        codes[c.write()[1]] += 1
        time.sleep(0.1)
    got, owed = c.read(later)[0], sum(t >= later for _, t in c.acked)
    fds = f"/proc/{n.proc.pid}/fd"
    say(n.log()[-3:])
    return set(codes) == {204} and got == owed and len(glob.glob(pattern)) < 50, f"live writes {dict(codes)}, read {got} of {owed}, {len(glob.glob(pattern))} runs, {len(os.listdir(fds))} open files, health {c.status().get('health')}"


run(case)
