#!/usr/bin/env python3
"""One store's disk is full, and another store dies. Reads then get no answer, though a stuck group should fail them in 8 s.

A backlog fills s1, and its groups go on without it. s2 is killed. With TRIGGER=0 s1 has room, and the read is answered.

Cause: the leader that cannot commit says that each page is pending before it fails it, and calls.attempt then begins its 8 s again.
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
    if TRIGGER:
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
    url = f"{c.r.url}/v1/aggregate?prefix=&precision=ns&from={first}&to={first + 86400 * S}"
    assert call(url)[0] == 200
    time.sleep(4)
    say(free_mb(s1), "MB free; s2 dies")
    s2.kill()
    time.sleep(3)
    code, answer = call(url, timeout=20)
    say(free_mb(s1), "MB free")
    return code != 0, f"within 20 s the read gets {code} {answer.get('message', '')}"


run(case)
