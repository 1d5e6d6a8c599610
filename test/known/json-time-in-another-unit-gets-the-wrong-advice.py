#!/usr/bin/env python3
"""A JSON reading's `time` is in milliseconds by default. One in Unix seconds is refused with "try precision=us", which cannot work: it needs `s`.
`wattshed consume --format json` puts the same advice in its dead letters.

Right: the precision that the refusal advises stores the reading. With TRIGGER=0, the reading is a line.
"""
import re, time

from rig import TRIGGER, Cluster, call, run


def case() -> tuple[bool, str]:
    c = Cluster()
    stamp = int(time.time())
    path, body = ("/v1/write/json", f'{{"meter":"a","time":{stamp},"load":1}}') if TRIGGER else ("/write", f"r,meter=a load=1 {stamp}")
    status, answer = call(c.r.url + path, body)
    assert status == 422, answer
    advice = re.search(r"precision=(\w+)", answer["message"])
    if not advice:
        return False, f"it names no unit: {answer['message']}"
    status, _ = call(f"{c.r.url}{path}?precision={advice[1]}", body)
    return status == 204, f"it advises precision={advice[1]}, and that gets a {status}; the time is in s"


run(case)
