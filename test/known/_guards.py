"""What the scripts on memory and tokens share."""
from rig import *
import datetime, ssl, threading

MB = 1 << 20


def rss(node: Node) -> int:
    """The resident memory of a node's process in MB, or 0 if it has ended."""
    try:
        return int(open(f"/proc/{node.proc.pid}/statm").read().split()[1]) * 4096 // MB
    except (OSError, IndexError):
        return 0


class Watch:
    """Notes the peak memory of some nodes, and kills any that passes the cap, in MB."""

    def __init__(self, nodes: list[Node], cap: int) -> None:
        self.nodes, self.cap, self.peak, self.killed = nodes, cap, {n.name: 0 for n in nodes}, []
        threading.Thread(target=self._run, daemon=True).start()

    def _run(self) -> None:
        while True:
            for n in self.nodes:
                now_mb = rss(n)
                self.peak[n.name] = max(self.peak[n.name], now_mb)
                if now_mb > self.cap and n.proc.poll() is None:
                    n.proc.kill()
                    if n.name not in self.killed:
                        self.killed.append(n.name)
            time.sleep(0.01)


def at_once(count: int, work: Callable[[int], object]) -> list:
    """Runs work(0), work(1) and so on, each in a thread of its own, and returns the results."""
    results: list = [None] * count

    def one(i: int) -> None:
        results[i] = work(i)

    threads = [threading.Thread(target=one, args=(i,), daemon=True) for i in range(count)]
    for t in threads:
        t.start()
    for t in threads:
        t.join()
    return results


def drain(node: Node, path: str, timeout: float = 120) -> tuple[int, int, str]:
    """Reads an answer and throws it away. Returns its status, its size and its end."""
    conn = http.client.HTTPConnection(node.ip, 8086, timeout=timeout)
    code, size, end = 0, 0, b""
    try:
        conn.request("GET", path)
        answer = conn.getresponse()
        code = answer.status
        while chunk := answer.read(1 << 20):
            size, end = size + len(chunk), (end + chunk)[-300:]
    except (OSError, http.client.HTTPException) as e:
        return 0, size, repr(e)
    finally:
        conn.close()
    return code, size, end.decode(errors="replace").strip()


def spell(nanos: int) -> str:
    return datetime.datetime.fromtimestamp(nanos // S, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


class Secure(Cluster):
    """A formed cluster whose processes all have --credentials, each host with its own roles."""

    def __init__(self, flags: str = "", **options: object) -> None:
        super().__init__(start=False, **options)
        self.secrets, self.cold_url = self.dir + "/secrets", self.cold_url.replace("http:", "https:")
        for n in [self.cold] + self.nodes:
            subprocess.run([BIN, "credentials", "--out", self.secrets, "--roles", n.roles or "cold-store", n.ip], check=True, capture_output=True)
            n.url = n.url.replace("http:", "https:")
        self.tls = ssl.create_default_context(cafile=self.secrets + "/ca.crt")
        self.admin = open(self.secrets + "/admin.token").read().strip()
        os.environ.update(dict(line.strip().split("=") for line in open(self.secrets + "/cold.env")), WATTSHED_CA=self.secrets + "/ca.crt", WATTSHED_TOKEN=self.admin)
        for n in [self.cold] + self.nodes:
            self.up(n)
        self.form(flags)

    def up(self, n: Node) -> None:
        n.start("--credentials", f"{self.secrets}/hosts/{n.ip}")

    def connect(self, via: Node | None = None, timeout: float = 30) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection((via or self.r).ip, 8086, context=self.tls, timeout=timeout)

    def ask(self, path: str, body: str | None = None, token: str | None = None, via: Node | None = None, method: str = "", timeout: float = 30) -> tuple[int, dict]:
        conn, token = self.connect(via, timeout), self.admin if token is None else token
        try:
            conn.request(method or ("GET" if body is None else "POST"), path, body, {"Authorization": "Token " + token} if token else {})
            answer = conn.getresponse()
            code, text = answer.status, answer.read()
        except (OSError, http.client.HTTPException) as e:
            return 0, {"message": repr(e)}
        finally:
            conn.close()
        return code, json.loads(text) if text.startswith(b"{") else {"message": text.decode(errors="replace")}

    def get(self, path: str, via: Node | None = None, **params: object) -> tuple[int, dict]:
        return self.ask(path + "?" + urllib.parse.urlencode({"precision": "ns", **{k.rstrip("_"): v for k, v in params.items()}}, doseq=True), via=via)

    def send(self, lines: str, via: Node | None = None) -> tuple[int, dict]:
        return self.ask("/api/v2/write", lines, via=via)
