#!/usr/bin/env python3
"""A grant of a token waits in a paused router, and is repeated at a second. The token is revoked, and must stay so when the first wakes.

The paused router holds one copy with the grant's ticket, and one with none. TRIGGER=0 sends the grant only to the second router.
"""
import hashlib, ssl

from rig import *


def case() -> tuple[bool, str]:
    c = Cluster(routers=2, start=False)
    r1, r2 = c.routers
    secrets, c.cold_url = c.dir + "/secrets", c.cold_url.replace("http:", "https:")
    for n in [c.cold] + c.nodes:
        subprocess.run([BIN, "credentials", "--out", secrets, "--roles", n.roles or "cold-store", n.ip], check=True, capture_output=True)
        n.url = n.url.replace("http:", "https:")
    tls, admin = ssl.create_default_context(cafile=secrets + "/ca.crt"), open(secrets + "/admin.token").read().strip()
    os.environ.update(dict(line.strip().split("=") for line in open(secrets + "/cold.env")), WATTSHED_CA=secrets + "/ca.crt", WATTSHED_TOKEN=admin)
    for n in [c.cold] + c.nodes:
        n.start("--credentials", f"{secrets}/hosts/{n.ip}")
    c.form()

    def connect(via: Node) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(via.ip, 8086, context=tls, timeout=2)

    def ask(conn: http.client.HTTPSConnection, token: str, method: str = "GET", path: str = "/v1/tokens", body: str | None = None, ticket: str = "") -> int:
        try:
            conn.request(method, path, body, {"Authorization": "Bearer " + token, "Wattshed-Ticket": ticket})
            answer = conn.getresponse()
            answer.read()
            return answer.status
        except OSError:
            conn.close()
            return 0

    secret = os.urandom(24).hex()
    grant = ("PUT", "/v1/tokens/ci", json.dumps({"scope": "admin", "sha256": hashlib.sha256(secret.encode()).hexdigest()}))
    kept, bare, asking = connect(r1), connect(r1), connect(r2)
    assert ask(kept, admin) == ask(bare, admin) == 200
    asking.request("GET", "/v1/ticket", headers={"Authorization": "Bearer " + admin})
    ticket = json.load(asking.getresponse())["ticket"]
    r1.pause()
    if TRIGGER:
        assert ask(kept, admin, *grant, ticket) == ask(bare, admin, *grant) == 0
    assert soon(lambda: ask(connect(r2), admin, *grant, ticket) == 200, 10)
    assert ask(connect(r2), secret) == 200
    code, out = c.cli("token revoke ci", via=r2)
    assert code == 0 and soon(lambda: ask(connect(r2), secret) == 401, 5), out
    time.sleep(4)
    r1.resume()
    time.sleep(4)
    code = ask(connect(r2), secret)
    return code == 401, f"the revoked token gets a {code} for a call that needs the admin scope"


run(case)
