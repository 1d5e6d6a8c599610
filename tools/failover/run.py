#!/usr/bin/env python3
"""Measures how long writes and reads wait when a machine fails or half fails under load.

    go build -o wattshed ./cmd/wattshed
    sudo WATTSHED=$PWD/wattshed tools/failover/run.py pause -- --scattered --batch 5000

It starts three stores with a CPU each, three members of control and two routers, in three zones, on a network of their own and with
their data in memory. `wattshed bench` loads and audits them, and gets any flags after --. Choose --meters so that the stores are 50 to
60% busy before the fault. It needs root, iproute2, nftables and strace, and exits 1 if the audit fails.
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
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[2] / "test/known"))
import rig

WINDOW = 10  # seconds, as in the bench's report
WARMUP, FAULT_AT = 10, 31


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


class Site(rig.Cluster):
    """The last store is the victim. No router is in its zone, since the clients of one that is cut off would measure only themselves."""

    def __init__(self, ids: list[str], store_cpus: list[int]) -> None:
        super().__init__(stores=len(store_cpus), routers=2, apart=True, meters=ids, start=False)
        self.cpus, self.victim = dict(zip(self.stores, store_cpus)), self.stores[-1]
        self.zones = {n: f"z{i % 3}" for nodes in (self.control, self.stores, self.routers) for i, n in enumerate(nodes)}
        self.cold.start()
        self.launch(self.nodes)
        self.form("--partitions 2000")

    def launch(self, nodes: list[rig.Node]) -> None:
        shared = os.sched_getaffinity(0)
        for n in nodes:
            os.sched_setaffinity(0, {self.cpus[n]} if n in self.cpus else shared)  # the process inherits it
            n.start("--zone", self.zones[n])
        os.sched_setaffinity(0, shared)

    def cpu_seconds(self) -> float:
        """What the mean store has used so far."""
        stats = [Path(f"/proc/{n.proc.pid}/stat").read_text().split() for n in self.stores]
        return sum(int(s[13]) + int(s[14]) for s in stats) / os.sysconf("SC_CLK_TCK") / len(stats)

    def elections(self) -> int:
        return sum(len(n.log("msg=leading")) for n in self.nodes)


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
        meta skgid {site.victim.gid} ct mark set 7 meta priority set "1:1" accept; ct mark 7 meta priority set "1:2"; }}; }}'""")
    yield
    shell("nft delete table ip cap")


Fault = Callable[[Site, argparse.Namespace], AbstractContextManager[None]]
FAULTS: dict[str, Fault] = {
    "none": lambda s, _: nullcontext(),
    "kill": lambda s, _: killed(s, [s.victim]),
    "wipe": lambda s, _: killed(s, [s.victim], rig.Node.wipe),
    "kill-all": lambda s, _: killed(s, s.nodes),
    "pause": lambda s, _: paused(s),
    "slow-syncs": lambda s, a: running(f"strace -f -p {s.victim.proc.pid} -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter={a.sync}"),
    "zone": lambda s, _: cut_off(s, [n for n in s.nodes if s.zones[n] == s.zones[s.victim]], True),
    "one-way": lambda s, _: cut_off(s, [s.victim], False),
    "slow-link": lambda s, a: capped(s, a.link),
    "stolen-cpu": lambda s, _: running(*[f"taskset -c {s.cpus[s.victim]} sha256sum /dev/zero"] * 3),
}


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--meters", type=int, default=8_000_000, help="each reports every 3 s")
    parser.add_argument("--lasts", type=int, default=30, help="seconds of the fault")
    parser.add_argument("--after", type=int, default=19, help="seconds of load once it has ended")
    parser.add_argument("--sync", default="300ms", help="for slow-syncs")
    parser.add_argument("--link", default="150mbit", help="for slow-link")
    parser.add_argument("--logs", help="an existing folder, which gets the logs and the report")
    parser.add_argument("fault", choices=FAULTS)
    parser.add_argument("bench", nargs="*", help="flags of the bench")
    return parser.parse_args()


def measure() -> tuple[bool, str]:
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[3:])
    shell(f"mount -t tmpfs data {rig.DIR}")
    fleet = ["--meters", str(ARGS.meters), *["--scattered"] * ("--scattered" in ARGS.bench)]
    site = Site(subprocess.check_output([rig.BIN, "bench", "ids", *fleet], text=True).split(), cpus[:3])

    start, report = int(time.time()) + 5, Path(rig.DIR, "report.json")
    flags = f"""--url {",".join(r.url for r in site.routers)} --start {time.strftime("%FT%TZ", time.gmtime(start))} --report {report}
        --duration {FAULT_AT + ARGS.lasts + ARGS.after}s --warmup {WARMUP}s --interval 3s --heat-for 0s --audit-share 0.01"""
    bench = rig.spawn([rig.BIN, "bench", *fleet, *flags.split(), *ARGS.bench], rig.DIR + "/bench.log")
    time.sleep(start + WARMUP - time.time())
    assert bench.poll() is None, Path(rig.DIR, "bench.log").read_text()
    used, elections = site.cpu_seconds(), site.elections()
    time.sleep(FAULT_AT - WARMUP)
    busy = (site.cpu_seconds() - used) / (FAULT_AT - WARMUP)
    with FAULTS[ARGS.fault](site, ARGS):
        time.sleep(ARGS.lasts)
    time.sleep(ARGS.after)
    elections = site.elections() - elections
    bench.wait()
    assert report.exists(), Path(rig.DIR, "bench.log").read_text()
    if ARGS.logs:
        shell(f"cp {site.dir}/*.log {rig.DIR}/*.log {report} {shlex.quote(ARGS.logs)}")
    return summarize(json.loads(report.read_text()), f"{ARGS.fault} with stores {busy:.0%} busy: {elections} elections")


def summarize(report: dict, head: str) -> tuple[bool, str]:
    writes, queries = report["writes"], report["queries"]
    if report["broken"]:
        print(Path(rig.DIR, "bench.log").read_text())
    reads = ", ".join(f"{kind} {waits['max_ms']:.0f}" for kind, waits in queries["waits"].items())
    windows = " ".join(f"{w['p99_ms']:.0f}" for w in writes["windows"])
    return not report["broken"], f"""{head}; longest write {writes["waits"]["max_ms"]:.0f} ms; points refused and resent {writes["retried"] or 0};
        p99 of each {WINDOW} s, with the fault in the third: {windows}; longest reads: {reads}; {queries["failed"]} failed; audit {report["broken"] or "clean"}"""


ARGS = arguments()
rig.run(measure)
