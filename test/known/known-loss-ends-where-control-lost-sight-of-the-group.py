#!/usr/bin/env python3
"""A known loss ends too early if control could not hear the group before it. Reads of the later lost time say `complete`.

Promise: a read of a known loss says so; `recover --dry-run` says what is given up. Found by seed 3000910283.

Steps, on default settings, with control on three nodes of its own:
 1. Write. Take an image of the three stores' disks. Write a little more.
 2. Cut the stores off from control for 25 s. Writes go on and are acknowledged, as promised. (TRIGGER=0: no cut.)
 3. Stop the stores, put the images back, mend the cut and start them. The router and control stay up, and writes go on.
 4. Control sees that the disks are old, rebuilds the groups and declares a known loss.
 5. Read the last 10 s before the stop. The answer must have every acknowledged point, or must not say `complete`.

Cause: internal/role/control/recover.go ends the loss at the horizon of the moment when control first saw no leader
(vacancies.go). Control sees no leader of a group that it cannot hear, though that group goes on. losses.go then cuts
the losses that the router's last acknowledgment and the copies show to the same end.
"""
import threading, time
from rig import S, TRIGGER, Cluster, cut, heal, now, run, say, snapshot, soon


def case() -> tuple[bool, str]:
    c = Cluster(apart=True)
    c.load(3)
    snapshot(c.stores)
    c.load(4)
    if TRIGGER:
        cut(c.control, c.stores)
    began = now()
    c.load(25)
    stopped = now()
    owed = {p for p in c.acked if stopped - 10 * S <= p[1] < stopped}
    assert len(owed) > 1000, f"only {len(owed)} points were acknowledged in the last 10 s"
    for n in c.stores:
        n.kill()
    for n in c.stores:
        n.put_back()
    heal()
    for n in c.stores:
        n.start()
    done = threading.Event()

    def keep_writing() -> None:
        while not done.wait(0.2):
            c.write()

    writer = threading.Thread(target=keep_writing, daemon=True)
    writer.start()
    assert soon(lambda: any(p["kind"] == "points_lost" for p in c.status().get("problems") or []), 90), "no loss was declared"
    assert soon(lambda: c.write()[1] == 204, 90), "writes did not resume"
    time.sleep(30)  # for salvage, the cold store and the router to show all that they know
    done.set()
    writer.join()
    say("the stores stopped at", time.strftime("%H:%M:%S", time.gmtime(stopped / S)), "and the 25 s began at", time.strftime("%H:%M:%S", time.gmtime(began / S)))
    say(c.cli("recover --dry-run")[1].split("These copies")[0])
    count, code, answer = c.read(stopped - 10 * S, stopped)
    seen = f"{len(owed)} points were acknowledged in the last 10 s. A read of that time gives status {code}, complete={answer.get('complete')}, {len(answer.get('rows') or [])} rows"
    return count is None or count >= len(owed), seen


run(case)
