#!/usr/bin/env python3
"""A backlog of late points takes the last byte of all three disks. Control, reads and writes then stop for good.

Promise: "Disks that fill together drain when data can go cold again"; with `disk_full`, "all is served".

1. Three stores have ext4 disks of DISK_MB, with ROOM_MB free beyond their reserve. All settings but the fields are the defaults.
2. Four collectors send yesterday's readings, until the stores refuse them for lack of room. The collectors then stop.
3. After 60 s an acknowledged meter must be readable, and the manual's cure, a shorter hot retention, must be taken.
4. If not, all stores are restarted, and the same is tried again.

The stores stop at their reserve, but their postings are then only in the log and in memory. The checkpoints of six groups write those
side by side, and keep each file after ENOSPC. None ends, so the log is never freed, and the log itself has no room either.

Cause: internal/role/store/write.go admits late points by the free space alone, and internal/storage/hot/annex/set.go lets each
group owe the disk up to 96 MiB. The reserve is 64 MiB to 2 GiB for the whole store. set.go then writes with no regard for the log.

The collectors must send about 3 MB of stored points a second. On a slower machine the script passes.
TRIGGER=0 has disks of 42 GB, whose reserve is 2 GiB, with the same room beyond it.
"""
import itertools, random, threading
from rig import *
from _disks import Disk

DISK_MB = int(os.environ.get("DISK_MB", 1200)) if TRIGGER else 42000
RESERVE_MB, ROOM_MB = min(max(DISK_MB // 20, 64), 2048), int(os.environ.get("ROOM_MB", 130))
FLEET, FIELDS = [f"m{i:06}" for i in range(40000)], [f"f{i}" for i in range(8)]


def free_mb(node: Node) -> int:
    stat = os.statvfs(node.dir)
    return stat.f_bavail * stat.f_frsize >> 20


def case() -> tuple[bool, str]:
    c = Cluster(meters=FLEET[::100], start=False)
    for n in c.stores:
        Disk(n, DISK_MB, "ext4").fill(RESERVE_MB + ROOM_MB << 20)
    for n in [c.cold] + c.nodes:
        n.start()
    c.form("--fields " + ",".join(FIELDS))
    # Values of many digits only make the disks fill sooner.
    values = [",".join(f"{f}={random.random()!r}" for f in FIELDS) for _ in range(3 * len(FLEET))]
    first = now() // S * S - 86400 * S
    rounds, acked, stop = itertools.count(), [], threading.Event()

    def collector() -> None:
        while not stop.is_set():
            at = first + next(rounds) * 15 * S
            body = "".join([f"r,meter={m} {v} {at}\n" for m, v in zip(FLEET, values[random.randrange(2 * len(FLEET)) :])])
            while not stop.is_set() and c.send(body)[0] != 204:
                time.sleep(0.5)
            if not stop.is_set():
                acked.append(time.time())

    def is_full() -> bool:
        return any(p["kind"] == "disk_full" for p in c.status().get("problems", []))

    collectors = [threading.Thread(target=collector, daemon=True) for _ in range(4)]
    for t in collectors:
        t.start()
    filled = soon(is_full, 150)
    stop.set()
    for t in collectors:
        t.join()
    say(len(acked) * len(FLEET), "points acknowledged; MB free:", [free_mb(n) for n in c.stores])
    assert filled, "the disks did not fill"
    seen: dict[str, object] = {}

    def works() -> bool:
        code, answer = c.get("/v1/aggregate", meter=FLEET[0], from_=first, to=now())
        seen["read"] = code, answer.get("message") or answer.get("rows", [{}])[0].get("count")
        if not answer.get("complete") or answer["rows"][0]["count"] < len(acked):
            return False
        code, out = c.cli("settings --hot-retention 2d --yes")
        seen["cure"] = code, out.splitlines()[-1][:100]
        return seen["cure"][0] == 0

    for _ in range(6):  # in which the checkpoints come
        time.sleep(10)
        say("MB free:", [free_mb(n) for n in c.stores])
    held = soon(works, 20)
    if not held:
        say("MB free:", [free_mb(n) for n in c.stores], seen, c.cli("settings --hot-retention 2d --yes")[1].splitlines()[-1])
        for n in c.stores:
            n.kill()
        for n in c.stores:
            n.start()
        held = soon(works, 20)
    status = c.status()
    kinds = sorted({p["kind"] for p in status.get("problems", [])})
    return held, f"MB free {[free_mb(n) for n in c.stores]}, health {status.get('health')} {kinds}, {seen}"


run(case)
