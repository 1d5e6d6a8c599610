#!/usr/bin/env python3
"""`recover` gives up nodes that work on beyond a cut, where they cannot reach the cold store. Both sides then answer short and `complete`.

They also acknowledge clashing values. With TRIGGER=0 those nodes are really down.
"""
from _proof import *


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, flags="--late-window 9s")
    (s1, s2, s3), (r1, r2) = c.stores, c.routers
    c.load(2)
    time.sleep(1)
    cut([s1, r1], [s2, s3, r2])
    cut([s2, s3, r2], [c.cold])
    if not TRIGGER:
        power_cut([s2, s3, r2])
    time.sleep(6)
    if not soon(lambda: c.cli("recover --without s2,s3")[0] == 0, 60):
        return True, "recover was refused"
    time.sleep(30)
    for _ in range(3):
        c.write(r1)
        c.write(r2)
    end = now()
    lacks = [missing(c, end, r) or 0 for r in c.routers]
    codes = [send(c, end, 111, r2), send(c, end, 222, r1)]
    seen = f"complete answers lack {lacks} points at r1 and r2; two values get {codes}; r2's problems are {problems(c, r2)}"
    heal()
    time.sleep(20)
    answer = c.read(end, end + 1)[2]
    seen += f"; after the cut the values are {sorted({r['voltage'] for r in answer.get('rows', [])})}, a loss is declared: {bool(answer.get('lost'))}"
    return not any(lacks) and codes != [204, 204], seen


run(case)
