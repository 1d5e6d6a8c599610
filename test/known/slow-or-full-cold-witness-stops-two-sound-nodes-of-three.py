#!/usr/bin/env python3
"""One of three nodes is dead, so the cold store is the witness. If that is slow or full, an election stops the two sound nodes. c330190e served.

Promise: a hung cold store leaves hot reads. Default settings, and no node restarts.
The journal limits this cost to "the next 10 s or so" after a cold store fails. But a slow one is never dropped, and a full one is not noticed.
 1. s3 is killed. 10 s later the cold store becomes slow (CASE=slow, DELAY a request) or full (CASE=full). TRIGGER=0 leaves it sound.
 2. 25 s later s1, and then s2, is paused for 2 s.
Expected: everything is served again within 10 s.
Cause: internal/replication/witness/cold.go. Exchange notes a failure only if the call itself fails, not if it outlasts its timeout, and each
write takes four requests in a row. A repeated record only lists, so nothing shows that puts fail: the mistake that was just fixed for nodes' disks.
"""
from rig import *

CASE, DELAY = os.environ.get("CASE", "slow"), os.environ.get("DELAY", "1500ms")


def case() -> tuple[bool, str]:
    c = Cluster(start=False)
    c.nodes, c.r = c.stores, c.stores[0]
    os.makedirs(c.cold.dir)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m,nr_inodes=2000", "x", c.cold.dir], check=True)
    c.cold.start()
    for n in c.nodes:
        n.roles = "control,store,router"
        n.start()
    c.form()
    c.load(2)
    c.stores[2].kill()
    assert soon(lambda: c.write()[1] == 204, 20)
    c.load(10)
    if TRIGGER and CASE == "slow":
        c.cold.kill()
        c.cold.start("--delay", DELAY)
    elif TRIGGER:
        subprocess.run("exec 2>/dev/null; mkdir .j; cd .j; head -c 30M /dev/zero >z; touch $(seq 2000)", shell=True, cwd=c.cold.dir)
    problems = lambda: sorted({p["kind"] for p in c.status().get("problems", [])})

    def last_refusal(seconds: int) -> float:
        began, last = time.time(), 0.0
        while time.time() < began + seconds:
            if c.write()[1] != 204 or c.read()[0] is None:
                last = time.time() - began
            time.sleep(0.5)
        return last

    say(f"before the pauses, the last refusal is at {last_refusal(25):.0f} s;", problems())
    for n in c.stores[:2]:
        n.pause()
        time.sleep(2)
        n.resume()
    last = last_refusal(60)
    return last < 10, f"in the 60 s after the pauses, the last refusal is at {last:.0f} s; problems: {problems()}"


run(case)
