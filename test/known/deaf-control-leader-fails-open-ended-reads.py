#!/usr/bin/env python3
"""Control's leader, which is also a store, stops getting the other nodes' calls. Reads that reach past the present must go on.

Default settings, and one fault at a time. It is tried on up to ROUNDS leaders. TRIGGER=0 leaves the cut out.
"""
from rig import *

HOW = os.environ.get("HOW", "deaf")


def case() -> tuple[bool, str]:
    c = Cluster(routers=2)
    failed, times, done = [], [], threading.Event()

    def reader(via: Node) -> None:
        while not done.wait(0.1):
            began = time.time()
            points, code, answer = c.read(now() - S, now() + 60 * S, via, "a")
            times.append(time.time() - began)
            if points is None:
                failed.append(f"{code} after {times[-1]:.1f} s: {answer.get('message')}")
    c.load(3)
    for via in c.routers * 4:
        threading.Thread(target=reader, args=(via,), daemon=True).start()
    for _ in range(int(os.environ.get("ROUNDS", 6))):
        leader = c.by(next(n["name"] for n in c.status()["nodes"] if n["control_leader"]))
        if TRIGGER and HOW == "pause":
            leader.pause()
        elif TRIGGER:
            cut([n for n in c.nodes if n != leader], [leader], both_ways=HOW == "isolate")
        c.load(5)
        heal()
        leader.resume()
        c.load(3)
        assert c.settle(60)
        say(leader.name, len(failed), f"{max(times):.1f}")
        times.clear()
    done.set()
    return not failed, f"{len(failed)} reads failed {failed[:1]}"


run(case)
