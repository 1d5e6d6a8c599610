#!/usr/bin/env python3
"""The promise (docs/bulk-export.md): the files hold each row, and the DuckDB query there reads them. A meter with two tariffs has the registers day and
night. The export puts a column day into files under day=YYYY-MM-DD/. DuckDB then silently gives the folder's date in place of that register, and
pandas cannot read the export. A field cannot be renamed.

Cause: internal/server/bulkexport/plan.go names the folders, and internal/data/cluster/settings.go does not reserve that name.

Right: no column of a file has the name of its folder's key, whatever the case; or the field or the export is refused, or warned of. With TRIGGER=0,
the field is day_kwh.
"""
import glob, os, time
from rig import S, TRIGGER, Cluster, now, run, soon

FIELD = "day" if TRIGGER else "day_kwh"


def case() -> tuple[bool, str]:
    c = Cluster()
    code, out = c.cli(f"settings --add-fields {FIELD},night")
    if code != 0:
        return TRIGGER, "the field is refused: " + out
    at = now() // S - 3 * 86400
    assert soon(lambda: c.send(f"r,meter=a {FIELD}=1200.5,night=800.25 {at * S}\n")[0] == 204, 15), "the new fields were not taken"
    first, last = (time.strftime("%Y-%m-%d", time.gmtime(t)) for t in (at, at + 86400))
    code, out = c.cli(f"export http://{c.cold.ip}:7086/lake/x --from {first} --to {last}")
    if code != 0 or "warning" in out.lower():
        return TRIGGER and FIELD in out, f"exit {code}: {out}"
    [path] = glob.glob(f"{c.cold.dir}/lake/x/*/*.parquet")
    key = os.path.basename(os.path.dirname(path)).split("=")[0]
    with open(path, "rb") as f:
        data = f.read()
    footer = data[-8 - int.from_bytes(data[-8:-4], "little"):].lower()
    clash = b"\x18" + bytes([len(key)]) + key.lower().encode() in footer  # a name in the schema, as Thrift writes it
    return not clash, f"the folder's key is {key}, and the file {'has' if clash else 'lacks'} a column of that name"


run(case)
