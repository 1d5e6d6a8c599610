#!/usr/bin/env python3
"""JSON that is sent without `--format json`, even from a file called readings.json, is refused with "a tag is not key=value; put a backslash before a comma".
`write` adds that it "looks like CSV". Nothing names JSON or the flag. It
costs most in `wattshed consume`, which refuses the whole topic and commits its offsets, so that a second run with `--format json` reads nothing.

Right: the readings are stored, or the refusal names JSON. With TRIGGER=0, the flag is given.
"""
import time

from rig import DIR, TRIGGER, Cluster, run


def case() -> tuple[bool, str]:
    c = Cluster()
    stamp, path = int(time.time() * 1000), DIR + "/readings.json"
    with open(path, "w") as f:
        f.write(f'{{"meter":"a","time":{stamp},"load":1.25}}\n{{"meter":"b","time":{stamp},"load":2}}\n')
    code, out = c.cli(["write", path] + ["--format", "json"] * (not TRIGGER))
    said = out.replace(path, "FILE")
    return code == 0 or "json" in said.lower(), f"exit {code}; it said: {said[-400:]}"


run(case)
