#!/usr/bin/env python3
"""An import of one day of one field takes a store past 4 GiB, if their day is due to be cold but is still hot.

Promise: an absent cold store ends no process.

Steps. The cluster has 64 fields, and each store has 4 GiB (GOMEMLIMIT). One that passes that is killed, as its container would do.
1. The cold store is away.
2. The trigger: some days are overdue, as after an outage of a few days. To get there at once, the hot retention goes from
   14 days to the default of 7. With TRIGGER=0 it stays, and the same rows are plain hot ones.
3. `wattshed import`, with its default flags, loads one of those days of the last field: 2,000 meters, 11.5 million rows.

With no trigger the store peaks at about 650 MiB.

Cause: the command and the router keep calls of hot points small, but judge "hot" by the retention
(internal/command/bulkimport/send.go, internal/role/importer/stage.go). The leader judges it by what has gone cold.
So it gets calls of a million hot points, widens each point to all fields (internal/role/store/import.go), and compares
the call as one batch, with several copies. Nothing bounds that by points (internal/role/store/poster.go).
"""
import random, time

from _links import DAY
from rig import BIN, S, TRIGGER, Cluster, Node, now, run, say, spawn

CAP_MIB = 4096
FIELDS = [f"f{i}" for i in range(64)]


def anonymous(node: Node) -> int:
    return next((int(line.split()[1]) >> 10 for line in open(f"/proc/{node.proc.pid}/status") if line.startswith("RssAnon")), 0)


def case() -> tuple[bool, str]:
    c = Cluster(start=False)
    for n in [c.cold] + c.nodes:
        n.start(env={"GOMEMLIMIT": f"{CAP_MIB}MiB"})
    code, out = c.cli(f"init --stores 3 --cold-url {c.cold_url} --hot-retention 14d --fields {','.join(FIELDS)} --timeout 90s")
    assert code == 0 and c.settle(60), out
    day = (now() - 10 * DAY) // DAY * DAY
    assert c.send(f"r,meter=a f0=1 {day - 2 * DAY}\n")[0] == 204
    assert c.cli("import -", stdin=f"r,meter=a f0=1 {day - 30 * DAY}\n")[0] == 0
    c.cold.kill()
    if TRIGGER:
        assert c.cli("settings --hot-retention 7d --yes")[0] == 0
    rows = "".join(f"r,meter=@ {FIELDS[-1]}={random.randrange(200)} {t}\n" for t in range(day, day + DAY, 15 * S))
    with open(c.dir + "/rows.lp", "w") as f:
        f.writelines(rows.replace("@", f"m{m:04}") for m in range(2000))
    command = spawn([BIN, "import", c.dir + "/rows.lp", "--url", c.r.url, "--retry-for", "30s"], c.dir + "/import.log")
    began, peak = time.time(), 0
    while command.poll() is None and time.time() - began < 200:
        for n in c.stores:
            peak = max(peak, used := anonymous(n))
            if used > CAP_MIB:
                n.kill()
                return False, f"{n.name} had {used} MiB after {time.time() - began:.0f} s, and was killed"
        time.sleep(0.05)
    say(open(c.dir + "/import.log").read().strip().splitlines()[-1])
    return True, f"the command exits {command.poll()}, and the stores' peak is {peak} MiB"


run(case)
