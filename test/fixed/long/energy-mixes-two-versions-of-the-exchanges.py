#!/usr/bin/env python3
"""An answer of /v1/energy that is asked during an import of exchanges uses the old version for some meters, and the new one for others.

Promise: G1. An import of exchanges takes effect whole or not at all, and each answer uses one version.
Plain use: two meters have the same readings and the same exchange, but one reports every hour and the other only weekly. One
import after another sets both finals to 1100 or to 1200. With TRIGGER=0 they are always 1100.
"""
import threading
from rig import *

HOUR = 3600 * S


def order(c: Cluster, words: str | list[str], stdin: str = "") -> str:
    code, out = c.cli(words, stdin=stdin)
    assert code == 0, out
    return out


def store(c: Cluster, lines: list[str]) -> None:
    body = "\n".join(lines) + "\n"
    assert soon(lambda: c.send(body)[0] == 204, 30), c.send(body)


def table(c: Cluster, kind: str, text: str) -> None:
    """Imports labels or exchanges, whose times are in nanoseconds."""
    code, answer = call(f"{c.r.url}/v1/{kind}?precision=ns", text, timeout=60)
    assert code == 200, answer


def case() -> tuple[bool, str]:
    c, t = Cluster(flags="--fields kwh"), now() // HOUR * HOUR - 160 * HOUR
    order(c, "settings --field-kind kwh=register")
    table(c, "labels", "meter,_interval\nweekly,7d\n")
    store(c, [f"r,meter=hourly kwh={1000 if h <= 75 else 0} {t + h * HOUR}" for h in range(151)] + [f"r,meter=weekly kwh=1000 {t}", f"r,meter=weekly kwh=0 {t + 150 * HOUR}"])
    declare = lambda final: table(c, "exchanges", "meter,field,at,final,initial\n" + "".join(f"{m},kwh,{t + 76 * HOUR},{final},0\n" for m in ("hourly", "weekly")))
    declare(1100)
    end, seen, imports = time.time() + 30, [], 0

    def ask() -> None:
        while time.time() < end:
            a = c.get("/v1/energy", prefix="", field="kwh", by="meter", from_=t + 75 * HOUR, to=t + 76 * HOUR)[1]
            if a.get("complete") and not a.get("estimated"):
                hourly, weekly = (row["value"] for row in a["rows"])
                seen.append((round(1000 + hourly), round(1000 + 76 * weekly)))

    reader = threading.Thread(target=ask)
    reader.start()
    while time.time() < end:
        imports += 1
        declare(1100 + 100 * (imports % 2) if TRIGGER else 1100)
        time.sleep(0.1)
    reader.join()
    assert imports > 5 and len(seen) > 50, (imports, len(seen))
    wrong = [finals for finals in seen if finals[0] != finals[1]]
    return not wrong, f"{len(wrong)} of {len(seen)} answers beside {imports} imports fit no version; their finals: {sorted(set(wrong))}"


run(case)
