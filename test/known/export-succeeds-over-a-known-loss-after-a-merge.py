#!/usr/bin/env python3
"""A range has a known loss, and a read of it says so. An export of it exits 0 with _SUCCESS and no warning.

Promise: a known loss fails an export; a read of a known loss says so.
Steps, with --replicas 1 so that one lost disk loses one group: 100 points of the meter a00 are acknowledged. Its partition is moved
to another store, and merged with the next. The first store loses its disk, and `recover` declares the loss. 1.6 million points
arrive for meters of the second partition (TRIGGER=0: 16,000, which fit one file). The prefix a is exported.
Expected: exit 1.
Got: exit 0, "The export is whole". The 100 points are in no file.
Cause: as in export-resumed-after-a-known-loss-lacks-the-points-that-came-back.py. The first file fills up, and stops reading before
the answer tells of the loss (internal/server/bulkexport/chain.go). The second begins beyond the lost meters, so nothing fails.
"""
import random
from _lake import *

ROWS, EACH = 1_600_000 if TRIGGER else 16_000, 4000


def case() -> tuple[bool, str]:
    while DAY - now() % DAY < 60 * S:  # The rows must lie in one day.
        time.sleep(1)
    c = Cluster(apart=True, flags="--autopilot=false --replicas 1")
    first, second = sorted(c.partitions(), key=lambda p: p["start"])[:2]
    lost, kept, from_ = first["replicas"][0], second["replicas"][0], now()
    assert lost != kept and second["start"].startswith("a")
    assert c.send("".join(f"r,meter=a00 voltage=230 {from_ + i}\n" for i in range(100)))[0] == 204
    newest = lambda: next(p for p in c.partitions() if p["start"] == "" and not p["until"])
    assert c.cli(f"move {first['id']} --to {kept}")[0] == 0
    time.sleep(5)
    assert c.cli(f"merge {newest()['id']} {second['id']}")[0] == 0 and newest()["replicas"] != [lost], newest()
    time.sleep(8)
    c.by(lost).kill()
    assert soon(lambda: c.cli(f"recover --without {lost}")[0] == 0, 60)
    at, r = now() - S, random.random
    with open(DIR + "/more.lp", "w") as f:
        f.writelines(f"r,meter={second['start']}/{i // EACH:04} voltage={r()},load={r()},temperature={r()} {at + i % EACH * 1000}\n" for i in range(ROWS))
    code, out = c.cli(f"write {DIR}/more.lp")
    assert code == 0, out
    os.remove(DIR + "/more.lp")
    stamp = lambda t: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(t // S))
    flags = f"--prefix a --from {stamp(from_)} --to {stamp(at + 2 * S)}"
    assert soon(lambda: "known to be lost" in c.cli("query aggregate " + flags)[1], 30), "a read shows no loss"
    say(c.cli("query aggregate " + flags)[1].splitlines()[-1])
    code, out = c.cli(f"export http://{c.cold.ip}:7086/lake/x {flags}")
    return code != 0, f"a read says that points are lost; the export exits {code}: {out}"


run(case)
