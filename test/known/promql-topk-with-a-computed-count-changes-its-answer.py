#!/usr/bin/env python3
"""Twenty meters have the same load. The same `topk` over the same settled time must always name the
same meters, also if its count is computed, as in "the top tenth".

With TRIGGER=0 the count is written as a number.
"""
from _edits import *


def case() -> tuple[bool, str]:
    c, at = Cluster(), now() // S // 60 * 60 - 1800
    assert c.send("".join(f"r,meter={m} load=5 {(at + t) * S}\n" for m in METERS[::5] for t in range(0, 600, 15)))[0] == 204
    query = f"topk({'scalar(count(load)) / 10' if TRIGGER else 2}, load * 1000)"
    answers = set()
    for _ in range(20):
        code, answer = call(c.r.url + "/api/v1/query_range?" + urllib.parse.urlencode({"query": query, "start": at + 60, "end": at + 540, "step": 60}))
        assert code == 200, answer
        answers.add(" ".join(sorted(s["metric"]["meter"] for s in answer["data"]["result"])))
    return len(answers) == 1, f"20 times `{query}` gave {len(answers)} answers: {sorted(answers)[:4]}"


run(case)
