#!/usr/bin/env python3
"""With --meter-tag hostname, PromQL must not find nothing for {hostname="h1"}, nor add all meters together for "by (hostname)".

An answer is exact, or says how it is not, or is refused.
Steps, with no fault:
1. Form a cluster with --meter-tag hostname, as TSBS needs. With TRIGGER=0 the tag is the default one.
2. Three meters report. Select one by that tag, leave one out by it, and group by it.
Expected: 1, 2 and 3 series, or else a warning or a refusal that names the right label.
"""
from rig import *

TAG = "hostname" if TRIGGER else "meter"


def case() -> tuple[bool, str]:
    c, at = Cluster(flags=f"--meter-tag {TAG}"), now() // S
    assert soon(lambda: c.send("".join(f"cpu,{TAG}=h{i} load={i} {at * S}\n" for i in (1, 2, 3)))[0] == 204, 30), "the write failed"
    wrong = []
    for query, expected in {f'load{{{TAG}="h1"}}': 1, f'load{{{TAG}!="h1"}}': 2, f"sum by ({TAG}) (load)": 3}.items():
        code, answer = call(f"{c.r.url}/api/v1/query?" + urllib.parse.urlencode({"query": query, "time": at + 1}))
        assert code in (200, 400, 422), answer
        if code == 200 and not answer.get("warnings") and not answer.get("infos") and len(answer["data"]["result"]) != expected:
            wrong.append(f"{query} gave {len(answer['data']['result'])} series for {expected}")
    return not wrong, "; ".join(wrong) or "each answer was right, or said why not"


run(case)
