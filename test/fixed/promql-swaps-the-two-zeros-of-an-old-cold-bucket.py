#!/usr/bin/env python3
"""A bucket has 0 and then -0, and goes cold before cluster format 3. Its min_over_time was 0, as in Prometheus, and the summary
no longer shows that. The answer must say so.

With TRIGGER=0 this release makes it cold, and the answer must be exact, with no warning. Needs WATTSHED_RELEASES, as .ci/releases fills it.
"""
from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(flags="--late-window 10s --hot-retention 15s --cold-bucket 2s --cold-retention 1h --autopilot=false",
                binary=os.environ["WATTSHED_RELEASES"] + "/0e7b62a/wattshed" if TRIGGER else BIN)
    end = now() // (2 * S) * 2 * S - 2 * S
    assert c.send(f"r,meter=a voltage=0.0 {end - 3 * S // 2}\nr,meter=a voltage=-0.0 {end - S // 2}\n")[0] == 204
    assert soon(lambda: any("end" in r for r in c.get("/v1/readings", meter="a", from_=end - 2 * S, to=end)[1].get("rows", [])), 60)
    for n in c.nodes * TRIGGER:
        n.kill(signal.SIGTERM)
        n.binary = BIN
        n.start()
        time.sleep(2)
        c.settle(10)
    answer = call(f"{c.r.url}/api/v1/query?" + urllib.parse.urlencode({"query": "min_over_time(voltage[2s])", "time": end // S}))[1]
    least = answer["data"]["result"][0]["value"][1]
    warned = any("extreme of zero" in warning for warning in answer.get("warnings", []))
    return float(least) == 0 and warned if TRIGGER else least == "0" and not warned, f"the minimum is {least}, and warned is {warned}"


run(case)
