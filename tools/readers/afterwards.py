#!/usr/bin/env python3
"""Times lists of 500 scattered meters in time that has only just gone cold, and so lies in many short windows. journal/cold-lists.md has results.

    WATTSHED=./wattshed tools/readers/afterwards.py [FLAGS OF main.go]

METERS scattered meters report about every second for LENGTH seconds to three stores, with a hot retention of a minute and a bucket that takes
50 ms. Once all that is cold, 64 clients ask for the sums of 500 meters each. It needs root, and takes up to ten minutes on three CPUs.
"""
import os
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "test/known"))
from rig import *

FLEET, LENGTH = int(os.environ.get("METERS", 200_000)), int(os.environ.get("LENGTH", 150))
SHAPE = ["--meters", str(FLEET), "--scattered", "--id-prefix", "b"]
# Windows are 10 s wide. Those of one MERGED are joined once it is all cold, so the run must end before that.
WINDOW, MERGED = 10, 320


def used(nodes: list[Node]) -> float:
    """The processor seconds of some processes."""
    return sum(int(n) for node in nodes for n in Path(f"/proc/{node.proc.pid}/stat").read_text().split()[13:15]) / os.sysconf("SC_CLK_TCK")


def cold_reads(c: Cluster) -> int:
    return sum(int(float(n)) for s in c.stores for n in re.findall(r"^wattshed_cold_reads_total (\S+)", call(s.url + "/metrics")[1]["message"], re.M))


def case() -> tuple[bool, str]:
    program = os.environ.get("PROGRAM", DIR + "/readers")
    if not os.path.exists(program):
        subprocess.run(["go", "build", "-C", Path(__file__).parent, "-o", program], check=True)
    c = Cluster(meters=subprocess.check_output([BIN, "bench", "ids", *SHAPE], text=True).split(), start=False)
    c.cold.start("--delay", "50ms")
    for node in c.nodes:
        node.start(env={"GOMAXPROCS": "1", "GOMEMLIMIT": "4GiB"})
    c.form(f"--partitions 200 --late-window 30s --hot-retention 1m --cold-bucket {WINDOW}s --cold-retention 1d --autopilot=false")
    start = (int(time.time()) // WINDOW + 2) * WINDOW
    if start % MERGED + LENGTH + 60 > MERGED:
        start += MERGED - start % MERGED
    time.sleep(max(0, start - WINDOW - time.time()))
    flags = f"""--url {c.r.url} --start {time.strftime("%FT%TZ", time.gmtime(start))} --duration {LENGTH}s --interval 990ms --batch 5000
        --max-delay 20s --late-share 0 --heat-for 0s --queries 5 --audit-share 0.001"""
    spawn([BIN, "bench", *SHAPE, *flags.split()], DIR + "/bench.log").wait()
    end = start + LENGTH - WINDOW
    rows = c.get("/v1/aggregate", prefix="b", by="meter", from_=(end - WINDOW) * S, to=end * S)[1]["rows"]
    ids = [r["meter"] for r in rows if r["count"] - WINDOW in (0, 1)]  # a few meters report far more often
    assert ids, Path(DIR, "bench.log").read_text()
    Path(DIR, "ids").write_text("\n".join(ids))
    last_rows = {"meter": ids[:: len(ids) // 50], "from_": (end - WINDOW) * S, "to": end * S}
    assert soon(lambda: all("end" in r for r in c.get("/v1/readings", **last_rows)[1]["rows"]), 300), "the readings did not go cold"

    before = used(c.stores), used([c.cold]), cold_reads(c)
    flags = f"-urls {c.r.url} -ids {DIR}/ids -first {start + WINDOW} -last {end} -interval 990ms -streams 0 -rate 10"
    answers = subprocess.check_output([program, *flags.split(), *sys.argv[1:]], text=True)
    print(answers, end="")
    print(f"processor seconds: stores {used(c.stores) - before[0]:.1f}, bucket {used([c.cold]) - before[1]:.1f}; reads of the bucket: {cold_reads(c) - before[2]}")
    return "such as" not in answers, "every answer was checked"


run(case)
