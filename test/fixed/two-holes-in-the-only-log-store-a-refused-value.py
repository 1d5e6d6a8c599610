#!/usr/bin/env python3
"""The only log loses an acknowledged write, and the record that a later value for its points was refused.

What is left of the log is the same as if that value had been acknowledged, so it is served. The read must name its time under `lost`,
and say that it may hold refused values. TRIGGER=0 leaves the record whole, and no such value may be served.
"""
import glob
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(stores=1, apart=True, flags="--replicas 1 --partitions 1 --autopilot=false")
    store, at = c.stores[0], now()
    c.load(1)
    log = max(glob.glob(store.dir + "/wal/*"), key=os.path.getmtime)

    def end() -> int:
        with open(log, "rb") as f:
            return len(f.read().rstrip(b"\0"))

    def send(value: int) -> int:
        return c.send("".join(f"r,meter={m} voltage={value} {at}\n" for m in METERS))[0]

    before = end()
    assert send(111) == 204
    holes = list(range(before + 16, end() - 16, 64))  # all that was logged meanwhile, since another record may follow the write
    c.load(1)
    assert send(222) == 422
    holes += [end() - 100] * TRIGGER
    c.load(1)
    store.kill()
    with open(log, "r+b") as f:
        for offset in holes:
            f.seek(offset)
            f.write(b"damaged!")
    store.start()
    assert soon(lambda: c.read()[2].get("rows"), 40)
    time.sleep(5)
    answer = c.read()[2]
    refused = sum(row.get("voltage") == 222 for row in answer["rows"])
    spans = [span for span in answer.get("lost", []) if span["from"] <= at < span["until"]]
    said = any(span.get("may_hold_refused") for span in spans) and "refused" in c.cli("recover --dry-run")[1]
    return bool(spans) and (said if TRIGGER else not refused), f"a read has {refused} refused values, within {spans}; it has {len(answer['rows'])} rows"


run(case)
