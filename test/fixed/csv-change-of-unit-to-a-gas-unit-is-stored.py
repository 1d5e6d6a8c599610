#!/usr/bin/env python3
"""A utility's download has electricity in kWh and gas in therms, in one layout. The import must name the unit, and store no gas as load.

With TRIGGER=0 the gas is in MJ.
"""
from rig import DIR, S, TRIGGER, Cluster, run

HEAD, UNIT = "TYPE,DATE,START TIME,END TIME,USAGE,UNITS\n", "therms" if TRIGGER else "MJ"
FILES = {
    "electric.csv": HEAD + "Electric usage,2026-07-13,22:00,22:59,0.52,kWh\nElectric usage,2026-07-13,23:00,23:59,0.47,kWh\n",
    "gas.csv": HEAD + f"Natural gas usage,2026-07-14,06:00,06:59,1.04,{UNIT}\nNatural gas usage,2026-07-14,07:00,07:59,2.08,{UNIT}\n",
}
FLAGS = ["--meter", "home", "--tz", "America/Los_Angeles", "--column", "time=START TIME,load=USAGE"]
OTHER = {1.04, 2.08}


def case() -> tuple[bool, str]:
    c = Cluster(flags="--hot-retention 7100d --cold-retention 7200d")
    for name, text in FILES.items():
        with open(f"{DIR}/{name}", "w", encoding="utf-8") as f:
            f.write(text)
    code, out = c.cli(["import", *(f"{DIR}/{name}" for name in FILES), *FLAGS])
    count, _, answer = c.read(from_=1767225600 * S)
    assert count is not None, answer
    got = {r["time"] // S: r["load"] for r in answer["rows"]}
    said = out.replace(DIR + "/", "")[-300:]
    mixed = sorted(v for v in got.values() if v in OTHER)
    return code == 1 and UNIT in out and not mixed, f"exit {code}, and {mixed} in the other unit are stored beside the first; it said: {said}"


run(case)
