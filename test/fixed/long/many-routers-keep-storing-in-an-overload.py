#!/usr/bin/env python3
"""60 routers and 6 stores share three cores, and collectors offer them more than they can store. The rate must not sink.

Steps: three generators send 1.5 million scattered points a second for 60 s (the trigger), or else a sixth of that. One store has less
of its core than the others. Every meter is new in the first 10 s, which are left out.
Expected: the last 20 s store at least 85% as much as the first 20 s.
It needs 6 quiet CPUs.
"""
import re
from rig import *

CPUS, GENERATORS, WINDOWS = sorted(os.sched_getaffinity(0)), 3, 6
FLEET = ["--meters", "9000000" if TRIGGER else "1500000", "--scattered"]


def case() -> tuple[bool, str]:
    ids = subprocess.check_output([BIN, "bench", "ids", *FLEET], text=True).split()
    os.sched_setaffinity(0, CPUS[:3])
    c = Cluster(stores=6, routers=60, apart=True, meters=ids, flags="--partitions 2000")
    for thread in map(int, os.listdir(f"/proc/{c.stores[0].proc.pid}/task")):
        os.setpriority(os.PRIO_PROCESS, thread, 3)
    os.sched_setaffinity(0, CPUS[3:])
    start = int(time.time()) + 8
    flags = f"""--url {','.join(r.url for r in c.routers)} --start {time.strftime('%FT%TZ', time.gmtime(start))} --interval 6s --duration {10 * WINDOWS}s
        --heat-for 0s --queries 0 --connections 4000"""
    for i in range(GENERATORS):
        spawn([BIN, "bench", *FLEET, *flags.split(), "--shard", f"{i}/{GENERATORS}"], f"{DIR}/bench{i}.log")
    time.sleep(start + 10 * WINDOWS + 2 - time.time())
    logs = [re.findall(r"([\d,]+) points/s  longest", open(f"{DIR}/bench{i}.log").read()) for i in range(GENERATORS)]
    rates = [sum(int(rate.replace(",", "")) for rate in window) // 1000 for window in zip(*logs)]
    assert len(rates) >= WINDOWS - 1, logs
    return sum(rates[-2:]) >= 0.85 * sum(rates[1:3]), f"each 10 s stored {rates} thousand points a second"


run(case)
