#!/usr/bin/env python3
"""A write is stored and read, and its answer is lost. If a delete erases the point before the router retries, the line is refused as a conflict.

Promise: A refused line is not stored by that request, unless the reason is `unavailable`.
Expected: the line is accepted, or is `unavailable`. Got: `conflict`. The point is erased either way.
It is a race: in about half of the runs the line is accepted.
"""
from concurrent.futures import ThreadPoolExecutor

import rig


def case() -> tuple[bool, str]:
    c = rig.Cluster(routers=2, apart=True)
    writer, other = c.routers
    at = rig.now()
    assert c.write(meters=["a00"], at=at - 1)[1] == 204
    leader = c.by(next(p for p in c.partitions() if p["start"] == "")["leader"])
    with ThreadPoolExecutor() as pool:
        if rig.TRIGGER:
            rig.drop_answers(leader, writer)
        writing = pool.submit(c.write, writer, ["a00"], at)
        assert rig.soon(lambda: c.read(at, at + 1, other, "a00")[0] == 1, 1), "the point was not stored"
        code, out = c.cli("delete --meter a00 --yes", other)
        assert code == 0, out
        leader.kill()
        reasons = [refusal["reason"] for refusal in writing.result()[2].get("refused", [])]
    return "conflict" not in reasons, f"a read showed the point, and its only write was refused as {reasons}"


rig.run(case)
