#!/usr/bin/env python3
"""A lone replica with a damaged run keeps a file open for each request that repeats another of that run's points.

Steps: with --replicas 1, flip a bit in a run. A sender repeats its points one by one (the trigger), as a gateway does with its buffer.
Expected: a few runs. Got: each point that meets the damage for the first time forces a checkpoint, whose run is never merged.
"""
import collections, glob
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--replicas 1 --autopilot=false --partitions 1")
    n, at = c.by(c.partitions()[0]["leader"]), now()
    lines = [f"r,meter=a00 voltage=1 {at - i * 10**7}\n" for i in range(900)]
    assert c.send("".join(lines))[0] == 204
    pattern = f"{n.dir}/groups/{c.partitions()[0]['group']}/run-*"
    assert soon(lambda: glob.glob(pattern), 90)
    time.sleep(1)
    for name in glob.glob(pattern):
        with open(name, "r+b") as f:
            byte = f.read(2)[1]
            f.seek(1)
            f.write(bytes([byte ^ 1]))
    end, codes = time.time() + 45, collections.Counter()
    while time.time() < end:
        if TRIGGER:
            c.send(lines.pop())
        codes[c.write()[1]] += 1
        time.sleep(0.1)
    runs = len(glob.glob(pattern))
    return runs < 50, f"live writes {dict(codes)}, {runs} runs, {len(os.listdir(f'/proc/{n.proc.pid}/fd'))} open files"


run(case)
