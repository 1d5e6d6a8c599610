#!/usr/bin/env python3
"""An answer whose pages keep arriving must finish, in either tier.

600,000 raw points are cold, on 6 stores whose link to the router carries 512 kbit/s. Nothing is down.
Expected: whole. Got: a store that gets no share of the link for a while counts as silent.
TRIGGER=0: the link carries 4 Mbit/s. STORES and RATE override. Needs tc.
"""
from rig import *
import random


def case() -> tuple[bool, str]:
    meters = [f"m{i:04}" for i in range(2000)]
    c = Cluster(stores=int(os.environ.get("STORES", 6)), meters=meters, flags="--autopilot=false --keep-raw " + SHORT)
    for _ in range(60):
        at = now()
        lines = "".join(f"r,meter={m} voltage={random.random()},load={random.random()} {at + t}\n" for t in range(5) for m in meters)
        assert soon(lambda: c.send(lines)[0] == 204, 3)
    time.sleep(28)
    assert c.read()[0] == 600_000
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""table ip slow {{ chain out {{ type filter hook output priority 0;
        meta skgid {{ {",".join(str(n.gid) for n in c.stores)} }} tcp sport 7086 meta length > 1000 meta priority set "1:2"; }}; }}""")
    for command in ["ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb", f"tc class add dev lo parent 1: classid 1:2 htb rate {os.environ.get('RATE', '512kbit' if TRIGGER else '4mbit')}"]:
        subprocess.run(command.split(), check=True, capture_output=True)
    seen = [f"{len({p['group'] for p in c.partitions()})} groups"]
    for _ in range(3):
        began = time.time()
        rows, code, answer = c.read()
        seen.append(f"{code} with {len(answer.get('rows', []))} rows in {time.time() - began:.0f} s: {answer.get('error') or answer.get('message')}")
        if rows == 600_000:
            return True, "; ".join(seen)
        time.sleep(8)
    return False, "; ".join(seen)


run(case)
