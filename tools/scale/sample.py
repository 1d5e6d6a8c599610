#!/usr/bin/env python3
"""Prints a line of JSON every 10 s with this host's counters and those of the node on it. timetable.py reads the lines.

    sample.py PID_FILE [URL]

The file names the process whose time is told apart from the rest of the host's, and URL is its HTTP port.
"""
import json
import os
import re
import sys
import time
import urllib.request
from pathlib import Path

PERIOD = 10
TICK = os.sysconf("SC_CLK_TCK")
STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
WANTED = re.compile(r"^wattshed_(?!budget_ceiling)\S*(?: \S+)+$", re.M)


def host() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    tcp = dict(zip(names, counts, strict=True))
    seconds = {state: int(count) / TICK for state, count in zip(STATES, ticks, strict=False)}
    return seconds | {"packets": int(tcp["OutSegs"]), "resent": int(tcp["RetransSegs"]), "cores": os.cpu_count() or 1}


def process(pid_file: Path) -> dict[str, float]:
    fields = Path(f"/proc/{int(pid_file.read_text())}/stat").read_text().rpartition(")")[2].split()
    return {"own_user": int(fields[11]) / TICK, "own_system": int(fields[12]) / TICK}


def metrics(url: str) -> dict[str, float]:
    with urllib.request.urlopen(url + "/metrics", timeout=PERIOD / 2) as answer:
        lines = WANTED.findall(answer.read().decode())
    return {name.removeprefix("wattshed_"): float(value) for name, _, value in (line.rpartition(" ") for line in lines)}


def main(pid_file: str, url: str = "") -> None:
    while True:
        time.sleep(PERIOD - time.time() % PERIOD)
        sample = {"at": round(time.time())} | host()
        try:
            sample |= process(Path(pid_file)) | (metrics(url) if url else {})
        except OSError as error:  # A fault may have stopped the node.
            print(error, file=sys.stderr)
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
