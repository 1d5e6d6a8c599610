#!/usr/bin/env python3
"""A CSV row that has lost a middle cell is stored with its values under the wrong fields, and nothing says so.

Promise: only the row is refused for a wrong count of cells. docs/importing.md admits it.
Steps: import 20 rows with no flag. Every fourth has no temperature, and leaves that last cell out. One other row has lost its
voltage and that comma (the trigger).
Expected: that row is not stored shifted, or the import says that it filled up short rows.
Got: its load is stored as the voltage, and its temperature as the load. The exit status is 0. The right row is then a conflict.
Cause: internal/command/csvimport/short.go fill up every short row at its end, and count none.
"""
import re
from rig import *


def case() -> tuple[bool, str]:
    c, first, odd = Cluster(), now() // S - 600, 10
    rows = [["a", str(first + 15 * i), "230.5", "1.5", "21.5"][: 4 if i % 4 == 0 else 5] for i in range(20)]
    whole = ",".join(rows[odd])
    if TRIGGER:
        del rows[odd][2]
    header = "meter,time,voltage,load,temperature\n"
    with open(DIR + "/in.csv", "w") as f:
        f.write(header + "".join(",".join(row) + "\n" for row in rows))
    code, out = c.cli(f"import {DIR}/in.csv")
    out = out.replace(DIR + "/", "")
    count, _, answer = c.read()
    assert code in (0, 1) and count is not None, (out, answer)
    wrong = [r for r in answer["rows"] if r.get("voltage", 230.5) != 230.5 or r.get("load", 1.5) != 1.5]
    say("the right row, sent afterwards:", c.cli("write --format csv", stdin=header + whole + "\n"))
    told = bool(re.search(r"short|cells|fill|padded|shift", out, re.I))
    return not wrong or told, f"exit {code}; {count} rows are stored; wrong ones: {wrong}; it said: {out}"


run(case)
