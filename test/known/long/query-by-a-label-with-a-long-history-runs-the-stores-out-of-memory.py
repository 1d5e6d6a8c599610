#!/usr/bin/env python3
"""The promise: a label may have 10,000 rows a meter, a query has 240 MiB, and no read ends a store.

Default settings. 8,000 meters have a label `tariff` that changes twice a day for three years: 2,190 rows each, a fifth of the limit.
The import takes about 10 s and 120 MB. Each meter has one point. 12 clients at once then ask for the monthly sums of those years
by tariff, with label=tariff:day and label=tariff:night.

Expected: each gets an answer, a 400 or a 503, and the stores keep to their budgets.
Got: one such query takes a store over 1 GB. This script kills a store at 2,000 MB. The router then asks the next replica, which goes
the same way, so the group loses its majority and writes are refused.

Cause: listChosen appends two times for every stay of up to 8,192 chosen meters, and drops the repeats only at the end
(internal/role/query/chosen.go). That is 35 million numbers for 2,190 distinct ones. No budget counts them, and the sort
neither yields nor stops when the client leaves.

TRIGGER=0: the same query with prefix= in the place of the two label=, which gives the same rows.
"""
from _guards import *
from collections import Counter

CAP = 2000


def case() -> tuple[bool, str]:
    c = Cluster()
    meters = [f"a{i:05}" for i in range(8000)]
    assert soon(lambda: call(c.r.url + "/v1/labels", "meter,tariff\nz,day\n", headers={"Content-Type": "text/csv"})[0] == 200, 30)
    hour = now() // (3600 * S) * 3600
    history = "".join(f"@,{hour - k * 12 * 3600},{'day' if k % 2 else 'night'}\n" for k in range(2190)).encode()
    conn = http.client.HTTPConnection(c.r.ip, 8086, timeout=150)
    conn.request("POST", "/v1/labels?precision=s", (history.replace(b"@", m.encode()) if m else b"meter,from,tariff\n" for m in [""] + meters), {"Content-Type": "text/csv"})
    assert conn.getresponse().status == 200, "the labels were not imported"
    assert soon(lambda: c.write(meters=meters)[1] == 204, 20)
    chosen = "label=tariff:day&label=tariff:night" if TRIGGER else "prefix="
    path = f"/v1/aggregate?{chosen}&by=tariff&step=month&timeout=100s&from={spell((hour - 1095 * 86400) * S)}&to={spell(now() + S)}"
    watch = Watch(c.nodes, CAP)
    answers = at_once(12, lambda _: drain(c.r, path)[0])
    written = c.write()[1]
    return not watch.killed, f"answers {dict(Counter(answers))}; peak MB {watch.peak}; killed at {CAP} MB: {watch.killed}; a write then got {written}"


run(case)
