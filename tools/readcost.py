#!/usr/bin/env python3
"""Prints what small and large questions cost through each interface, for several programs side by side.

    tools/readcost.py DIR PROGRAM...

Each program runs three nodes in DIR, which get the same hour of 20,000 meters and seal it. A later run uses the same clusters, in the
same order. The programs take each question in turn, and every answer is checked. ONLY=TEXT keeps the questions whose names have that.
"""
import contextlib
import csv
import io
import json
import os
import random
import statistics
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

METERS, FEEDER, EVERY, SPAN = 20_000, 100, 15, 3600
ROWS, ROUNDS = SPAN // EVERY, 3
IDS = [f"r{m // 2000}/f{m // FEEDER:03}/m{m:05}" for m in range(METERS)]
draw = random.Random(1)
# Each meter's readings lie 1 to 14 s after a multiple of EVERY, and so never on the bound of a step.
LOADS = [[draw.randrange(5000) / 1000 for _ in range(ROWS)] for _ in IDS]


@dataclass
class Question:
    """A call, a way to add up its answer, and what that must give."""

    name: str
    path: str
    form: dict[str, object]
    total: Callable[[bytes], float]
    want: float


def of_rows(figure: Callable[[dict], float]) -> Callable[[bytes], float]:
    def total(body: bytes) -> float:
        answer = json.loads(body)
        assert answer["complete"]
        return sum(map(figure, answer["rows"]))
    return total


def of_csv(body: bytes) -> float:
    return sum(float(row["load"]) for row in csv.DictReader(io.StringIO(body.decode())) if row.get("load"))


def of_series(body: bytes) -> float:
    return sum(float(value) for series in json.loads(body)["data"]["result"] for _, value in series.get("values") or [series["value"]])


def windows(meters: Iterable[int], seconds: int) -> list[list[list[float]]]:
    """Returns for each step the readings of each meter."""
    chosen, rows = [LOADS[m] for m in meters], seconds // EVERY
    return [[loads[at:at + rows] for loads in chosen] for at in range(0, ROWS, rows)]


def questions(start: int) -> list[Question]:
    end, fleet, region, feeder = start + SPAN, range(METERS), range(2000, 4000), range(12300, 12400)
    listed = {n: sorted((i * 7919 + 11) % METERS for i in range(n)) for n in (1, 8, 500)}
    names = {n: [IDS[m] for m in meters] for n, meters in listed.items()}
    hour, load, summed = {"from": start, "to": end, "precision": "s"}, of_rows(lambda r: r["load"]), of_rows(lambda r: r["load"]["sum"])

    def total(meters: Iterable[int]) -> float:
        return sum(sum(LOADS[m]) for m in meters)

    def now(name: str, expr: str, want: float) -> Question:
        return Question("PromQL: " + name, "/api/v1/query", {"query": expr, "time": end}, of_series, want)

    def chart(name: str, expr: str, step: int, meters: Iterable[int], each: Callable, across: Callable) -> Question:
        form = {"query": expr, "start": start + step, "end": end, "step": step}
        return Question("PromQL: " + name, "/api/v1/query_range", form, of_series, sum(across(map(each, w)) for w in windows(meters, step)))

    def deviation(values: list[float]) -> float:
        return (statistics.fmean(v * v for v in values) - statistics.fmean(values) ** 2) ** 0.5

    mean, lasts = statistics.fmean, [loads[-1] for loads in LOADS]
    return [
        Question("API: one meter", "/v1/readings", {"meter": names[1], **hour}, load, total(listed[1])),
        Question("API: 500 meters' sums", "/v1/aggregate", {"meter": names[500], "step": "1m", **hour}, summed, total(listed[500])),
        Question("API: 2,000 meters' readings", "/v1/readings", {"prefix": "r1/", **hour}, load, total(region)),
        Question("API: the fleet by minute", "/v1/aggregate", {"prefix": "", "step": "1m", **hour}, summed, total(fleet)),
        Question("API: the fleet by meter", "/v1/aggregate", {"prefix": "", "by": "meter", **hour}, summed, total(fleet)),
        Question("API: one latest", "/v1/latest", {"meter": names[1]}, load, lasts[listed[1][0]]),
        Question("API: all latest", "/v1/latest", {"prefix": ""}, load, sum(lasts)),
        Question("CSV: one meter", "/v1/readings", {"meter": names[1], "format": "csv", **hour}, of_csv, total(listed[1])),
        Question("CSV: 2,000 meters", "/v1/readings", {"prefix": "r1/", "format": "csv", **hour}, of_csv, total(region)),
        Question("Feed: one meter", "/v1/changes", {"meter": names[1], **hour}, load, total(listed[1])),
        Question("Feed: 2,000 meters", "/v1/changes", {"prefix": "r1/", **hour}, load, total(region)),
        now("one meter", f'load{{meter="{names[1][0]}"}}[1h]', total(listed[1])),
        *[chart(f"{n} meters", f'max_over_time(load{{meter=~"{"|".join(names[n])}"}}[1m])', 60, listed[n], max, sum) for n in (8, 500)],
        chart("a feeder, by prefix", 'sum(avg_over_time(load{meter=~"r6/f123/.*"}[1m]))', 60, feeder, mean, sum),
        chart("a feeder, by pattern", 'max(max_over_time(load{meter=~".*/f123/.*"}[1m]))', 60, feeder, max, max),
        now("all latest", "load", sum(lasts)),
        now("the median", "quantile(0.5, load)", statistics.median(lasts)),
        chart("the fleet's sum", "sum(sum_over_time(load[5m]))", 300, fleet, sum, sum),
        now("a threshold", "avg_over_time(load[1h]) > 2.75", sum(m for m in map(mean, LOADS) if m > 2.75)),
        now("the top ten", "topk(10, avg_over_time(load[1h]))", sum(sorted(map(mean, LOADS))[-10:])),
        chart("the mean of means", "avg(avg_over_time(load[5m]))", 300, fleet, mean, mean),
        chart("the greatest deviation", "max(stddev_over_time(load[5m]))", 300, fleet, deviation, max),
    ]


class Cluster:
    """Three nodes of one program, each with all roles."""

    def __init__(self, program: str, folder: Path, port: int) -> None:
        self.program, self.folder, self.port, self.url = program, folder, port, f"http://127.0.0.1:{port + 3}"
        self.nodes: list[subprocess.Popen] = []

    def start(self, offset: int = 0) -> None:
        peers = [f"127.0.0.1:{self.port + i}" for i in range(3)]
        for i, peer in enumerate(peers):
            flags = f"--name n{i} --roles control,store,router --listen {peer} --http 127.0.0.1:{self.port + 3 + i} --clock-offset {offset}s"
            with (self.folder / f"n{i}.log").open("a") as log:
                self.nodes.append(subprocess.Popen([self.program, "node", *flags.split(), "--control", ",".join(peers), "--dir", self.folder / f"n{i}"], stderr=log))

    def stop(self) -> None:
        for node in self.nodes:
            node.terminate()
        while self.nodes:
            self.nodes.pop().wait()

    def command(self, words: str) -> None:
        """Repeats a command until the nodes take it."""
        for _ in range(60):
            done = subprocess.run([self.program, *words.split(), "--url", self.url], capture_output=True, text=True)
            if done.returncode == 0:
                return
            time.sleep(0.5)
        sys.exit(done.stderr)

    def load(self, start: int) -> None:
        """Writes as collectors do, under clocks that are behind. With the true time, all is then due to be sealed."""
        self.folder.mkdir()
        self.start(start - int(time.time()))
        self.command(f"init --stores 3 --sample-meters {self.folder.parent}/ids --lead 61m --max-future 61m --autopilot=false")
        self.command("status --wait 10s")
        for row in range(ROWS):
            lines = "".join(f"r,meter={id} voltage={228 + (m * 7 + row * 13) % 50 / 10},load={LOADS[m][row]} {start + row * EVERY + 1 + m % 14}\n" for m, id in enumerate(IDS))
            urllib.request.urlopen(self.url + "/api/v2/write?precision=s", lines.encode()).close()
        self.command("settings --lead 4s --max-future 0s")
        self.stop()

    def used(self) -> float:
        """Returns the processor seconds of its nodes."""
        return sum(int(f.read_text().split()[0]) for node in self.nodes for f in Path(f"/proc/{node.pid}/task").glob("*/schedstat")) / 1e9

    def time(self, q: Question) -> tuple[float, float]:
        """Returns the median wait for a question, and its mean processor time, in ms."""
        form, waits, bodies, before = urllib.parse.urlencode(q.form, doseq=True).encode(), [], set(), self.used()
        while len(waits) < 3 or sum(waits) < 0.2:
            began = time.perf_counter()
            with urllib.request.urlopen(self.url + q.path, form) as response:
                body = response.read()
            waits.append(time.perf_counter() - began)
            bodies.add(body)
        used = self.used() - before
        for got in map(q.total, bodies):
            assert abs(got / q.want - 1) < 1e-9, (self.program, q.name, got, q.want)
        return 1000 * statistics.median(waits), 1000 * used / len(waits)


def main(folder: Path, programs: list[str]) -> None:
    if not folder.exists():
        folder.mkdir()
        (folder / "ids").write_text("\n".join(IDS))
        (folder / "start").write_text(str(int(time.time()) // 300 * 300 - 2 * SPAN))
    start = int((folder / "start").read_text())
    with contextlib.ExitStack() as running:
        clusters = [Cluster(program, folder / str(i), 18100 + 50 * i) for i, program in enumerate(programs)]
        for c in clusters:
            running.callback(c.stop)
            if not c.folder.exists():
                c.load(start)
            c.start()
            c.command("accept-clocks")
        before = None
        while before != (before := sorted(folder.glob("*/*/groups/*/block-*"))) or not before:
            time.sleep(15)
        print(f"ms of waiting, least to most of {ROUNDS} rounds, and (of processor time)")
        for q in questions(start):
            if os.environ.get("ONLY", "") in q.name:
                rounds = [[c.time(q) for c in clusters] for _ in range(ROUNDS)]
                cells = [f"{min(t)[0]:.1f} to {max(t)[0]:.1f} ({statistics.median(used for _, used in t):.1f})" for t in zip(*rounds)]
                print(f"| {q.name} |", " | ".join(cells), "|", flush=True)


main(Path(sys.argv[1]), sys.argv[2:])
