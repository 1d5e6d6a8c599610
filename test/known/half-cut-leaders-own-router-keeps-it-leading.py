#!/usr/bin/env python3
"""A store that is also a router loses every link but the one to its group's spare, and the other routers refuse writes for over 10 s.

Promise: "With default settings, one failed node or a rolling restart refuses no write, if the other routers have room."
Cause: its own router still gets clients' writes, and any call to the node keeps its leaders from giving way (consensus/contender.go, host.calls).
TRIGGER=0 cuts that last link too.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=6, routers=2, apart=True, start=False)
    c.stores[0].roles = "store,router"
    for n in [c.cold] + c.nodes:
        n.start()
    c.form()
    began = now()
    c.load(25)
    first = c.partitions()[0]
    leader = c.by(first["leader"])
    spare = c.by(first["replicas"][first["replicas"].index(leader.name) - 1])
    assert leader == c.stores[0]

    def local() -> None:
        while True:
            c.send(f"r,meter=a00 voltage=1 {now()}\n", leader)
            time.sleep(0.2)

    threading.Thread(target=local, daemon=True).start()
    cut([leader], [n for n in c.nodes if n != leader and (n != spare or not TRIGGER)])
    cut_at, refused, last = time.time(), [], {}
    while time.time() < cut_at + 90:
        count, _, answer = c.write()
        if count < len(c.meters):
            refused.append(time.time() - cut_at)
            last = answer
        elif time.time() > cut_at + 15:
            break
        time.sleep(0.2)
    count, code, answer = c.read(began)
    seen = f"{len(refused)} writes were refused" + (f", from {refused[0]:.0f} to {refused[-1]:.0f} s after the cut ({last.get('message', '')[:200]})" if refused else "")
    return not refused and count is not None, f"{seen}; a read then gave {code} {answer.get('message', count)}"


run(case)
