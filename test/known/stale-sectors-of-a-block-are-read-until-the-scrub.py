#!/usr/bin/env python3
"""Sectors that hold the bytes of an earlier block of the same size make the leader's complete answers wrong, until the scrub or a merge finds it.

300 meters report once in each block's time, so each block has a few sectors. On the leader, one gets the bytes of another, as a lost or
misdirected write can leave them. The short late window only saves time. TRIGGER=0 writes the file's own bytes back.

Cause: a page's checksum covers its offset, but not its file (internal/storage/block/pages.go).
"""
import glob
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--partitions 1 --autopilot=false --late-window 6s --hot-retention 100s --cold-bucket 2s")
    first, part = (now() // (2 * S) + 1) * 2 * S, c.partitions()[0]
    sent = [(first + 2 * S * i, 201 + i) for i in range(3)]
    for at, value in sent:
        time.sleep(2)
        assert c.send(f"r,meter=a voltage={value} {at}\n" + "".join(f"r,meter=b{m} voltage={value + m**3 % 9973} {at}\n" for m in range(299)))[0] == 204
    blocks = lambda: sorted(glob.glob(f"{c.by(part['leader']).dir}/groups/{part['group']}/block-*"))
    assert soon(lambda: len(blocks()) == 3, 70), blocks()
    time.sleep(8)
    with open(blocks()[1 if TRIGGER else 2], "rb") as other, open(blocks()[2], "r+b") as own:
        stale = other.read()
        assert len(stale) == len(own.read()) > 512
        own.seek(0)
        own.write(stale)
    answer = c.get("/v1/readings", meter="a", from_=first, to=now())[1]
    rows = [(r["time"], r["voltage"]) for r in answer.get("rows", [])]
    return rows == sent or not answer.get("complete"), f"{sent} was sent, and the answer has {rows}"


run(case)
