#!/usr/bin/env python3
"""Times queries for one meter beside lists, streams of whole regions, writes and data that goes cold. journal/reads-in-turn.md has results.

    WATTSHED=./wattshed tools/readers/run.py [FLAGS OF main.go]

Three stores with a core each take RATE points a second, which go cold after 20 s. SPIN busy programs share each store's core, and
MEMORY limits each store, to 4GiB by default. PROFILE names a file for a store's profile. It needs root and 8 CPUs, and takes two minutes.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "test/known"))
from _load import *

RATE, BEGIN, LENGTH = env("RATE", 300_000), 50, int(env("LENGTH", 30))
LOAD = Load(1.5, ["--batch", "5000", "--scattered", "--max-delay", "2s", "--late-share", "0", "--queries", "5"])


def work(site: Site) -> dict[str, float]:
    """The seconds of each class of work, for the average store."""
    stores = [site.metrics(n) for n in site.stores]
    return {key.split('"')[1]: mean(m.get(key, 0) for m in stores) for key in stores[0] if "work_seconds" in key}


def case() -> tuple[bool, str]:
    program = os.environ.get("PROGRAM", DIR + "/readers")
    if not os.path.exists(program):
        subprocess.run(["go", "build", "-C", Path(__file__).parent, "-o", program], check=True)
    limit = {"GOMEMLIMIT": os.environ.get("MEMORY", "4GiB")}
    site = Site(LOAD, RATE, routers=2, store_env=limit, settings="--late-window 12s --hot-retention 20s --cold-bucket 2s --cold-retention 1h")
    site.begin(BEGIN + LENGTH + 5, probes=False)
    site.until(20)
    rows = site.get("/v1/aggregate", prefix="b", by="meter", from_=(site.start + 3) * S, to=(site.start + 6) * S)[1]["rows"]
    ids = [r["meter"] for r in rows if r["count"] * LOAD.interval == 3]  # a few meters report far more often
    assert ids, Path(site.dir, "bench.log").read_text()
    Path(DIR, "ids").write_text("\n".join(ids))
    width = next(n for n in range(1, 99) if len({i[:n] for i in ids}) >= 4)
    site.until(BEGIN)
    for cpu in site.cpu.values():
        steal(cpu, int(env("SPIN", 0)))
    if profile := os.environ.get("PROFILE"):
        spawn(["curl", "-so", profile, f"{site.stores[0].url}/debug/pprof/profile?seconds={LENGTH - 5}"], DIR + "/curl.log")
        threading.Timer(LENGTH - 5, spawn, [["curl", "-so", profile + ".heap", f"{site.stores[0].url}/debug/pprof/heap"], DIR + "/curl.log"]).start()
    before = work(site)
    flags = f"""-urls {",".join(r.url for r in site.routers)} -ids {DIR}/ids -regions {",".join({i[:width] for i in ids})}
        -first {site.start // 10 * 10 + 10} -interval {LOAD.interval}s -length {LENGTH}s"""
    answers = subprocess.check_output([program, *flags.split(), *sys.argv[1:]], text=True)
    print(answers, end="")
    span = site.clock() - BEGIN
    print("% of a core by class:", {name: round(100 * (used - before[name]) / span) for name, used in work(site).items()})
    print("reads of the cold store, for the average store:", round(mean(site.metrics(n).get("wattshed_cold_reads_total", 0) for n in site.stores)))
    print("tiering lag, s:", [round(site.metrics(n).get("wattshed_tiering_lag_seconds", 0)) for n in site.stores])
    print("busy before and during:", site.busy(BEGIN - 10, BEGIN), site.busy(BEGIN, BEGIN + LENGTH))
    print("most MiB before and during:", *(max(m for s in site.seconds if (s.at > BEGIN) == during for m in s.memory) for during in (False, True)))
    if soon(lambda: site.benches[0].poll() is not None, 25):
        report = json.loads(Path(site.dir, "report.json").read_text())
        print("the writes' p99 in each 10 s, ms:", *(round(w["p99_ms"]) for w in report["writes"]["windows"]), "; audit:", report["broken"] or "clean")
    return "such as" not in answers, "every answer was checked"


run(case)
