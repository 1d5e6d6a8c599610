#!/usr/bin/env python3
"""A key that may write, read, list and delete under one prefix of a bucket, and may not ask about the bucket, must be able to back up there.

Needs minio and curl. With TRIGGER=0 the key may list the whole bucket.
"""
import re
from rig import *

MINIO, ROOT = "http://127.0.9.1:9000", "root-id:root-secret"


def s3(key: str, token: str, *args: str) -> tuple[int, str]:
    header = ["-H", f"x-amz-security-token: {token}"] if token else []
    service = "sts" if "Action=AssumeRole" in args else "s3"
    payload = ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"] if service == "s3" else []
    out = subprocess.run(["curl", "-s", "--noproxy", "*", "-w", "\n%{http_code}", "--aws-sigv4", f"aws:amz:us-east-1:{service}", "--user", key,
                          *header, *payload, *args], capture_output=True, text=True).stdout
    return int(out.rsplit("\n", 1)[1]), out


def case() -> tuple[bool, str]:
    user, password = ROOT.split(":")
    spawn(["minio", "server", "--quiet", "--certs-dir", DIR + "/certs", "--address", MINIO[7:], DIR + "/minio"], DIR + "/minio.log",
          env={**os.environ, "MINIO_ROOT_USER": user, "MINIO_ROOT_PASSWORD": password, "MINIO_BROWSER": "off", "MINIO_UPDATE": "off"})
    assert soon(lambda: s3(ROOT, "", "-X", "PUT", MINIO + "/backups")[0] == 200, 60), "MinIO did not start"
    listing = {"Effect": "Allow", "Action": ["s3:ListBucket", "s3:ListBucketVersions"], "Resource": ["arn:aws:s3:::backups"]}
    if TRIGGER:
        listing["Condition"] = {"StringLike": {"s3:prefix": ["grid/*"]}}
    policy = {"Version": "2012-10-17", "Statement": [listing, {"Effect": "Allow", "Action": ["s3:*"], "Resource": ["arn:aws:s3:::backups/grid/*"]}]}
    code, out = s3(ROOT, "", "-d", "Action=AssumeRole", "-d", "Version=2011-06-15", "--data-urlencode", "Policy=" + json.dumps(policy), MINIO + "/")
    assert code == 200, out
    key_id, secret, token = (re.search(f"<{tag}>(.*?)<", out)[1] for tag in ("AccessKeyId", "SecretAccessKey", "SessionToken"))
    rights = [s3(f"{key_id}:{secret}", token, *args)[0] for args in (
        ["-X", "PUT", "-d", "x", MINIO + "/backups/grid/x"], [MINIO + "/backups/grid/x"],
        [MINIO + "/backups/?list-type=2&prefix=grid%2F"], ["-X", "DELETE", MINIO + "/backups/grid/x"])]
    assert rights == [200, 200, 200, 204], rights

    c = Cluster(start=False)
    for n in [c.cold, *c.nodes]:
        n.start(env={"AWS_ACCESS_KEY_ID": key_id, "AWS_SECRET_ACCESS_KEY": secret, "AWS_SESSION_TOKEN": token} if n in c.stores else None)
    c.form()
    c.load(1)
    code, out = c.cli(f"backup --to {MINIO}/backups/grid")
    return code == 0, f"the key can put, get, list and delete under grid/; backup exits {code}: {out[-260:]}"


run(case)
