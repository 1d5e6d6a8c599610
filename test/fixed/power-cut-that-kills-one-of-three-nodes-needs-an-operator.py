#!/usr/bin/env python3
"""A cluster of three nodes loses power, and one does not return. The two sound ones must go on by themselves.

A replica that starts needs both peers or a witness, which here is the cold store.
With TRIGGER=0 all three return.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(start=False)
    c.nodes, c.r = c.stores, c.stores[0]
    s1, s2, s3 = c.stores
    c.cold.start()
    for n in c.nodes:
        n.roles = "control,store,router"
        n.start()
    c.form()
    c.load(2)
    until, want = now(), len(c.acked)
    for n in c.nodes:
        n.pause()
    for n in c.nodes:
        n.kill()
    for n in [s1, s2] if TRIGGER else [s1, s2, s3]:
        n.start()
    if soon(lambda: c.write()[1] == 204 and c.read(to=until)[0] == want, 60):
        return True, f"writes go on, and all {want} points are read"
    assert s1.proc.poll() is None and s2.proc.poll() is None and call(f"http://{c.cold.ip}:7086/ready")[0] == 200
    say(c.cli("status")[1])
    return False, f"after 60 s a write gets {c.write()[1]}, and a read of the {want} earlier points {c.read(to=until)[1]}; problems: {sorted({p['kind'] for p in c.status().get('problems', [])})}"


run(case)
