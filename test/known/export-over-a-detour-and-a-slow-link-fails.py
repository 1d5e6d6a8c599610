#!/usr/bin/env python3
"""A router that reads from a store through another router fails an export, if that store's link carries 400 kbit/s.

With no cut the same export is whole. Cause: a page's time stands still only while frames arrive from the peer that was called
(rpc/endpoint.go, await). The other router sends none until it has the whole page, so the attempt ends after 2.7 s and is made again.
TRIGGER=0 cuts no link. Needs tc.
"""
from rig import *
import random


def case() -> tuple[bool, str]:
    meters = [f"m{i:04}" for i in range(2000)]
    c = Cluster(stores=12, routers=3, meters=meters, flags="--autopilot=false")
    began, writer = now(), c.routers[1]
    for _ in range(100):
        at = now()
        lines = "".join(f"r,meter={m} voltage={random.random()},load={random.random()} {at + t}\n" for t in range(10) for m in meters)
        assert soon(lambda: c.send(lines, writer)[0] == 204, 3)
    to, last = now(), max(c.partitions(), key=lambda p: p["group"])  # the first router probes only the first eight groups
    store, prefix = c.by(last["leader"]), last["start"][:3]
    if TRIGGER:
        cut([c.r], [store])
    assert soon(lambda: c.read(began, to, prefix=prefix)[0] == 100_000, 20)
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""table ip slow {{ chain out {{ type filter hook output priority 0;
        meta skgid {store.gid} tcp sport 7086 meta length > 1000 meta priority set "1:2"; }}; }}""")
    for command in ["ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb", "tc class add dev lo parent 1: classid 1:2 htb rate 400kbit"]:
        subprocess.run(command.split(), check=True, capture_output=True)
    seen = []
    for _ in range(3):
        rows, code, answer = c.read(began, to, prefix=prefix)
        seen.append(f"{code} with {len(answer.get('rows', []))} rows: {answer.get('message')}")
        if rows == 100_000:
            return True, "; ".join(seen)
        time.sleep(5)
    return False, "; ".join(seen)


run(case)
