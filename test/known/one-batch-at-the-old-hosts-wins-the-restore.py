#!/usr/bin/env python3
"""A cluster is moved by copying its disks, and is later lost. Its old hosts come up for a while, and a straggler sends them one batch.

`restore --from` the cold URL takes the old hosts' history, and lacks every point since the move. `descent.stored`
(storage/cold/heads.go) sums the log's index at the last write, and an idle log grows too, so it measures uptime and not points.
TRIGGER=0 leaves the batch out.
"""
import calendar, re
from rig import *


def stop(c: Cluster) -> None:
    for n in c.nodes:
        n.kill()


def case() -> tuple[bool, str]:
    c = Cluster(stores=3, flags="--late-window 4s --hot-retention 1h --autopilot=false")  # a beat is 1.3 s
    c.load(6, 1)
    stop(c)
    moved = Cluster(net=2, cold=c.cold, start=False)
    for n in c.nodes:
        subprocess.run(["cp", "-a", n.dir, moved.by(n.name).dir], check=True)
    for n in moved.nodes:
        n.start()
    assert moved.settle(60)
    moved.acked = set(c.acked)
    moved.load(15, 1)
    time.sleep(8)
    stop(moved)
    for n in c.nodes:
        n.start()
    time.sleep(int(os.environ.get("UP", 90)))
    if TRIGGER:
        assert c.write()[0] == 100
    time.sleep(10)
    stop(c)
    new = Cluster(net=3, cold=c.cold, form=False)
    code, out = new.cli(f"restore --from {c.cold_url} --stores 3 --cold-url {c.cold_url}-restored --timeout 90s")
    say(out)
    if "two copies" in out:
        return True, "restore refuses to choose"
    assert code == 0
    until = calendar.timegm(time.strptime(re.search(r"stamped before (\S+?Z)", out)[1], "%Y-%m-%dT%H:%M:%SZ")) * S
    owed = sum(t < until for _, t in moved.acked)
    points, code, _ = new.read(to=until)
    assert code == 200
    return points is None or points >= owed, f"a complete read gives {points} of the {owed} points from before the time that restore states"


run(case)
