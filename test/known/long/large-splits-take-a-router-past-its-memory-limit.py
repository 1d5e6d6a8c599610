#!/usr/bin/env python3
"""A request splits at up to 16,384 ids until the timeline takes 256 MiB. A process keeps to its memory, and a write has its outcome in 4 s.

Every node has 1 GiB, and ids have 128 bytes. Ten requests each split one partition at 16,384 ids, beside a sender of 500 points a second.
A split may be refused. With TRIGGER=0 each splits at 16 ids.
"""
import random, threading
from _limits import *

LIMIT_MIB, ID_BYTES, REQUESTS = (int(os.environ.get(k, v)) for k, v in [("LIMIT_MIB", 1024), ("ID_BYTES", 128), ("REQUESTS", 10)])


def an_id() -> str:
    return random.randbytes(ID_BYTES // 2).hex()


def case() -> tuple[bool, str]:
    c = capped(dict.fromkeys(["store", "router"], f"{LIMIT_MIB}MiB"), "--partitions 64", meters=[f"{i:02x}" for i in range(256)])
    c.meters, waits, done = [an_id() for _ in range(250)], [], []

    def send() -> None:
        while not done:
            began, code = time.time(), c.write()[1]
            waits.append((time.time() - began, code))
            time.sleep(0.5)

    sender = threading.Thread(target=send)
    sender.start()
    for p in c.partitions()[1 : REQUESTS + 1]:
        at = sorted({p["start"] + an_id()[2:] for _ in range(16384 if TRIGGER else 16)})
        call(c.r.url + "/v1/schemes", {"request_id": f"x{p['id']}", "changes": [{"split": p["id"], "at": at}]}, timeout=60)
    time.sleep(15)
    done.append(True)
    sender.join()
    peaks, bucket = {n.name: peak(n) for n in c.nodes}, subprocess.check_output(["du", "-sm", c.cold.dir], text=True).split()[0]
    longest, refused = max(waits)[0], sum(code != 204 for _, code in waits)
    seen = f"peak MiB of {LIMIT_MIB}: {peaks}; the longest write took {longest:.1f} s, and {refused} of {len(waits)} failed; the bucket has {bucket} MiB"
    return max(peaks.values()) <= LIMIT_MIB and longest < 4.5, seen


run(case)
