#!/usr/bin/env python3
"""A store keeps to its limit on memory, and a flooding sender costs a modest one no write.

The cluster has 64 fields, and its stores 1 GiB. One sender with three connections delivers 2 million readings of the last 10 minutes
for one range, and then again in another order. Each has 3 fields, chosen at random. With TRIGGER=0 they are always the same 3.
A modest sender writes 100 live points five times a second.
"""
import random
import concurrent.futures
from _limits import *

LIMIT_MIB, NAMES = 1024, ["voltage", *(f"f{i}" for i in range(63))]


def case() -> tuple[bool, str]:
    c = capped({"store": f"{LIMIT_MIB}MiB"}, "--fields " + ",".join(NAMES))
    c.load(0.5)
    most, pick, start = watch_anonymous(c.stores), random.randrange, now()
    rows = [",".join(f"{f}={pick(9999) / 10}" for f in random.sample(NAMES if TRIGGER else NAMES[:3], 3)) for _ in range(5000)]
    lines = [f"r,meter=a05x{pick(300_000)} {random.choice(rows)} {start - pick(600 * S)}\n" for _ in range(2_000_000)]
    answers, done = [], []

    def modest() -> None:
        while not done:
            answers.append(c.write()[1:])
            time.sleep(0.2)

    threading.Thread(target=modest, daemon=True).start()
    for _ in range(2):
        bodies, end = ["".join(lines[i : i + 10_000]) for i in range(0, len(lines), 10_000)], time.time() + 30
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda body: time.time() < end and c.send(body), bodies))
        random.shuffle(lines)
    done.append(True)
    refused = [answer.get("message", "")[:120] for code, answer in answers if code != 204]
    seen = f"{len(refused)} of the modest sender's {len(answers)} writes were refused {refused[:1]}; of {LIMIT_MIB} MiB, the stores had at most {most}"
    return not refused and max(most.values()) <= LIMIT_MIB, seen


run(case)
