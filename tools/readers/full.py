#!/usr/bin/env python3
"""Runs the benchmark's own writes and queries on stores that are as full as those of tools/scale/main-large.plan, until data has gone cold.

    WATTSHED=./wattshed tools/readers/full.py

Each of four stores has one core, which it shares with a tunnel that all its packets pass (tunnel.py). STOLEN lists how much of each core
a hypervisor would take. RATE is the points a second. journal/full-stores.md has results. It needs root and 8 CPUs, and takes five minutes.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "test/known"))
from _load import *

RATE, LENGTH, STORES = env("RATE", 360_000), int(env("LENGTH", 260)), 4
STOLEN = os.environ.get("STOLEN", "0.35 0.1 0.1 0.1").split()
LOAD = Load(15, ["--batch", "5000", "--scattered", "--max-delay", "40s", "--queries", "66"])
# Takes a share of its core, in bursts of 8 ms on average, ahead of everything else.
THIEF = """import os, random, sys, time
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
share = float(sys.argv[1])
while True:
    time.sleep(random.expovariate(share / (1 - share) / 0.008))
    end = time.time() + random.expovariate(1 / 0.008)
    while time.time() < end:
        pass"""


class Tunnelled(Node):
    """A store or the cold store behind its tunnel, or any other node beside the clients."""

    def __init__(self, cluster: Cluster, name: str, roles: str) -> None:
        super().__init__(cluster, name, roles)
        self.ip = f"10.9.0.{cluster.count}"
        self.url = f"http://{self.ip}:8086"
        if roles not in ("store", ""):
            subprocess.run(["ip", "addr", "add", self.ip + "/32", "dev", "lo"], check=True)
            return
        pinned = ["taskset", "-c", str(CPUS[int(name[1:]) - 1] if roles else CPUS[-1])]
        tunnel = spawn([*pinned, str(Path(__file__).with_name("tunnel.py")), name, self.ip], DIR + "/tunnels.log", stdout=subprocess.PIPE)
        assert tunnel.stdout.readline(), Path(DIR, "tunnels.log").read_text()
        self.binary = f"{DIR}/{name}.sh"
        Path(self.binary).write_text(f'#!/bin/sh\nexec {" ".join(pinned)} nsenter -n -t {tunnel.pid} {BIN} "$@"\n')
        os.chmod(self.binary, 0o755)

    def start(self, *flags: str, env: dict | None = None) -> None:
        super().start("--insecure", *flags, env=env)  # The addresses exist only in this script's namespaces.


def case() -> tuple[bool, str]:
    subprocess.run(["mount", "-o", "remount,size=16g", DIR], check=True)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    rig.Node = Tunnelled
    site = Site(LOAD, RATE, STORES, routers=8, store_env={"GOMEMLIMIT": "4GiB"}, settings="--late-window 60s --hot-retention 80s --cold-bucket 60s")
    for cpu, share in zip(site.cpu.values(), STOLEN):
        spawn(["taskset", "-c", str(cpu), sys.executable, "-c", THIEF, share], DIR + "/thieves.log")
    site.begin(LENGTH, probes=False)
    site.until(LENGTH)
    stores = [site.metrics(n) for n in site.stores]
    print("tiering lag, s:", *(round(m.get("wattshed_tiering_lag_seconds", 0)) for m in stores), "; changes of leader:", len(site.elections(0)))
    waits = {"/".join(key.split('"')[3:0:-2]): round(sum(m.get(key, 0) for m in stores)) for key in stores[0] if "page_wait" in key}
    print("pages waited, s:", {key: total for key, total in waits.items() if total})
    if not soon(lambda: site.benches[0].poll() is not None, 90):
        return False, "the writes had not caught up 90 s after the end"
    report = json.loads(Path(site.dir, "report.json").read_text())
    print("the writes' p99 in each 10 s, ms:", *(round(w["p99_ms"]) for w in report["writes"]["windows"]))
    print("the queries' p50 and p99, ms:", {kind: (round(w["p50_ms"]), round(w["p99_ms"])) for kind, w in report["queries"]["waits"].items()})
    failed = report["queries"]["failed"]
    return not failed and not report["broken"], f"{failed} queries failed; the audit: {report['broken'] or 'clean'}"


run(case)
