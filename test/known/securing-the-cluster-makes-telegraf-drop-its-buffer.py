#!/usr/bin/env python3
"""A running cluster is restarted with --credentials. Telegraf still has the http:// URL, gets a 400, and drops all that it held.

Promise: deploy/telegraf.conf ("Readings wait on disk until they are stored, so neither an outage nor a restart of Telegraf drops any").
Steps: Telegraf runs on the supplied file. All nodes are stopped, and Telegraf confirms 500 readings meanwhile. The nodes start with
credentials. 10 s later (TRIGGER=0: before they start), Telegraf is stopped, and it is started again with the https:// URL, the CA and a token.
Expected: the 500 are stored. A missing token, a wrong CA or a closed port all keep them.
Got: none is. Telegraf's log says "will be dropped: 400 Bad Request".
Cause: a TLS port answers plain HTTP with a 400 (internal/server/front/loan.go). Telegraf's InfluxDB outputs take any 4xx but 401,
403, 413 and 429 for a final refusal of the batch (plugins/outputs/influxdb_v2/http.go, writeBatch).
Needs Telegraf 1.38.4 on PATH, and the source in $WATTSHED_SRC.
"""
from rig import *

COUNT = 500


def case() -> tuple[bool, str]:
    c, secrets = Cluster(), DIR + "/secrets"
    os.makedirs(DIR + "/state")
    send = lambda meters: call("http://127.0.0.1:8094/telegraf", json.dumps([{"meter": m, "time": now() // 10**6, "voltage": 230.1} for m in meters]))[0]
    stored = lambda prefix: c.cli(f"query --prefix {prefix} --format csv")[1].count("230.1")

    def telegraf(**env: str) -> subprocess.Popen:
        proc = spawn(["telegraf", "--config", os.environ["WATTSHED_SRC"] + "/deploy/telegraf.conf"], DIR + "/telegraf.log",
                     env={"PATH": os.environ["PATH"], "TELEGRAF_STATE": DIR + "/state", "WATTSHED_URL": c.r.url, **env})
        assert soon(lambda: send(["first"]) == 204, 30)
        return proc
    collector = telegraf()
    assert soon(lambda: stored("first"), 20)
    for n in c.nodes:
        n.kill(signal.SIGTERM)
    assert send([f"held{i:03}" for i in range(COUNT)]) == 204
    time.sleep(8)
    if not TRIGGER:
        collector.terminate()
    for n in c.nodes:
        subprocess.run([BIN, "credentials", "--out", secrets, "--roles", n.roles, n.ip], check=True, capture_output=True)
        n.url = n.url.replace("http:", "https:")
        n.start("--credentials", f"{secrets}/hosts/{n.ip}")
    with open(secrets + "/admin.token") as token:
        os.environ.update(WATTSHED_CA=secrets + "/ca.crt", WATTSHED_TOKEN=token.read().strip())
    assert c.settle(60)
    time.sleep(10)
    collector.terminate()
    assert collector.wait(60) == 0
    telegraf(WATTSHED_CA=os.environ["WATTSHED_CA"], WATTSHED_TOKEN=os.environ["WATTSHED_TOKEN"])
    assert soon(lambda: stored("first") > 1, 30)
    soon(lambda: stored("held") == COUNT, 15)
    with open(DIR + "/telegraf.log") as log:
        dropped = [line[21:].strip() for line in log if "dropped" in line]
    return stored("held") == COUNT, f"{stored('held')} of {COUNT} confirmed readings are stored; Telegraf said: {dropped[:1]}"


run(case)
