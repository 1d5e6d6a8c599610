#!/usr/bin/env python3
"""Measures the distinct points that three one-core stores take while impatient collectors offer 100 to 300% of their capacity.

    go build -o wattshed ./cmd/wattshed
    sudo WATTSHED=$PWD/wattshed tools/goodput/run.py

The capacity is what a first cluster stores for senders that wait, over the same 40 s. A second one then gets 100, 150, 200 and 300% of that,
for 10 s each, beside a modest sender. DEPTH=4 lets each collector have four batches open, so that retries arrive out of order.
It needs root, iproute2, nftables, 8 CPUs and 12 GB of memory, and exits 1 if a goal is missed or the audit fails.
"""
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
SOURCE = Path(__file__).resolve().parents[2]
sys.path.append(str(SOURCE / "test/known"))
from _load import DIR, Load, S, Site, env, now, run, say, soon, spawn

FLEET, WARMUP, STEP, SHARES = DIR + "/goodput", 5, 10, (1, 1.5, 2, 3)
END = WARMUP + STEP * len(SHARES)
GOODPUT, MODEST = 0.95, 0.5


def play(rates: list[float], net: int) -> tuple[Site, list[int], int]:
    """Returns a new cluster after so many points a second, what it had acknowledged by each second, and all that fell due."""
    site = Site(Load(1), 1, routers=2, small=True, net=net, ids=subprocess.check_output([FLEET], text=True).split())
    site.start, site.length, log = int(time.time()) + 4, END, Path(site.dir, "fleet.log")
    flags = f"-urls {','.join(r.url for r in site.routers)} -start {site.start} -depth {env('DEPTH', 1):.0f} -rates {','.join(f'{r:.0f}' for r in rates)}"
    site.benches.append(spawn([FLEET, *flags.split()], str(log)))
    threading.Thread(target=site.probe, args=(site.routers,), daemon=True).start()
    assert site.benches[0].wait() == 0, log.read_text()[-500:]
    due, stored, overtaken = zip(*(map(int, line.split()) for line in log.read_text().splitlines()), strict=True)
    say("M points/s in each 5 s:", *[f"{(stored[at + 5] - stored[at]) / 5e6:.2f}" for at in range(WARMUP, END, 5)])
    say("of those, overtaken in each 5 s:", *[f"{(overtaken[at + 5] - overtaken[at]) / 5e6:.2f}" for at in range(WARMUP, END, 5)])
    return site, list(stored), due[-1]


def count(site: Site) -> int:
    """The fleet's points, as a query finds them."""
    def ask() -> bool:
        site.answer = site.get("/v1/aggregate", prefix="b", from_=(site.start - 5) * S, to=now())[1]
        return bool(site.answer.get("complete"))

    assert soon(ask, 60), site.answer
    return sum(row["count"] for row in site.answer["rows"])


def case() -> tuple[bool, str]:
    subprocess.run(["go", "build", "-buildvcs=false", "-o", FLEET, "./tools/goodput"], cwd=SOURCE, check=True)
    warmup = [1e6] * WARMUP
    site, stored, _ = play(warmup + [0] * (END - WARMUP), net=2)
    site.end()
    capacity, peak = (stored[END] - stored[WARMUP]) / (END - WARMUP), max(stored[at + 5] - stored[at] for at in range(END - 4)) / 5
    site, stored, due = play(warmup + [share * capacity for share in SHARES for _ in range(STEP)], net=1)
    goodput, found = (stored[END] - stored[WARMUP]) / (END - WARMUP), count(site)
    site.audit()
    wrong = site.wrong + [f"{found} points were found, of {stored[END]} acknowledged and {due} due"] * (not stored[END] <= found <= due)
    modest = [t for t in site.writes if t.began >= WARMUP]
    longest, refused = max(t.took for t in modest), sum(bool(t.refusal) for t in modest)
    figures = (f"goodput {goodput / capacity:.2f} of {capacity / 1e6:.2f} M points/s, and {goodput / peak:.2f} of the best 5 s; {len(site.elections(WARMUP, END))} leads moved; "
               f"the modest sender waited {longest:.2f} s at most, and had {refused} refusals; the audit is {wrong or 'clean'}")
    return goodput >= GOODPUT * capacity and longest <= MODEST and not refused and not wrong, figures


run(case)
