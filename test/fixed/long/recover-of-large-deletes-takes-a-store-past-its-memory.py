#!/usr/bin/env python3
"""Millions of meters can be erased, `recover --take` carries out the deletes that control lacks, and a process keeps
to its memory limit.

While s1 is down, 64 deletes of 1.4 MiB each are acknowledged and shelved. Then all other disks are lost. s1 has GOMEMLIMIT=1GiB, and is killed at
1.5 GiB, as a container's limit would. `recover` must take the deletes, and live points must be stored. With TRIGGER=0 there are two deletes.
"""
import os, sys, threading
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from _edits import *


def case() -> tuple[bool, str]:
    c, end, deletes = Cluster(flags="--late-window 4s --partitions 3"), now() // DAY * DAY - 30 * DAY, int(os.environ.get("DELETES", 64)) if TRIGGER else 2
    (s1, *others), peak = c.stores, [0]
    must(c, "import -", "".join(f"r,meter={m} load=1 {end - DAY}\n" for m in METERS))
    time.sleep(3)
    s1.kill()
    for n in range(deletes):
        body = {"request_id": f"purge-{n}", "kind": "delete", "from": iso(end - DAY), "to": iso(end), "meters": [f"a{os.urandom(18).hex()}" for _ in range(36_000)]}
        said: list = []
        assert soon(lambda: said.append(call(c.r.url + "/v1/edits", body, timeout=60)) or said[-1][0] == 200, 90), said[-1]
    say(deletes, "deletes are acknowledged")
    for n in others + [c.r]:
        n.wipe()
    s1.start(env={"GOMEMLIMIT": "1GiB"}), c.r.start(env={"GOMEMLIMIT": "1GiB"})

    def watch() -> None:
        while peak[0] <= 1536 and s1.proc.poll() is None:
            peak[0] = max([peak[0]] + [int(line.split()[1]) >> 10 for line in open(f"/proc/{s1.proc.pid}/status") if "VmRSS" in line])
            time.sleep(0.05)
        s1.proc.kill()

    threading.Thread(target=watch, daemon=True).start()
    time.sleep(5)
    names = [o["name"] for o in json.loads(must(c, "recover --dry-run --json", seconds=60))["orders"]]
    assert len(names) == deletes, len(names)
    code, out = c.cli(f"recover --without s2,s3 --take {','.join(names)}", timeout=150)
    soon(lambda: peak[0] > 1536 or c.write()[1] == 204, 60)
    time.sleep(10)
    stored = peak[0] <= 1536 and c.write()[1] == 204
    return code == 0 and stored, f"s1 has taken {peak[0]} MiB{', and was killed' * (peak[0] > 1536)}; `recover` exits {code}; live points are stored: {stored}"


run(case)
