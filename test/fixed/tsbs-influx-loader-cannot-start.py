#!/usr/bin/env python3
"""The InfluxDB loader of TSBS lists the databases, reads results[0].series[0], and creates one with a count of replicas. Each must get a 200.

With TRIGGER=0 only a plain CREATE DATABASE is sent.
"""
from rig import *


def case() -> tuple[bool, str]:
    c, refused = Cluster(), []
    for statement in ["show databases", "CREATE DATABASE benchmark WITH REPLICATION 1"] if TRIGGER else ["CREATE DATABASE benchmark"]:
        code, answer = call(f"{c.r.url}/query?" + urllib.parse.urlencode({"q": statement}))
        assert code, answer
        if code != 200 or statement == "show databases" and not answer["results"][0].get("series"):
            refused.append(f"{code} for {statement}")
    return not refused, "; ".join(refused) or "each statement was answered"


run(case)
