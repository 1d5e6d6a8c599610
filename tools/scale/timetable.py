#!/usr/bin/env python3
"""Prints where the time of a run on many hosts went, as Markdown tables, from the files of sample.py.

    timetable.py LOGS FROM TO

LOGS is searched for those files. FROM and TO are Unix seconds.
"""
import json
import re
import sys
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

ROLES = {"c": "Control", "s": "Stores", "r": "Routers"}
WAITS = {
    "A write: its upload": 'write_stage_duration_seconds_bucket{stage="upload"',
    "… in the queue": 'write_stage_duration_seconds_bucket{stage="queue"',
    "… being parsed": 'write_stage_duration_seconds_bucket{stage="parse"',
    "… at the door": 'write_stage_duration_seconds_bucket{stage="door"',
    "… until the step": 'write_stage_duration_seconds_bucket{stage="step"',
    "… until its last call's answer": 'write_stage_duration_seconds_bucket{stage="calls"',
    "A call to a group, at the caller": 'call_duration_seconds_bucket{call="write"',
    "The same, within the store": 'answer_duration_seconds_bucket{call="write"',
    "A sync": "sync_duration_seconds_bucket{",
    "A page of a query, at the caller": 'call_duration_seconds_bucket{call="query"',
    "The same page, within the store": 'answer_duration_seconds_bucket{call="query"',
}
ANSWERS = WAITS["The same, within the store"]
COLUMNS = ("Computing", "Sending", "On disk", "Stolen", "Waiting", "Messages/s", "Resent packets/s", "Points applied/s")


@dataclass
class Host:
    name: str
    seconds: int
    gained: Counter[str]  # by each counter

    def row(self) -> list[float]:
        """Returns the COLUMNS. Sending is the kernel's time and that of other processes, such as a tunnel."""
        g = self.gained
        sending = g["user"] + g["nice"] - g["own_user"] + g["system"] + g["irq"] + g["softirq"]
        times = [g["own_user"], sending, g["iowait"], g["steal"], g["idle"]]
        counts = [g["peer_sent_messages_total"] + g["peer_received_messages_total"], g["resent"], g["points_applied_total"]]
        return [100 * t / sum(times) for t in times] + [count / self.seconds for count in counts]

    def busy(self) -> float:
        return 100 - self.row()[COLUMNS.index("Waiting")]


def read(path: Path, begin: int, end: int) -> Host:
    samples = [json.loads(line) for line in path.read_text().splitlines()]
    samples = [s for s in samples if begin <= s["at"] <= end and "peer_sent_messages_total" in s]
    host = Host(path.stem, 0, Counter())
    for before, after in zip(samples, samples[1:], strict=False):
        restarted = after["peer_sent_messages_total"] < before["peer_sent_messages_total"]
        if not restarted:
            host.seconds += after["at"] - before["at"]
            host.gained.update({key: value - before.get(key, 0) for key, value in after.items()})
    return host


def quantile(hosts: list[Host], histogram: str, share: float) -> float:
    """Returns milliseconds, by a straight line within the class. It is 0 if nothing was counted."""
    within: Counter[float] = Counter()
    for host in hosts:
        within.update({float(re.findall(r'le="(.*?)"', key)[0]): n for key, n in host.gained.items() if key.startswith(histogram)})
    wanted, low, below = share * within[float("inf")], 0.0, 0
    for bound in sorted(within):
        if within[bound] >= wanted > 0:
            return 1000 * (low if bound == float("inf") else low + (bound - low) * (wanted - below) / (within[bound] - below))
        low, below = bound, within[bound]
    return 0


def table(heads: list[str], rows: list[tuple[str, list[float]]]) -> None:
    print(f"| {' | '.join(heads)} |\n|---|{'--:|' * (len(heads) - 1)}")
    for name, figures in rows:
        print(f"| {name} | {' | '.join(f'{x:,.0f}' if x >= 10 else f'{x:.1f}' for x in figures)} |")
    print()


def mean_row(hosts: list[Host]) -> list[float]:
    return [sum(column) / len(hosts) for column in zip(*(host.row() for host in hosts), strict=True)]


def main(logs: str, begin: str, end: str) -> None:
    hosts = [read(path, int(begin), int(end)) for path in Path(logs).rglob("*.samples")]
    hosts = sorted((host for host in hosts if host.seconds), key=Host.busy)
    rows = []
    for letter, role in ROLES.items():
        if alike := [host for host in hosts if host.name[0] == letter]:
            most = max(1, len(alike) * 9 // 10)
            rows += [(f"{role}, but the busiest tenth", mean_row(alike[:most])), (f"{role}, the busiest", alike[-1].row())]
    table(["Hosts, % of their time", *COLUMNS], rows)

    shares = (0.5, 0.9, 0.99, 0.999)
    waits = [(name, [quantile(hosts, histogram, share) for share in shares]) for name, histogram in WAITS.items()]
    table(["Wait, ms", "Half", "90%", "99%", "99.9%"], [(name, figures) for name, figures in waits if figures[0]])

    leaders = sorted((host for host in hosts if quantile([host], ANSWERS, 0.5)), key=lambda host: quantile([host], ANSWERS, 0.99))
    places = {"The middle one": len(leaders) // 2, "At 90%": len(leaders) * 9 // 10, "The last but one": -2, "The last": -1}
    rows = []
    for place, index in places.items():
        host = leaders[index]
        answers = [quantile([host], ANSWERS, share) for share in (0.5, 0.99)]
        rows.append((f"{place}, {host.name}", [*answers, quantile([host], WAITS["A sync"], 0.99), *host.row()]))
    table([f"The {len(leaders)} stores that took writes", "Answers: half, ms", "99%", "Syncs: 99%", *COLUMNS], rows)


if __name__ == "__main__":
    main(*sys.argv[1:])
