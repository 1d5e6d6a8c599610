"""What the scripts on exports share: a bucket some way off, and what a user does with one."""
import http.server, re, threading
from rig import *

DAY = 86400 * S


def front(ip: str, to: str, before: Callable[[str, str], tuple[int, bytes] | None]) -> None:
    """An S3 front end on ip:7086. before(method, path) runs once a request has arrived whole. It may wait, or give the answer."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def serve(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if own := before(self.command, self.path):
                status, headers, data = own[0], [("Content-Type", "application/xml"), ("Content-Length", str(len(own[1])))], own[1]
            else:
                upstream = http.client.HTTPConnection(to, 7086)
                upstream.request(self.command, self.path, body, {k: v for k, v in self.headers.items() if k.lower() != "expect"})
                answer = upstream.getresponse()
                data = answer.read()
                status, headers = answer.status, [h for h in answer.getheaders() if h[0].lower() != "transfer-encoding"]
                if not answer.getheader("Content-Length"):
                    headers.append(("Content-Length", str(len(data))))
                upstream.close()
            self.send_response_only(status)
            for header in headers:
                self.send_header(*header)
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(data)

        do_GET = do_PUT = do_HEAD = do_DELETE = serve

        def log_message(self, *_: object) -> None:
            pass

    http.server.ThreadingHTTPServer.request_queue_size = 256
    server = http.server.ThreadingHTTPServer((ip, 7086), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def names(bucket: str, folder: str) -> list[str]:
    """The objects under a folder of a bucket, which is given as a URL."""
    text = call(f"{bucket}?list-type=2&prefix={urllib.parse.quote(folder)}/")[1].get("message", "")
    assert "<IsTruncated>true" not in text
    return [urllib.parse.unquote_plus(key)[len(folder) + 1:] for key in re.findall(r"<Key>(.*?)</Key>", text)]


def empty(bucket: str, folder: str) -> None:
    """As `aws s3 rm --recursive`."""
    for name in names(bucket, folder):
        call(f"{bucket}/{folder}/{urllib.parse.quote(name)}", method="DELETE")


def download(bucket: str, folder: str, to: str) -> list[str]:
    """Copies a folder's Parquet files, and returns their paths."""
    paths = []
    for name in names(bucket, folder):
        if name.endswith(".parquet"):
            paths.append(f"{to}/{name}")
            os.makedirs(os.path.dirname(paths[-1]), exist_ok=True)
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{bucket}/{folder}/{urllib.parse.quote(name)}") as r, open(paths[-1], "wb") as f:
                f.write(r.read())
    return paths


def duck(sql: str) -> list[dict]:
    done = subprocess.run(["duckdb", "-json", "-c", sql], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout or "[]")


def date(at: int) -> str:
    return time.strftime("%Y-%m-%d", time.gmtime(at // S))


def history(c: Cluster, days: int) -> tuple[int, int, int]:
    """Imports a point an hour for each meter, up to two days ago. Returns the range and the number of points."""
    to = now() // DAY * DAY - 2 * DAY
    lines = [f"r,meter={m} voltage=230,load=1 {t}\n" for t in range(to - days * DAY, to, 3600 * S) for m in c.meters]
    code, out = c.cli("import", stdin="".join(lines))
    assert code == 0, out
    return to - days * DAY, to, len(lines)
