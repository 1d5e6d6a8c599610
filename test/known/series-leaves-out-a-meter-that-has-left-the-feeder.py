#!/usr/bin/env python3
"""A series has the labels that the expression names as of each sample, and a switched meter is two series in a window.

Meter a goes from feeder F1 to F2 in the middle of the range. A query of voltage{feeder="F1"} over that range has it, but /api/v1/series
and the values of `meter` for the same selector and range do not, and give no warning. With TRIGGER=0 it stays on F1.
"""
from rig import *

HOUR = 3600
BASE = int(time.time()) // 86400 * 86400 - 86400


def case() -> tuple[bool, str]:
    c = Cluster()
    moved = f"a,{BASE + HOUR},F2\n" * TRIGGER
    assert c.cli("labels import - --time-format unix", stdin=f"meter,from,feeder\na,,F1\n{moved}b,,F1\n")[0] == 0
    assert c.cli("write", stdin="".join(f"r,meter={m} voltage=229 {t * S}\n" for m in "ab" for t in range(BASE, BASE + 2 * HOUR, 60)))[0] == 0

    def ask(path: str, **params: object) -> object:
        code, answer = call(f"{c.r.url}/api/v1/{path}?" + urllib.parse.urlencode({"start": BASE, "end": BASE + 2 * HOUR, **params}))
        assert code == 200, answer
        return answer["data"]

    selector = 'voltage{feeder="F1"}'
    drawn = [s["metric"] for s in ask("query_range", query=selector, step=300)["result"]]
    assert [s["meter"] for s in drawn] == ["a", "b"], drawn
    series, meters = ask("series", **{"match[]": selector}), ask("label/meter/values", **{"match[]": selector})
    return series == drawn and meters == ["a", "b"], f"a query has the meters a and b; the series are {series}, and the values {meters}"


run(case)
