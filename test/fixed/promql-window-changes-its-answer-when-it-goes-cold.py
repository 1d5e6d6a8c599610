#!/usr/bin/env python3
"""PromQL must warn of a window that an earlier release made cold, for a meter that reports on round times.

Promise: min_over_time and sum_over_time over whole cold buckets are exact.
Steps: with buckets of 2 s, a meter reports each second on the second. One reading, at the end of the window, is a dip.
The window is asked for while it is hot. The release of cluster format 1 makes it cold (the trigger; without it, this one
does), the cluster is upgraded, and it is asked for again. Needs WATTSHED_RELEASES, as .ci/releases fills it.
Expected: the same answers, or a warning, since that summary does not show where its points lay. A meter whose stamps are on no edge is
answered exactly. Without the trigger nothing warns.
"""
from rig import *


def ask(c: Cluster, expression: str, at: int) -> tuple[int, list[float], dict]:
    code, answer = call(f"{c.r.url}/api/v1/query?" + urllib.parse.urlencode({"query": expression, "time": at // S}))
    return code, [float(s["value"][1]) for s in answer.get("data", {}).get("result", [])], answer


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 10s --hot-retention 15s --cold-bucket 2s --cold-retention 1h --autopilot=false",
                binary=os.environ["WATTSHED_RELEASES"] + "/0e7b62a/wattshed" if TRIGGER else BIN)
    end = now() // (2 * S) * 2 * S - 2 * S
    values = {-3: 230, -2: 260, -1: 230, 0: 180, 1: 230}
    for meter, shift in ("edge", 0), ("plain", -S // 2):
        assert c.send("".join(f"r,meter={meter} voltage={v} {end + i * S + shift}\n" for i, v in values.items()))[0] == 204
    questions = [f'{f}_over_time(voltage{{meter="{m}"}}[2s])' for m in ("edge", "plain") for f in ("min", "max", "sum")]
    hot = [ask(c, q, end)[1] for q in questions]
    assert hot == [[180], [230], [410]] * 2, hot

    def is_cold() -> bool:
        rows = c.get("/v1/readings", prefix="", from_=end - 4 * S, to=end + 2 * S)[1].get("rows")
        return bool(rows) and all("end" in r for r in rows)

    assert soon(is_cold, 60)
    for n in c.nodes * TRIGGER:
        n.kill(signal.SIGTERM)
        n.binary = BIN
        n.start()
        time.sleep(2)
        c.settle(10)
    wrong = []
    for q, before in zip(questions, hot):
        code, after, answer = ask(c, q, end)
        warned = any("edge" in warning for warning in answer.get("warnings", []))
        if after != before and not (warned and "edge" in q) or warned and not TRIGGER:
            wrong.append(f"{q} was {before}, and is {after} (status {code}, warnings {answer.get('warnings')})")
    return not wrong, "; ".join(wrong) or "the answers are the same in both tiers"


run(case)
