#!/usr/bin/env python3
"""A register's rise across the edge of a month is in neither month's answer, and both say that nothing is unplaced.

Promise: a rise longer than `hold` counts in a row, or else in `unplaced`; an answer is whole or says that it is not.
Trigger: plain use, on default settings but for the field. Three meters use 1 kWh an hour. One was silent for three days around
the 1st. One is read daily at 06:00. One reports every 15 minutes, and its first reading of the month is 1 s late.
Each month's energy is asked for by itself, as for a bill. With TRIGGER=0 all report every 15 minutes.
Expected: the two months add up to the answer for both together, or one of them tells of energy that it leaves out.
Got: 72, 24 and 0.25 kWh are in neither. Both say "unplaced":0 and "complete":true, and the command prints no notice.
Cause: a rise that crosses an end of the range is dropped (internal/role/query/energy.go). A reading further out than `hold`,
or twice that before the range, is not even read (internal/storage/energy/integrator.go).
"""
import calendar, json, subprocess, time

from _files import spell
from rig import BIN, TRIGGER, Cluster, run


def case() -> tuple[bool, str]:
    c = Cluster(flags="--fields kwh")
    code, out = c.cli("settings --field-kind kwh=register")
    assert code == 0, out
    month = time.gmtime().tm_year * 12 + time.gmtime().tm_mon - 1
    start, edge, end = (calendar.timegm((m // 12, m % 12 + 1, 1, 0, 0, 0)) for m in range(month - 3, month))
    steady = range(start + 420, end, 900)
    times = {
        "silent": [t for t in steady if not edge - 2 * 86400 + 420 < t < edge + 86400],
        "daily": range(start + 6 * 3600, end, 86400),
        "late": [t + (t == edge + 420) for t in steady],
    }
    code, out = c.cli("import - --precision s", stdin="".join(f"r,meter={m} kwh={(t - start) / 3600:.3f} {t}\n" for m in times for t in (times[m] if TRIGGER else steady)))
    assert code == 0, out

    def ask(meter: str, from_: int, to: int) -> tuple[float, bool]:
        """The energy, and whether anything says that some is left out."""
        command = f"query energy --meter {meter} --field kwh --from {spell(from_, '%F')} --to {spell(to, '%F')} --format json --url {c.r.url}"
        done = subprocess.run([BIN, *command.split()], capture_output=True, text=True)
        answer = json.loads(done.stdout)
        told = done.returncode or done.stderr or answer.get("unplaced") or answer.get("warnings") or not answer.get("complete")
        return sum(row["value"] for row in answer["rows"]), bool(told)

    unsaid = {}
    for meter in times:
        (first, told_first), (second, told_second) = ask(meter, start, edge), ask(meter, edge, end)
        unsaid[meter] = 0 if told_first or told_second else round(ask(meter, start, end)[0] - first - second, 6)
    return not any(unsaid.values()), f"the kWh that are in neither month, with no word of them: {unsaid}"


run(case)
