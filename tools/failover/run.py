#!/usr/bin/env python3
"""Measures how long writes and reads wait when a machine fails or half fails under load.

    go build -o wattshed ./cmd/wattshed
    sudo WATTSHED=$PWD/wattshed tools/failover/run.py --fault pause -- --scattered --batch 5000

It starts three stores with a CPU each, three members of control and two routers, in three zones, on a network of their own and with
their data in memory. `wattshed bench` loads and audits them, and gets any flags after --. Choose --meters so that the stores are 50 to
60% busy before the fault. Time runs twenty times as fast as by default, so the open window is full, and sealing is under way,
within a minute. It needs root, iproute2, nftables and strace, and exits 1 if the audit fails.
"""
import argparse
import json
import os
import shlex
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import mean
from typing import NamedTuple

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[2] / "test/known"))
import rig

WINDOW = 10  # seconds, as in the bench's report
WARMUP = 10


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


class Site(rig.Cluster):
    """A cluster in three zones, and the store that the present fault strikes."""

    def __init__(self, ids: list[str], store_cpus: list[int]) -> None:
        super().__init__(stores=len(store_cpus), routers=ARGS.routers, apart=True, meters=ids, start=False)
        self.cpus, self.victim = dict(zip(self.stores, store_cpus)), self.stores[-1]
        self.zones = {n: f"z{i % 3}" for nodes in (self.control, self.stores, self.routers) for i, n in enumerate(nodes)}
        self.cold.start()
        self.launch(self.nodes)
        self.form("--partitions 2000 --late-window 45s")

    def launch(self, nodes: list[rig.Node]) -> None:
        shared = os.sched_getaffinity(0)
        for n in nodes:
            os.sched_setaffinity(0, {self.cpus[n]} if n in self.cpus else shared)  # the process inherits it
            n.start("--zone", self.zones[n])
        os.sched_setaffinity(0, shared)

    def cpu_seconds(self) -> list[float]:
        """What each store, the first router and the generator have used since they started."""
        procs = [*(n.proc for n in self.stores), self.r.proc, self.bench]
        stats = [Path(f"/proc/{p.pid}/stat").read_text().split() if p.poll() is None else [] for p in procs]
        return [sum(map(int, s[13:15])) / os.sysconf("SC_CLK_TCK") for s in stats]

    def elections(self, since: float) -> list[float]:
        """How many seconds after a time each later election was won."""
        times = [datetime.fromisoformat(line.split()[0].removeprefix("time=")).timestamp() for n in self.nodes for line in n.log("msg=leading")]
        return sorted(round(t - since, 1) for t in times if t >= since)

    def overloaded(self) -> int:
        """How many points, and whole requests, the running routers have refused as overloaded."""
        lines = [line for r in self.routers for line in rig.call(r.url + "/metrics", timeout=1)[1]["message"].splitlines()]
        names = ('wattshed_points_refused_total{reason="overloaded"}', "wattshed_requests_shed_total")
        return round(sum(float(line.split()[-1]) for line in lines if line.startswith(names)))


@contextmanager
def running(*commands: str) -> Iterator[None]:
    helpers = [rig.spawn(["sh", "-c", "exec " + command], rig.DIR + "/helpers.log") for command in commands]
    yield
    for helper in helpers:
        assert helper.poll() is None, f"{helper.args} has ended early"
        helper.terminate()


@contextmanager
def killed(site: Site, nodes: list[rig.Node], end: Callable[[rig.Node], None] = rig.Node.kill) -> Iterator[None]:
    for n in nodes:
        n.pause()  # so that none sees another die
    for n in nodes:
        end(n)
    yield
    site.launch(nodes)


@contextmanager
def replaced(site: Site) -> Iterator[None]:
    """Ends the victim for good. A new store then takes its processor, its zone and its replicas."""
    old = site.victim
    old.wipe()
    yield
    new = site.victim = rig.Node(site, old.name + "b", "store")
    site.cpus[new], site.zones[new] = site.cpus[old], site.zones[old]
    site.stores[site.stores.index(old)] = site.nodes[site.nodes.index(old)] = new
    site.launch([new])
    assert rig.soon(lambda: site.cli(f"retire {old.name}")[0] == 0, 5), "the store was not retired"


@contextmanager
def paused(site: Site) -> Iterator[None]:
    site.victim.pause()
    yield
    site.victim.resume()


@contextmanager
def cut_off(site: Site, nodes: list[rig.Node], both_ways: bool) -> Iterator[None]:
    rig.cut([n for n in site.nodes if n not in nodes], nodes, both_ways)
    yield
    rig.heal()


@contextmanager
def capped(site: Site, rate: str) -> Iterator[None]:
    """Has the victim's traffic with other nodes pass through a queue of that rate, each way."""
    shell("tc qdisc add dev lo root handle 1: htb direct_qlen 65536")
    for queue in ("1:1", "1:2"):
        shell(f"tc class add dev lo parent 1: classid {queue} htb rate {rate} burst 256k cburst 256k quantum 65536")
        shell(f"tc qdisc add dev lo parent {queue} bfifo limit 2mb")
    # Nodes dial from 127.0.0.1, so what comes to the victim is known by the connections that it sends on.
    shell(f"""nft 'table ip cap {{ chain out {{ type filter hook output priority 1;
        meta skgid {site.victim.gid} ct mark set {site.victim.gid} meta priority set "1:1" accept; ct mark {site.victim.gid} meta priority set "1:2"; }}; }}'""")
    yield
    shell("nft delete table ip cap && sleep 0.2 && tc qdisc delete dev lo root")  # the queues drain first


Fault = Callable[[Site, argparse.Namespace], AbstractContextManager[None]]
FAULTS: dict[str, Fault] = {
    "none": lambda s, _: nullcontext(),
    "kill": lambda s, _: killed(s, [s.victim]),
    "wipe": lambda s, _: killed(s, [s.victim], rig.Node.wipe),
    "replace": lambda s, _: replaced(s),
    "kill-all": lambda s, _: killed(s, s.nodes),
    "pause": lambda s, _: paused(s),
    "slow-syncs": lambda s, a: running(f"strace -f -p {s.victim.proc.pid} -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter={a.sync}"),
    "zone": lambda s, _: cut_off(s, [n for n in s.nodes if s.zones[n] == s.zones[s.victim]], True),
    "one-way": lambda s, _: cut_off(s, [s.victim], False),
    "slow-link": lambda s, a: capped(s, a.link),
    "stolen-cpu": lambda s, _: running(*[f"taskset -c {s.cpus[s.victim]} sha256sum /dev/zero"] * 3),
}


class Turn(NamedTuple):
    """A fault, its length in seconds, and the seconds of load that follow it."""

    fault: str
    lasts: int = 20
    after: int = 20


def turn(text: str) -> Turn:
    fault, *seconds = text.split(":")
    parsed = Turn(fault, *map(int, seconds))
    if fault not in FAULTS or parsed.lasts % WINDOW or parsed.after % WINDOW:
        raise ValueError(text)
    return parsed


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--meters", type=int, default=2_000_000, help="each reports every 0.75 s")
    parser.add_argument("--routers", type=int, default=2, help="with 3, the first victim's zone has one")
    parser.add_argument("--before", type=int, default=60, help="seconds of load before the first fault; all these times are multiples of 10")
    parser.add_argument("--sync", default="300ms", help="for slow-syncs")
    parser.add_argument("--link", default="150mbit", help="for slow-link")
    parser.add_argument("--logs", help="an existing folder, which gets the logs and the report")
    parser.add_argument("--fault", dest="turns", type=turn, action="append", required=True, metavar="NAME[:LASTS[:AFTER]]",
                        help=f"one of {', '.join(FAULTS)}, with its seconds and those of load after it (20 each); repeat it to strike one store after another")
    parser.add_argument("bench", nargs="*", help="flags of the bench")
    return parser.parse_args()


def measure() -> tuple[bool, str]:
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[3:])
    shell(f"mount -t tmpfs data {rig.DIR}")
    fleet = ["--meters", str(ARGS.meters), *["--scattered"] * ("--scattered" in ARGS.bench)]
    site = Site(subprocess.check_output([rig.BIN, "bench", "ids", *fleet], text=True).split(), cpus[:3])

    start, report = int(time.time()) + 3, Path(rig.DIR, "report.json")
    flags = f"""--url {",".join(r.url for r in site.routers)} --start {time.strftime("%FT%TZ", time.gmtime(start))} --report {report}
        --duration {ARGS.before + sum(t.lasts + t.after for t in ARGS.turns)}s --warmup {WARMUP}s --interval 750ms --max-delay 30s --heat-for 0s --audit-share 0.005"""
    bench = site.bench = rig.spawn([rig.BIN, "bench", *fleet, *flags.split(), *ARGS.bench], rig.DIR + "/bench.log")
    watch(site, start + ARGS.before - 2 * WINDOW)
    assert bench.poll() is None, Path(rig.DIR, "bench.log").read_text()
    phases = [("before", ARGS.before - 2 * WINDOW, ARGS.before, watch(site, start + ARGS.before + 1))]
    for i, (fault, lasts, after) in enumerate(ARGS.turns):
        at, site.victim = phases[-1][2], site.stores[(2 - i) % len(site.stores)]
        with FAULTS[fault](site, ARGS):
            phases.append((fault, at, at + lasts, watch(site, start + at + lasts + 1)))
        phases.append(("after", at + lasts, at + lasts + after, watch(site, start + at + lasts + after + 1, fault in ("wipe", "replace"))))
    bench.wait()
    assert report.exists(), Path(rig.DIR, "bench.log").read_text()
    if ARGS.logs:
        shell(f"cp {site.dir}/*.log {rig.DIR}/*.log {report} {shlex.quote(ARGS.logs)}")
    return summarize(json.loads(report.read_text()), phases)


def watch(site: Site, until: float, refills: bool = False) -> str:
    """Waits, and returns when elections were won, what was refused, and how busy each of those processes was on average and in its worst second.
    If the victim refills, it adds how much that held when it became ready."""
    began, refused, used, was_ready, ready = time.time(), site.overloaded(), [site.cpu_seconds()], True, ""
    while (left := until - time.time()) > 0:
        time.sleep(min(1, left))
        used.append(site.cpu_seconds())
        is_ready = rig.call(site.victim.url + "/ready", timeout=0.1)[0] == 200 if refills else True
        if is_ready and not was_ready and not ready:
            size = subprocess.run(["du", "-sm", site.victim.dir + "/groups"], capture_output=True, text=True, check=False).stdout.split()[0]
            ready = f", {size} MiB in {len(used) - 1} s"
        was_ready = is_ready
    seconds = [[max(0, b - a) * 100 for a, b in pairwise(store)] or [0] for store in zip(*used)]
    events = f"elections at {site.elections(began)}, {max(0, site.overloaded() - refused)} overloaded"
    return f"{events}, busy " + " ".join(f"{mean(s):.0f}/{max(s):.0f}" for s in seconds) + ready


def summarize(report: dict, phases: list[tuple[str, int, int, str]]) -> tuple[bool, str]:
    """Gives, for each phase, the p99 and the longest wait of the writes in each of its windows, in milliseconds."""
    writes, queries = report["writes"], report["queries"]
    if report["broken"]:
        print(Path(rig.DIR, "bench.log").read_text())
    for name, begin, end, seen in phases:
        windows = writes["windows"][(begin - WARMUP) // WINDOW : (end - WARMUP) // WINDOW]
        print(f"{name}:", *[f"{w['p99_ms']:.0f}/{w['max_ms']:.0f}" for w in windows], f"ms, {seen}")
    longest = max((waits["max_ms"] for waits in queries["waits"].values()), default=0)
    return not report["broken"], f"""points resent {writes["retried"] or 0}, longest read {longest:.0f} ms, {queries["failed"]} failed,
        audit {report["broken"] or "clean"}"""


ARGS = arguments()
rig.run(measure)
