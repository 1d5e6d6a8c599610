#!/usr/bin/env python3
"""After `recover` beyond a cut, both sides go on serving, though both reach the bucket. Each answers short and says complete.

The late window is short only so that a fix which goes by the bucket has time to act.
 1. s1 and r1 are cut off from s2, s3 and r2. All still reach the cold store. (TRIGGER=0: s2, s3 and r2 have really stopped.)
 2. `recover --without s2,s3` succeeds at r1. 30 s later, collectors write through both routers.
 3. 100 points get 111 through r2, and then 222 through r1. The cut heals.
Expected: one side refuses, or its answers say that they may be short. Got: each side's complete answers lack the other's points,
both values are acknowledged, and the second stands.
Cause: nothing but a node of the new incarnation tells the old side (internal/role/control/watch.go).
"""
from _proof import *


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, flags="--late-window 9s")
    (s1, s2, s3), (r1, r2) = c.stores, c.routers
    c.load(2)
    time.sleep(1)
    cut([s1, r1], [s2, s3, r2])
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
