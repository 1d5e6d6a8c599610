#!/usr/bin/env python3
"""A Green Button CSV leaves out its empty NOTES cell on every row. That column is not imported, so the rows should be stored.

The cluster has a very long late window, so the file's dates do not matter. With TRIGGER=0, the header has no NOTES.
"""
from pathlib import Path
from rig import TRIGGER, run
from _files import writes_exactly

DATA = Path(__file__).with_suffix(".csv").read_bytes()
FLAGS = ["--meter", "home", "--tz", "America/New_York", "--column", "time=START TIME,load=USAGE (kWh)", "--ignore", "END TIME"]
WANT = [("home", 1797235200, 0.43), ("home", 1797238800, 0.44), ("home", 1797242400, 0.45)]  # meter, Unix time, load

run(lambda: writes_exactly(DATA if TRIGGER else DATA.replace(b",NOTES", b""), FLAGS, WANT))
