#!/usr/bin/env python3
"""With credentials, control is recovered from a store that missed a revocation and a delete. Of the survivors only a router knows them, and
it is not believed. Once they are taken the token must be refused, before the other stores return and after.

TRIGGER=0 stops that store after the order, so `recover` asks nothing.
"""
import http.client, json, os, shutil, ssl, subprocess, time, urllib.parse
from rig import BIN, TRIGGER, Cluster, Node, run, soon
from _recovery import asked, calm, recover_without


class Secure(Cluster):
    """A cluster whose processes all have --credentials, each host with its own roles."""

    def __init__(self) -> None:
        super().__init__(start=False)
        secrets, self.cold_url = self.dir + "/secrets", self.cold_url.replace("http:", "https:")
        for n in [self.cold] + self.nodes:
            subprocess.run([BIN, "credentials", "--out", secrets, "--roles", n.roles or "cold-store", n.ip], check=True, capture_output=True)
            shutil.copytree(f"{secrets}/hosts/{n.ip}", n.dir + ".credentials")
            n.url = n.url.replace("http:", "https:")
        self.tls, self.admin = ssl.create_default_context(cafile=secrets + "/ca.crt"), open(secrets + "/admin.token").read().strip()
        os.environ.update(dict(line.strip().split("=") for line in open(secrets + "/cold.env")), WATTSHED_CA=secrets + "/ca.crt", WATTSHED_TOKEN=self.admin)
        for n in [self.cold] + self.nodes:
            self.up(n)
        self.form()

    def up(self, n: Node) -> None:
        n.start("--credentials", n.dir + ".credentials")

    def ask(self, path: str, body: str | None = None, token: str = "") -> tuple[int, dict]:
        conn = http.client.HTTPSConnection(self.r.ip, 8086, context=self.tls, timeout=30)
        try:
            conn.request("GET" if body is None else "POST", path, body, {"Authorization": "Token " + (token or self.admin)})
            answer = conn.getresponse()
            code, text = answer.status, answer.read()
        except (OSError, http.client.HTTPException) as e:
            return 0, {"message": repr(e)}
        finally:
            conn.close()
        return code, json.loads(text) if text.startswith(b"{") else {"message": text.decode(errors="replace")}

    def get(self, path: str, via: Node | None = None, **params: object) -> tuple[int, dict]:
        return self.ask(path + "?" + urllib.parse.urlencode({"precision": "ns", **{k.rstrip("_"): v for k, v in params.items()}}))

    def send(self, lines: str, via: Node | None = None) -> tuple[int, dict]:
        return self.ask("/api/v2/write", lines)


def case() -> tuple[bool, str]:
    c = Secure()
    s1, s2, s3 = c.stores
    made = subprocess.run([BIN, "token", "create", "leaked", "--scope", "admin", "--url", c.r.url], capture_output=True, text=True, check=True)
    leaked = made.stdout.split()[0]
    assert soon(lambda: c.ask("/v1/edits", token=leaked)[0] == 200, 10)
    c.load(3)
    time.sleep(2)

    if TRIGGER:
        s1.kill()
        time.sleep(2)
    for command in "token revoke leaked", "delete --meter a00 --yes":
        code, out = c.cli(command)
        assert code == 0, out
    assert soon(lambda: c.ask("/v1/edits", token=leaked)[0] == 401, 10)
    time.sleep(5)
    if not TRIGGER:
        s1.kill()

    s2.kill()
    s3.kill()
    c.up(s1)
    time.sleep(5)
    recovered, out = recover_without(c, "s2,s3")
    assert recovered and asked(out) == TRIGGER, out
    time.sleep(5)
    assert c.ask("/v1/edits", token=leaked)[0] == 401
    c.up(s2)
    c.up(s3)
    calm(c, 90)
    code, erased = c.ask("/v1/edits", token=leaked)[0], c.read(prefix="a00")[0]
    return code == 401 and erased == 0, f"With every disk back, the revoked token gets {code} on an admin's call. A complete read has {erased} erased readings. Health {c.status().get('health')}."


run(case)
