#!/usr/bin/env python3
"""A sound gzip file with zeros after its end is refused as damaged, though `gzip -t` passes it.

Promise: gzip is unpacked, and only a cut or damaged file sends nothing.
Steps: fill a gzip file up to a block of 512 bytes with zeros (the trigger), as `dd conv=sync` and tapes do. Import it, and write it.
Expected: all rows are stored. Got: exit 1, "damaged", and nothing is stored.
Cause: internal/command/lines/unpack.go. The zeros are read as the header of a further member.
"""
import gzip
from rig import *


def case() -> tuple[bool, str]:
    c, first, seen, held = Cluster(), now() // S - 600, [], True
    for command in ("import", "write"):
        path = f"{DIR}/{command}.csv.gz"
        data = gzip.compress(("meter,time,load\n" + "".join(f"{command},{first + i},1.5\n" for i in range(100))).encode())
        with open(path, "wb") as f:
            f.write(data + bytes((512 - len(data) % 512) * TRIGGER))
        subprocess.run(["gzip", "-t", path], check=True)
        code, out = c.cli([command, path])
        count = c.read(prefix=command)[0]
        held &= (code, count) == (0, 100)
        seen.append(f"{command} exits {code}, {count} of 100 rows are stored, and it said: {out.replace(DIR + '/', '')}")
    return held, "; ".join(seen)


run(case)
