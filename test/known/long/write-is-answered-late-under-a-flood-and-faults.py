#!/usr/bin/env python3
"""Seven processes share two cores, 600 connections flood them, and faults follow each other. A few answers are recorded after the promised 4 s.

By their own count the routers take less. The program that makes the load is short of time too, and cannot always tell its own delay apart: see journal/door.md.
It is a race, and needs 4 quiet CPUs. With TRIGGER=0 there is no flood.
"""
from rig import *

LATE = "a write is answered within 4 s"
FLAGS = f"-for 100s -flood {600 * TRIGGER} -spread 16 -stores 4 -controls 0 -routers 2 -feeders 3 -longest 8s -cores 2"


def case() -> tuple[bool, str]:
    subprocess.run(["go", "build", "-o", DIR, "./tools/faultrun"], cwd=os.environ["WATTSHED_SRC"], check=True)
    done = subprocess.run([DIR + "/faultrun", "run", "-wattshed", BIN, *FLAGS.split()], cwd=DIR, capture_output=True, text=True, check=False)
    broken = [line.removeprefix("BROKEN ") for line in done.stdout.splitlines() if line.startswith("BROKEN")]
    assert all(line.endswith(LATE) for line in broken) and (broken or done.returncode == 0), (broken, done.stderr[-500:])
    return not broken, f"broken {broken[0]}" if broken else LATE


run(case)
