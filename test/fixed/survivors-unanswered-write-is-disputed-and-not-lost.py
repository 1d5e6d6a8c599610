#!/usr/bin/env python3
"""A leader logs a write that no other store gets, and restarts. Its point is sent again with another value, and the group is then rebuilt.

That disk looks just as if the write had been acknowledged. The group must keep the acknowledged value, dispute the other, and call
nothing lost. With TRIGGER=0 the point is sent again with the same value, and nothing is disputed.
"""
from _doubts import *


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, meters=["a00"], flags="--partitions 1 --autopilot=false")
    c.load(3)
    deposed, at, value = c.by(c.partitions()[0]["leader"]), now(), 222 if TRIGGER else 111
    dead, survivor = others = [n for n in c.stores if n is not deposed]
    for n in others:
        n.pause()
    threading.Thread(target=send, args=(c, at, 111), daemon=True).start()
    time.sleep(0.2)
    for n in *others, c.r, deposed:
        n.kill()
    cut([deposed], others)
    for n in c.r, *c.stores:
        n.start()
    assert soon(lambda: send(c, at, value) == 204, 30), "the next leader takes no write"
    power_cut(others)
    survivor.start()
    assert soon(lambda: c.cli(f"recover --without {dead.name}")[0] == 0 and any(n.log(f"survivor={survivor.name}") for n in c.control), 40), "no rebuilding"
    heal()
    Node(c, "s4", "store").start()

    def healed(answer: dict) -> bool:
        return bool(answer.get("complete")) and not {"awaiting_proof", "copy_aside", "points_lost"} & set(problems(c)) and "unverified" not in doubts(answer)

    c.acked = {("a00", at)}
    wrong, kinds, _ = watch(c, at + 1, value, 20, lambda answer: "disputed" in doubts(answer))
    answer = watch(c, at + 1, value, 30, healed)[2]
    listed = [(d["stored"]["voltage"], d["other"]["voltage"]) for d in c.get("/v1/disputes")[1]["disputes"]]
    if listed:
        assert c.cli("disputes --keep stored --yes")[0] == 0
    last = c.read(at, at + 1)[2]
    values = [row["voltage"] for row in last.get("rows", [])]
    held = not wrong and listed == [(222, 111)] * TRIGGER and ("disputed" in kinds) == TRIGGER and certain(last) and values == [value]
    return held, f"disputed: {listed}; declared lost: {answer.get('lost')}; the point ends with {values}, and the problems are {problems(c)}"


run(case)
