#!/usr/bin/env python3
"""A meter that is read daily sends one false zero on the 1st. That month's energy is its whole register, with no break and no notice.

Promise: a false zero adds nothing, and counts in `breaks`.
Trigger: plain use, on default settings but for the field. The register rises by 10 kWh a day, from 1,500. The month is asked for
by itself, as for a bill. With TRIGGER=0 the false zero is on the 10th.
Expected: about 300 kWh, as the same month has with --step month over a longer range; or a break, an estimate or a warning.
Got: over 2,000 kWh, with "breaks":0, "unplaced":0 and "meters":1.
Cause: only readings within twice `hold` before the range are read (internal/storage/energy/integrator.go). So nothing shows
that the first one is false (rule.go), and the rise from it is plausible for a day.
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
    false = edge if TRIGGER else edge + 9 * 86400
    code, out = c.cli("import - --precision s", stdin="".join(f"r,meter=a kwh={(t != false) * (1500 + (t - start) // 8640)} {t}\n" for t in range(start, end + 1, 86400)))
    assert code == 0, out

    def ask(from_: int) -> tuple[dict, bool]:
        """The last month's row, and whether anything puts it in doubt."""
        command = f"query energy --meter a --field kwh --step month --from {spell(from_, '%F')} --to {spell(end, '%F')} --format json --url {c.r.url}"
        done = subprocess.run([BIN, *command.split()], capture_output=True, text=True)
        answer = json.loads(done.stdout)
        return answer["rows"][-1], bool(done.returncode or done.stderr or any(answer.get(key) for key in ("breaks", "estimated", "warnings")))

    (row, told), (longer, _) = ask(edge), ask(start)
    return row["value"] <= 320 or told, f"the month by itself is {row}; in a longer range its value is {longer['value']}"


run(case)
