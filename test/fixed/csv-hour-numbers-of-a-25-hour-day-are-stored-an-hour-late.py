#!/usr/bin/env python3
"""Spanish distributors number a day's hours from 1 to 24, and to 25 when the clocks go back. Hour N must be stored N hours after midnight.

Each value here is its hour's number. With TRIGGER=0, it is an ordinary day.
"""
from datetime import datetime

from rig import TRIGGER, run
from _files import import_files

DAY, HOURS = (25, 25) if TRIGGER else (24, 24)
FILES = {"curva.csv": "CUPS;Fecha;Hora;Consumo_kWh\n" + "".join(f"ES00000001XX;{DAY}/10/2026;{h};{h},0\n" for h in range(1, HOURS + 1))}
FLAGS = ["--tz", "Europe/Madrid", "--time-format", "%d/%m/%Y %H", "--column", "meter=CUPS,date=Fecha,time=Hora,load=Consumo_kWh"]
MIDNIGHT = int(datetime.fromisoformat(f"2026-10-{DAY}T00:00+02:00").timestamp())


def case() -> tuple[bool, str]:
    code, got, said = import_files(FILES, FLAGS)
    wrong = [int(v) for t, v in got.items() if t != MIDNIGHT + 3600 * v]
    held = not wrong and len(got) == HOURS and code == 0
    return held, f"exit {code}; {len(got)} of {HOURS} rows are stored, {len(wrong)} of them at a wrong time; it said: {said[-300:]}"


run(case)
