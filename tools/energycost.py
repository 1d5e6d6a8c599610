#!/usr/bin/env python3
"""Prints how long queries of energy take on a local cluster of one store: hot and cold, for a feeder and for a fleet.

    tools/energycost.py PROGRAM DIR

It loads two fleets into DIR unless that exists. One reports every 15 s, and one every 15 minutes. A feeder has 100 meters.
Each answer is checked against the fleet's steady load. The ranges are hot only for a day after the loading.
"""
import json
import statistics
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

DAY, HOUR, FEEDER, KILOWATTS = 86400, 3600, 100, 1.2
URL = "http://127.0.0.1:18086"
# Each fleet has a prefix, meters, seconds between readings, and days of cold readings.
FLEETS = ("often", 400, 15, 3), ("seldom", 4000, 900, 30)
# The load varies, so that it takes room, and is the same in each hour.
READINGS = """BEGIN {
  for (m = 0; m < meters; m++)
    for (t = from; t < to; t += every) {
      swing = t % 3600 ? (t / every * 7919 + m) % 4 / 1000 : 0
      printf "r,meter=%s/%05d load=%.3f,kwh=%.3f %d\\n", fleet, m, kw + swing, 1000 + m + (t - origin) / 3600 * kw + swing, t
    }
}"""

program, folder = sys.argv[1], Path(sys.argv[2])


def command(*words: str, given: str = "") -> bool:
    return subprocess.run([program, *words, "--url", URL], input=given, text=True, capture_output=True).returncode == 0


def load(end: int) -> None:
    assert command("settings", "--field-kind", "load=power", "--field-kind", "kwh=register")
    rows = [f"{fleet}/{m:05},{fleet}{m % (meters // FEEDER)}\n" for fleet, meters, _, _ in FLEETS for m in range(meters)]
    assert command("labels", "import", "-", given="meter,feeder\n" + "".join(rows))
    for fleet, meters, every, cold_days in FLEETS:
        for start, stop in (end - (10 + cold_days) * DAY, end - 10 * DAY), (end - 4 * DAY, end):
            names = {"fleet": fleet, "meters": meters, "every": every, "from": start, "to": stop, "origin": end - 50 * DAY, "kw": KILOWATTS}
            with subprocess.Popen(["awk", *[f"-v{name}={value}" for name, value in names.items()], READINGS], stdout=subprocess.PIPE) as lines:
                subprocess.run([program, "import", "-", "--precision", "s", "--url", URL], stdin=lines.stdout, check=True, stdout=sys.stderr)


def milliseconds(question: str, kwh: float) -> float:
    """Returns the median time of a question, whose rows must add up to about so much."""
    times: list[float] = []
    while len(times) < 3 or len(times) < 15 and sum(times) < 1:
        begun = time.perf_counter()
        with urllib.request.urlopen(f"{URL}/v1/energy?precision=s&by=feeder&{question}") as response:
            body = response.read()
        times.append(time.perf_counter() - begun)
        answer = json.loads(body)
        got = sum(row["value"] for row in answer["rows"])
        assert answer["complete"] and not answer.get("estimated") and abs(got / kwh - 1) < 0.003, (question, got, kwh, answer.get("estimated"))
    return 1000 * statistics.median(times)


def measure(end: int) -> None:
    print("ms: register's feeder, fleet; power's feeder, fleet")
    for fleet, meters, _, cold_days in FLEETS:
        ranges = {
            "last hours": (end - 3 * HOUR, end - HOUR), "hot hour": (end - 2 * DAY, end - 2 * DAY + HOUR), "hot day": (end - 2 * DAY - 2 * HOUR, end - DAY - 2 * HOUR),
            "cold day": (end - 12 * DAY - 2 * HOUR, end - 11 * DAY - 2 * HOUR), "cold month": (end - (9 + cold_days) * DAY, end - 12 * DAY),
        }
        for name, (start, stop) in ranges.items():
            step = "1d" if stop - start > DAY else "1h"
            choices = {f"label=feeder:{fleet}1": FEEDER, f"prefix={fleet}/": meters}
            times = [
                milliseconds(f"field={field}&{choice}&step={step}&from={start}&to={stop}", chosen * KILOWATTS * (stop - start) / HOUR)
                for field in ("kwh", "load") for choice, chosen in choices.items() if start < stop
            ]
            if times:
                print(f"{fleet:6} {name:10}", *[f"{t:7.1f}" for t in times], flush=True)


fresh = not folder.exists()
folder.mkdir(exist_ok=True)
flags = ["--fields", "load,kwh"] if fresh else []
with (folder / "log").open("a") as log, subprocess.Popen(
    [program, "up", "--stores", "1", "--dir", folder / "cluster", "--http", URL.removeprefix("http://"), *flags], stdout=log, stderr=log
) as cluster:
    try:
        while not command("status", "--wait", "10s"):
            assert cluster.poll() is None, f"the cluster has ended; see {log.name}"
            time.sleep(0.5)
        if fresh:
            (folder / "end").write_text(str(int(time.time()) // HOUR * HOUR))
            load(int((folder / "end").read_text()))
        measure(int((folder / "end").read_text()))
    finally:
        cluster.terminate()
