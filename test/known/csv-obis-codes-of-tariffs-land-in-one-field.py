#!/usr/bin/env python3
"""A column has the OBIS codes 1.8.1 and 2.8.1, of imported and exported energy. The import stores both in one field, and exits 0.

With TRIGGER=0 the codes are 1.8.0 and 2.8.0.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, day = Cluster(flags="--fields kwh"), time.strftime("%Y-%m-%d", time.gmtime(time.time() - 2 * 86400))
    rows = "".join(f"a,{day} {i:02}:00,{1 + i % 2}.8.{int(TRIGGER)},{[5000, 300][i % 2] + i}\n" for i in range(24))
    code, out = c.cli("import - --tz UTC", stdin="meter,time,OBIS-Kennzahl,kwh\n" + rows)
    return code != 0, f"exit {code}: {out}; the first readings are {c.read()[2]['rows'][:2]}"


run(case)
