#!/usr/bin/env python3
"""One store loses its link to one of two routers, and writes are refused for some seconds, though two replicas of each group are sound.

Promise: with default settings, one failed node refuses no write.
Steps: default settings, five stores, two routers, steady writes of new points. Cut one store off from the first router for 6 s.
Expected: every write gets a 204. Got: 503s from 3.5 s after the cut until control has moved the store's leaderships.
TRIGGER=0 cuts the same store off from every node, which refuses nothing.
"""
import threading
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(5, 2)
    c.load(12)
    answers: list[tuple[float, int]] = []

    def write(via: Node) -> None:
        code = c.write(via)[1]
        answers.append((time.time() - began, code))

    began, threads, store = time.time(), [], c.stores[1]
    cut([store], c.routers[:1] if TRIGGER else [n for n in c.nodes if n is not store])
    for i in range(100):
        if i == 60:
            heal()
        threads.append(threading.Thread(target=write, args=(c.routers[i % 2],)))
        threads[-1].start()
        time.sleep(0.1)
    for t in threads:
        t.join()
    refused = [at for at, code in answers if code != 204]
    return not refused, f"{len(refused)} of {len(answers)} writes refused" + (f", from {min(refused):.1f} to {max(refused):.1f} s after the cut" if refused else "")


run(case)
