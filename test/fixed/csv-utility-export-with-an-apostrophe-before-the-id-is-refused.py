#!/usr/bin/env python3
"""Smart Meter Texas marks each id as text with an apostrophe, as others do with ="007". No digit is lost, so the rows should be stored.

The cluster has a very long late window, so the file's dates do not matter. With TRIGGER=0, the apostrophes are left out.
"""
from pathlib import Path
from rig import TRIGGER, run
from _files import writes_exactly

DATA = Path(__file__).with_suffix(".csv").read_bytes()
FLAGS = ["--tz", "America/Chicago", "--column", "meter=ESIID,date=USAGE_DATE,time=USAGE_START_TIME,load=USAGE_KWH", "--ignore", "USAGE_END_TIME"]
WANT = [("10000000000000001", 1797235200, 0.311), ("10000000000000001", 1797236100, 0.298)]  # meter, Unix time, load

run(lambda: writes_exactly(DATA if TRIGGER else DATA.replace(b"'", b""), FLAGS, WANT))
