#!/usr/bin/env python3
"""After one recent reading is corrected, the meter's other readings that come on time are posted as late.

Promise: a reading that arrives within the late window counts as posted at its own timestamp; `late=only` omits those.

Steps:
1. Meter `a01` has a reading of now. `import --replace` corrects it. With TRIGGER=0 nothing is corrected.
2. A reading that is 5 s older arrives, well within the late window of 20 s. No edit has touched it.
3. The feed is read around its timestamp, and then with `late=only`.

The range that holds its timestamp is complete without it. It comes 5 s later, and `late=only` lists it.
So a consumer that reads on-time data with `/v1/readings`, and adds `late=only`, counts it twice.
The short late window only saves time. On the defaults the same holds for readings up to 15 minutes old.

Cause: a correction claims its meter's time from the start of the hour (internal/storage/hot/annex/precedence.go). Every write in a
claim is stored as a late point (internal/role/store/write.go), with the time of storing as its posted time.
"""
import time

from rig import S, TRIGGER, Cluster, now, run, say, soon


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 20s")
    if now() % (3600 * S) < 10 * S:
        time.sleep(10)
    t = now() // S * S
    assert c.send(f"r,meter=a01 load=1 {t}\n")[0] == 204
    if TRIGGER:
        with open(c.dir + "/fix.lp", "w") as f:
            f.write(f"r,meter=a01 load=2 {t}\n")
        code, out = c.cli(f"import --replace --yes {c.dir}/fix.lp")
        assert code == 0, out
    early = t - 5 * S
    assert c.send(f"r,meter=a01 load=7 {early}\n")[0] == 204
    assert now() < early + 15 * S, "the reading was not on time"

    def feed(to: int, **more: str) -> dict:
        return c.get("/v1/changes", meter="a01", from_=early - S, to=to, **more)[1]

    end = now() + 2 * S
    assert soon(lambda: feed(end).get("complete"), 60)
    own = [r for r in feed(early + S)["rows"] if r["time"] == early]
    late = [r for r in feed(end, late="only")["rows"] if r["time"] == early]
    say(own, late)
    return len(own) == 1 and not late, f"the range of its timestamp gives the on-time reading {len(own)} times, and late=only {len(late)} times"


run(case)
