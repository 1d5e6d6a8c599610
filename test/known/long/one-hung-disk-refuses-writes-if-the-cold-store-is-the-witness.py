#!/usr/bin/env python3
"""With default settings, one failed or slow node refuses no write.

Three nodes have all roles, so the cold store is their witness. It takes 0.36 s for a request, where the documents allow 0.4 s.
The disk of one node hangs for 8 s, and a sender writes to another. Each node has its turn. The disks are in memory, so no other load slows them.
TRIGGER=0 pauses the whole node instead.
"""
import threading
from rig import *


def mount_disk(n: Node) -> None:
    with open(n.dir + ".img", "w") as f:
        f.truncate(400 << 20)
    os.makedirs(n.dir)
    subprocess.run(["mkfs.xfs", "-q", n.dir + ".img"], check=True)
    subprocess.run(["mount", "-o", "loop", n.dir + ".img", n.dir], check=True)


def write_for(c: Cluster, via: Node, seconds: float) -> list[tuple[int, int, dict]]:
    answers, threads, end = [], [], time.time() + seconds
    while time.time() < end:
        threads.append(threading.Thread(target=lambda: answers.append(c.write(via))))
        threads[-1].start()
        time.sleep(0.1)
    for t in threads:
        t.join()
    return answers


def case() -> tuple[bool, str]:
    subprocess.run(["mount", "-t", "tmpfs", "disks", DIR], check=True)
    c = Cluster(start=False)
    c.nodes, c.routers, c.r = c.stores, c.stores, c.stores[0]
    c.cold.start("--delay", os.environ.get("DELAY", "360ms"))
    for n in c.nodes:
        n.roles += ",router"
        mount_disk(n)
        n.start()
    c.form()
    refused = []
    for failed, via in zip(c.nodes, c.nodes[1:] + c.nodes[:1]):
        c.load(5)
        assert c.settle(60) and all(a[1] == 204 for a in write_for(c, via, 2))
        subprocess.run(["fsfreeze", "-f", failed.dir], check=True) if TRIGGER else failed.pause()
        try:
            answers = write_for(c, via, 8)
        finally:
            subprocess.run(["fsfreeze", "-u", failed.dir], check=True) if TRIGGER else failed.resume()
        bad = [a for a in answers if a[1] != 204]
        say(f"{failed.name}: {len(bad)} of {len(answers)} requests refused", bad[0][2].get("message", "")[:200] if bad else "")
        refused.append(len(bad))
    return not any(refused), f"requests refused while each of the three nodes failed: {refused}"


run(case)
