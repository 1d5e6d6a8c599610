#!/usr/bin/env python3
"""After the meters' newest readings were corrected, a rolling restart gives 503s to requests with new points that are 5 minutes old,
far inside the late window. Default settings. TRIGGER=0 leaves out the correction. A race."""
from rig import *
import threading


def case() -> tuple[bool, str]:
    c = Cluster(stores=4)
    at, refused, sent, over = now(), [], [], threading.Event()
    c.write(at=at)
    if TRIGGER:
        code, out = c.cli("import --replace --yes --precision ns -", stdin="".join(f"r,meter={m} voltage=2 {at}\n" for m in METERS))
        assert code == 0, out

    def collector(i: int) -> None:
        while not over.wait(0.05):
            code, a = c.send("".join(f"r,meter={m} voltage=1 {now() - age * S}\n" for m in METERS[i::4] for age in (0, 300)))
            (sent if code == 204 else refused).append((code, a.get("message")))

    for i in range(4):
        threading.Thread(target=collector, args=[i], daemon=True).start()
    restarts = 0
    while restarts < 12 and not refused:
        time.sleep(3)
        n, restarts = c.stores[restarts % 4], restarts + 1
        n.kill(signal.SIGTERM)
        n.start()
        time.sleep(2)
        assert c.settle(60)
    over.set()
    return not refused, f"{restarts} restarts: {len(refused)} requests refused, {len(sent)} stored {refused[:1]}"


run(case)
