#!/usr/bin/env python3
"""A utility's download has electricity in kWh and gas in therms, in one layout. The import must name the unit, and store no gas as load.

With TRIGGER=0 the gas is in MJ.
"""
from rig import TRIGGER, run
from _files import import_files

HEAD, UNIT = "TYPE,DATE,START TIME,END TIME,USAGE,UNITS\n", "therms" if TRIGGER else "MJ"
FILES = {
    "electric.csv": HEAD + "Electric usage,2026-07-13,22:00,22:59,0.52,kWh\nElectric usage,2026-07-13,23:00,23:59,0.47,kWh\n",
    "gas.csv": HEAD + f"Natural gas usage,2026-07-14,06:00,06:59,1.04,{UNIT}\nNatural gas usage,2026-07-14,07:00,07:59,2.08,{UNIT}\n",
}
FLAGS = ["--meter", "home", "--tz", "America/Los_Angeles", "--column", "time=START TIME,load=USAGE"]
OTHER = {1.04, 2.08}


def case() -> tuple[bool, str]:
    code, got, said = import_files(FILES, FLAGS)
    mixed = sorted(v for v in got.values() if v in OTHER)
    return code == 1 and UNIT in said and not mixed, f"exit {code}, and {mixed} in the other unit are stored beside the first; it said: {said[-300:]}"


run(case)
