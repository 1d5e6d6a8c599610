#!/usr/bin/env python3
"""A store that a backlog has filled takes its disk's last byte when a peer dies. Its log is then stuck, and control stops.

s1 is full, and its groups go on without it. s2 is killed. With TRIGGER=0 it is not.

Cause: with a peer away, s1's copies are no longer Optional, so each passes for a small one. Its log takes the rest.
"""
import random
from rig import *

FLEET, FIELDS = [f"m{i:06}" for i in range(20000)], [f"f{i}" for i in range(8)]


def free_mb(node: Node) -> int:
    stat = os.statvfs(node.dir)
    return stat.f_bavail * stat.f_frsize >> 20


def case() -> tuple[bool, str]:
    c = Cluster(meters=FLEET[::100], start=False)
    s1, s2, _ = c.stores
    os.makedirs(s1.dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=570m", "tmpfs", s1.dir], check=True)
    subprocess.run(["fallocate", "-l", f"{free_mb(s1) - 72}M", s1.dir + "/filler"], check=True)
    for n in [c.cold] + c.nodes:
        n.start()
    c.form("--fields " + ",".join(FIELDS))
    values = [",".join(f"{f}={random.random()!r}" for f in FIELDS) for _ in range(3 * len(FLEET))]
    first, rounds, end = now() - 3 * 86400 * S, iter(range(84)), time.time() + 25

    def collector() -> None:
        for i in rounds:
            if time.time() < end:
                c.send("".join(f"r,meter={m} {v} {first + i * 15 * S}\n" for m, v in zip(FLEET, values[random.randrange(2 * len(FLEET)):])))
    collectors = [threading.Thread(target=collector) for _ in range(3)]
    for t in collectors:
        t.start()
    for t in collectors:
        t.join()
    time.sleep(4)
    say(free_mb(s1), "MB free")
    if TRIGGER:
        s2.kill()
    for _ in range(13):
        time.sleep(3)
        problems = sorted({p["kind"] for p in c.status().get("problems", [])})
        say(os.statvfs(s1.dir).f_bavail * 4, "KB free", problems)
        if free_mb(s1) == 0 and {"log_stuck", "control_unreachable"} & set(problems):
            return False, f"s1 has no room left, and status says {problems}"
    return True, f"s1 has {free_mb(s1)} MB free"


run(case)
