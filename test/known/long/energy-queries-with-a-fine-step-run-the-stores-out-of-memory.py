#!/usr/bin/env python3
"""The promise: a query that is too large is a 400, a store that is full says 503, and no read ends a store.

Default settings. One meter has a reading every 15 s for an hour. 48 clients at once ask /v1/energy for that meter and hour,
with step=1ms, a slip for 1m.

Expected: each gets an answer, a 400 or a 503. The stores stay within their budget for sums, which is 256 MiB for all pages.
Got: the leader takes about 135 MB for each query. This script kills a store at 2,000 MB. The router then asks the next replica,
which goes the same way, so the group loses its majority and writes are refused.

Cause: a page of energy fills a grid of up to maxGridBytes, 128 MiB, within one meter (internal/role/query/energy_page.go,
energy.go). It asks the store's budget only after the meter has ended (energy_page.go), and goes on if that says no. The
router guesses the size from the points and not the steps (size.go), so these are small queries, of which a store runs 256 at once.

TRIGGER=0: the same requests go to /v1/aggregate.
"""
from _guards import *
from collections import Counter

CAP = 2000


def case() -> tuple[bool, str]:
    c = Cluster()
    assert c.cli("settings --field-kind load=power")[0] == 0
    t = now() // S * S
    assert soon(lambda: c.send("".join(f"r,meter=a01 load={1 + k % 7} {t - k * 15 * S}\n" for k in range(240)))[0] == 204, 20)
    rest = f"meter=a01&field=load&from={spell(t - 3600 * S)}&to={spell(t)}"
    assert soon(lambda: drain(c.r, f"/v1/energy?{rest}&step=1m")[0] == 200, 10)
    watch = Watch(c.nodes, CAP)
    answers = at_once(48, lambda _: drain(c.r, f"/v1/{'energy' if TRIGGER else 'aggregate'}?{rest}&step=1ms&timeout=2m", 150)[0])
    written = c.write()[1]
    return not watch.killed, f"answers {dict(Counter(answers))}; peak MB {watch.peak}; killed at {CAP} MB: {watch.killed}; a write then got {written}"


run(case)
