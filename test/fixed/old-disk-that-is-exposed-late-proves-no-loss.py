#!/usr/bin/env python3
"""A store returns on an old disk that only control can expose, while control is cut off, and catches up. A second store then returns on an
old disk, and control exposes the first.

Two disks are then set aside at once, so a loss cannot be ruled out. It must not be called proven, and every point must be served.
With TRIGGER=0 the second store returns on its own disk, and no loss is declared.
"""
from _doubts import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, flags="--partitions 1 --autopilot=false")
    first, second, third = c.stores
    c.load(2)
    end = now()
    first.kill()
    subprocess.run(["cp", "-a", first.dir, first.dir + ".old"], check=True)
    cut([first], [second, third])
    first.start()
    time.sleep(8)  # Only control sees this boot.
    first.kill()
    first.put_back()
    heal()
    cut(c.control, [*c.stores, c.r])
    first.start()
    time.sleep(4)
    second.kill()
    subprocess.run(["cp", "-a", second.dir, second.dir + ".old"], check=True)
    second.start()
    time.sleep(4)
    second.kill()
    if TRIGGER:
        second.put_back()
    second.start()
    time.sleep(2)
    heal()

    spans = []
    wrong = watch(c, end, 1, 20, lambda answer: spans.extend(answer.get("lost", [])))[0]
    assert first.log("it is an old copy") and bool(second.log("it is an old copy")) == TRIGGER, "the old disks were not exposed"
    proven = any(span["proven"] for span in spans)
    whole = heals(c, end) and missing(c, end) == 0
    return whole and not wrong and not proven and (TRIGGER or not spans), f"a loss was declared: {bool(spans)}, and called proven: {proven}; all points are served: {whole}"


run(case)
