#!/usr/bin/env python3
"""`recover` takes the cold history of a drill, which ran at the cluster's addresses and on its bucket, for that of the group.

Promise: an answer is whole or says that it is not.
Steps: the cluster's folders are copied. Points are written while s3 is down, and go cold. The cluster stops, and s1 and s2 lose
their disks. The copies run in its place, take other points, and stop (the trigger). The groups are then recovered from s3.
Expected: the cluster's own points are read, and none of the drill's.
Got: the drill's are read, and the cluster's are not.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--late-window 3s --hot-retention 6s --cold-bucket 1s --cold-retention 1h --partitions 1 --autopilot=false")
    c.load(10)
    snapshot(c.nodes)
    c.stores[2].kill()
    c.load(10)
    own = len(c.acked)
    time.sleep(15)
    for n in c.nodes:
        n.kill()
    for n in c.nodes * TRIGGER:
        os.rename(n.dir, n.dir + ".own")
        n.put_back()
        n.start()
    for _ in range(30 * TRIGGER):
        c.write(meters=["drill"])
        time.sleep(1)
    for n in c.nodes * TRIGGER:
        n.kill()
        n.put_back("own")
    for n in c.stores[:2]:
        shutil.rmtree(n.dir)
    for n in c.nodes:
        n.start()
    time.sleep(8)
    assert soon(lambda: c.cli("recover --group " + ",".join(os.listdir(c.stores[2].dir + "/groups")))[0] == 0, 20)

    def served() -> tuple[int, int]:
        rows = c.read()[2].get("rows", [])
        return tuple(sum(r.get("count", 1) for r in rows if (r["meter"] == "drill") == drills) for drills in (False, True))

    held = soon(lambda: served() == (own, 0), 40)
    ours, drills = served()
    return held, f"a read gives {ours} of the cluster's {own} points and {drills} of the drill's, and calls {c.read()[2].get('lost')} lost"


run(case)
