#!/usr/bin/env python3
"""A store dies just after one that was down has been voted out. The return of the first does not bring the group back.

Promise: A group serves while most of its replicas' stores run.
Steps: s3 is down, and s4 is replacing it. s2 is killed when a group has two voters (the trigger), and s3 starts again with its disk.
Expected: reads and writes work within 40 s, since s1, s3 and s4 run.
Got: the voters are s1 and the dead s2, until s2 returns or the group is recovered. The kill has milliseconds, so a run can miss.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--late-window 60s")
    c.load(3)
    s1, s2, s3 = c.stores
    s3.kill()
    time.sleep(5)
    Node(c, "s4", "store").start()
    end = time.time() + 60
    while not any("voters=3" not in line for n in (s1, s2) for line in n.log("membership changed")):
        assert time.time() < end, "no change of voters was seen"
        time.sleep(0.002)
    time.sleep(0 if TRIGGER else 5)
    s2.kill()
    s3.start()
    time.sleep(3)
    good = soon(lambda: (c.read()[0] or 0) >= len(c.acked) and c.write()[1] == 204, 40)
    say(c.cli("recover --dry-run"))
    _, code, answer = c.read()
    return good, f"a read gives {code} {answer.get('message', '')}; {[p['kind'] for p in c.status().get('problems', [])]}"


run(case)
