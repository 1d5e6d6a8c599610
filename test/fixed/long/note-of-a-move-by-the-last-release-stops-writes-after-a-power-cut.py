#!/usr/bin/env python3
"""K3, L6, O15: stores take live points after a power cut that control does not survive, also in a cluster that an earlier release formed.

Under 4c6f07b7 the bucket is moved as the manual says: copy, --cold-url, copy. A rolling restart then upgrades the cluster.
After a power cut, all nodes but control return. TRIGGER=0 upgrades first, and then moves the bucket.
"""
from rig import *


def move_bucket(c: Cluster) -> None:
    copy = ["cp", "-an", f"{c.cold.dir}/wattshed/.", f"{c.cold.dir}/moved/"]
    subprocess.run(copy)
    code, out = c.cli(f"settings --cold-url {c.cold_url.replace('/wattshed', '/moved')} --yes")
    assert code == 0, out
    c.load(5)
    subprocess.run(copy)
    assert c.settle(60)


def upgrade(c: Cluster) -> None:
    upgrade_to(c, os.environ["WATTSHED_RELEASES"] + "/8f602b28/wattshed", 5)
    upgrade_to(c, BIN, 6)


def upgrade_to(c: Cluster, binary: str, format: int) -> None:
    c.binary = binary
    for n in c.nodes:
        n.kill(signal.SIGTERM)
        n.binary = binary
        n.start()
        assert soon(lambda: call(n.url + "/ready")[0] == 200, 30) and c.settle(60)
    assert soon(lambda: any(n.log(f"format={format}") for n in c.control), 60), "the format did not rise"


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, binary=os.environ["WATTSHED_RELEASES"] + "/4c6f07b7/wattshed")
    c.load(2)
    for step in (move_bucket, upgrade) if TRIGGER else (upgrade, move_bucket):
        step(c)
    c.load(5)
    assert c.settle(60)
    say("health:", c.status()["health"], "; the bucket has", [name for name in os.listdir(c.cold.dir + "/moved") if "-left-" in name])

    for n in c.nodes:
        n.pause()
    for n in c.nodes:
        n.kill()
    for n in c.stores + c.routers:
        n.start()
    time.sleep(10)  # past the last horizon
    if soon(lambda: c.write()[1] == 204, 50):
        return True, "live points are stored"
    _, code, answer = c.write()
    read, problems = c.read()[1], sorted({p["kind"] for p in c.status().get("problems") or []})
    for n in c.control:
        n.start()
    assert soon(lambda: c.write()[1] == 204, 60), "writes do not resume with control either"
    return False, f"after 60 s a write gets a {code} {[r['reason'] for r in answer.get('refused', [])]} and a read a {read}, with {problems}, until control returns"


run(case)
