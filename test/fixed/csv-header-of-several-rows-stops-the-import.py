#!/usr/bin/env python3
"""A solar inverter's export has a header of six rows, all before the first reading. With the columns given by position, the readings should be stored.

The cluster has a very long late window, so the file's dates do not matter. With TRIGGER=0, only the last of those rows is kept.
"""
from pathlib import Path
from rig import TRIGGER, run
from _files import writes_exactly

DATA = Path(__file__).with_suffix(".csv").read_bytes()
FLAGS = ["--meter", "roof", "--tz", "Europe/Amsterdam", "--column", "time=1,load=2", "--ignore", "3"]
WANT = [("roof", 1797235200, 20110), ("roof", 1797235500, 20185)]  # meter, Unix time, load

run(lambda: writes_exactly(DATA if TRIGGER else DATA[DATA.index(b"DD.MM"):], FLAGS, WANT))
