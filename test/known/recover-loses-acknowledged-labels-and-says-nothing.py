#!/usr/bin/env python3
"""The promise: an acknowledged import of labels holds, no last copy is deleted, and a loss closes only once proved complete.

Default settings. Three stores, with control apart.
1. All meters are on feeder F1. Store s1 stops.
2. An import moves them to F2, and is acknowledged as version 2. Within a second, s2 and s3 are killed.
3. The operator starts s1, and runs `recover --without s2,s3`. Then s2 and s3 come back on their own disks.
Health is ok, no loss is listed, and the copies that had the import are removed. Every meter is on F1 again, at version 1.
A query by feeder puts all points under F1, and says "complete":true.

TRIGGER=0 kills s2 and s3 five seconds after the answer.
"""
import glob, time
from rig import TRIGGER, Cluster, call, now, run, say

from _recovery import calm, problems, recover_without

METERS = [f"{a}{i:02}" for a in "abcdefghij" for i in range(3)]


def case() -> tuple[bool, str]:
    c = Cluster(apart=True, meters=METERS)
    s1, s2, s3 = c.stores

    def label(feeder: str) -> int:
        code, answer = call(c.r.url + "/v1/labels", "meter,feeder\n" + "".join(f"{m},{feeder}\n" for m in METERS), timeout=60)
        assert code == 200, answer
        return answer["version"]

    def in_a_manifest(version: int) -> bool:
        return any(f'"label_version":{version}'.encode() in open(path, "rb").read() for path in glob.glob(c.cold.dir + "/wattshed/*/1/manifest-*"))

    c.load(2)
    label("F1")
    time.sleep(3)
    s1.kill()
    time.sleep(2)
    c.load(1)
    # The group puts its next manifest within a second. If that beats the fault, the meters move once more.
    for feeder in "F2", "F3", "F4", "F5", "F6":
        for n in s2, s3:
            n.resume()
        time.sleep(1.4)
        version = label(feeder)
        time.sleep(0 if TRIGGER else 5)
        for n in s2, s3:
            n.pause()
        time.sleep(0.1)
        if not TRIGGER or not in_a_manifest(version):
            break
    for n in s2, s3:
        n.kill()

    s1.start()
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered, out
    c.load(5)
    s2.start()
    s3.start()
    calm(c, 90)

    answer = c.get("/v1/aggregate", prefix="", by="feeder", from_=0, to=now())[1]
    feeders = {r["labels"]["feeder"]: r["count"] for r in answer.get("rows", [])}
    shown = call(c.r.url + "/v1/labels?meter=a00")[1]
    say(c.cli("recover --dry-run")[1][:300])
    seen = (f"Version {version} put all meters on {feeder}. With every disk back, the labels are at version {shown.get('version')}, and the points by feeder are "
            f"{feeders}, complete={answer.get('complete')}. Health {c.status().get('health')}, problems {sorted(problems(c))}, "
            f"{len(glob.glob(c.dir + '/s?/aside/*'))} copies kept.")
    return not answer.get("complete") or set(feeders) == {feeder}, seen


run(case)
