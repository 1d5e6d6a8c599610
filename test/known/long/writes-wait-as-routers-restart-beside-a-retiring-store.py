#!/usr/bin/env python3
"""The 6 busiest of 60 routers are killed under load. They restart 10 s later, just as a store is retired.

Expected: in each 10 s from then on, 99% of the writes take under 1 s. With TRIGGER=0 the routers stay up.
It needs 32 quiet cores. FLEET gives another number of meters than 40 million.
"""
from rig import *

FLEET = ["--meters", os.environ.get("FLEET", "40000000"), "--scattered"]


def ticks(n: Node) -> int:
    return sum(map(int, open(f"/proc/{n.proc.pid}/stat").read().split()[13:15]))


def case() -> tuple[bool, str]:
    ids = subprocess.check_output([BIN, "bench", "ids", *FLEET], text=True).split()
    c, report = Cluster(stores=72, routers=60, apart=True, meters=ids, flags="--partitions 2000"), DIR + "/report.json"
    flags = f"--url {','.join(r.url for r in c.routers)} --batch 5000 --duration 90s --heat-for 0s --audit-share 0.0003 --report {report}"
    bench = spawn([BIN, "bench", *FLEET, *flags.split()], DIR + "/bench.log")
    time.sleep(45)
    busiest = sorted(c.routers, key=ticks)[-6:] if TRIGGER else []
    for r in busiest:
        r.kill()
    time.sleep(10)
    for r in busiest:
        r.start()
    code, out = c.cli("retire s9", via=next(r for r in c.routers if r not in busiest))
    assert code == 0, out
    bench.wait(300)
    result = json.load(open(report))
    waits = [round(w["p99_ms"]) for w in result["writes"]["windows"]]
    say("the p99 of each 10 s, in ms:", waits)
    assert waits[3] < 1000, "the healthy cluster had no slack"
    return max(waits[5:]) < 1000 and not result["broken"], f"the worst p99 is {max(waits[5:])} ms, and the audit is {result['broken'] or 'clean'}"


run(case)
