#!/usr/bin/env python3
"""Committed pieces with hot points are never let go. They take all of a store's 1,024 slots, and every cold import then gets a 507.

Promise: docs/formats/imports.md (copies stay "within half of those limits";
staged points "go when the piece ends"; after a 507, drop the piece and send smaller ones). Default settings, no fault.

1. A program begins one import, and sends one piece of month-old readings.
2. It sends 1,098 small pieces of two-day-old readings, and commits each before the next, so none stays open. With TRIGGER=0 it sends 18.
3. It sends another cold piece, and an operator imports 100 cold rows with the command. Both should be stored.
"""
from rig import S, TRIGGER, Cluster, call, now, run, say

DAY = 86400 * S


def case() -> tuple[bool, str]:
    c, today = Cluster(), now() // DAY * DAY
    edits = c.r.url + "/v1/edits"
    edit = f"{edits}/{call(edits, {'request_id': 'x', 'kind': 'import'})[1]['edit']}"

    def send(piece: int, meters: list[str], ages: list[int]) -> tuple[int, dict]:
        body = "".join(f"r,meter={m} load=1 {today - age * DAY + piece * S}\n" for m in meters for age in ages)
        for _ in range(30):
            code, answer = call(f"{edit}/points?piece={piece}", body)
            if code not in (0, 503):
                break
        for _ in range(30):
            if call(f"{edit}/commit", {"piece": piece, "staged": answer.get("staged", 0)})[1].get("done"):
                break
        else:
            assert code != 200, "a piece was never committed"
        return code, answer

    assert send(1, c.meters, [30])[0] == 200
    for piece in range(2, 1100 if TRIGGER else 20):
        code, answer = send(piece, c.meters, [2])
        assert code == 200, answer
    say(piece, "pieces are committed, and none is open")
    code, answer = send(5000, c.meters, [31])
    exit_code, out = c.cli("import - --retry-for 20s", stdin="".join(f"r,meter={m} load=1 {today - 40 * DAY}\n" for m in c.meters))
    return code == 200 and exit_code == 0, f"a cold piece of 100 points gets {code} {answer.get('message', '')}. `wattshed import` of 100 rows exits {exit_code}: {out} Health is {c.status().get('health')}."


run(case)
