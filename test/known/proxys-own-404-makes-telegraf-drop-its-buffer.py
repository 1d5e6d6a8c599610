#!/usr/bin/env python3
"""nginx in front of the routers answers 404 for 8 s. Telegraf, on deploy/telegraf.conf, drops every reading that it had confirmed.

With TRIGGER=0 nginx answers 503. Needs $WATTSHED_SRC, nginx and Telegraf.
"""
from rig import *


def nginx(rule: str) -> subprocess.Popen:
    temps = "".join(f"{kind}_temp_path {DIR}/{kind};" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
    with open(DIR + "/nginx.conf", "w") as f:
        f.write(f"daemon off; master_process off; pid {DIR}/pid; events {{}} http {{ access_log off; {temps} server {{ listen 127.0.0.1:8080; location / {{ {rule}; }} }} }}")
    return spawn(["nginx", "-e", "stderr", "-c", DIR + "/nginx.conf"], DIR + "/nginx.log")


def case() -> tuple[bool, str]:
    c = Cluster()
    proxy = nginx("return 404" if TRIGGER else "return 503")
    spawn(["telegraf", "--config", os.environ["WATTSHED_SRC"] + "/deploy/telegraf.conf"], DIR + "/telegraf.log",
          env={"PATH": os.environ["PATH"], "WATTSHED_URL": "http://127.0.0.1:8080", "TELEGRAF_STATE": DIR})
    post = lambda meters: call("http://127.0.0.1:8094/telegraf", json.dumps([{"meter": m, "time": now() // 10**6, "load": 1} for m in meters]))[0] == 204
    assert soon(lambda: post(METERS), 30)
    time.sleep(8)
    proxy.kill()
    proxy.wait()
    nginx(f"proxy_pass {c.r.url}")
    assert post(["z"]) and soon(lambda: c.read(prefix="z")[0], 60)
    stored = c.read()[0] - 1
    with open(DIR + "/telegraf.log") as f:
        return stored == len(METERS), f"{stored} of {len(METERS)} confirmed readings are stored; {[line for line in f if 'dropped' in line][:1]}"


run(case)
