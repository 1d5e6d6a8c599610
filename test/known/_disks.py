"""What the scripts on disks share: disks of their own, and a bucket that misbehaves."""
import fcntl, http.client, http.server, os, struct, subprocess, threading, time
from typing import Callable
from rig import DIR, S, Cluster, Node, soon


def iso(t: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(t // S)) + f".{t % S:09}Z"


def import_history(c: Cluster, meters: list[str], value: float = 230, days_ago: int = 30) -> tuple[int, str]:
    """Imports ten readings of each meter into cold time."""
    first, file = (int(time.time()) // 86400 - days_ago) * 86400 * S, f"{c.dir}/history-{time.time_ns()}.csv"
    with open(file, "w") as f:
        f.write("meter,time,voltage\n" + "".join(f"{m},{iso(first + i * 900 * S)},{value}\n" for m in meters for i in range(10)))
    return c.cli(["import", file])


class Disk:
    """A file system of its own, on a loop device, at a node's folder."""

    def __init__(self, node: Node, megabytes: int = 400, kind: str = "xfs") -> None:
        self.dir, self.image = node.dir, f"{DIR}/{node.cluster.net}-{node.name}.img"
        with open(self.image, "w") as f:
            f.truncate(megabytes << 20)
        subprocess.run([f"mkfs.{kind}", "-q", *(["-b", "4096", "-m", "0", "-N", "32768", "-J", "size=16"] if kind == "ext4" else []), self.image], check=True)
        os.makedirs(self.dir)
        self.mount()
        if kind == "ext4":
            os.rmdir(self.dir + "/lost+found")

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop,discard", self.image, self.dir], check=True)

    def unmount(self) -> None:
        assert soon(lambda: subprocess.run(["umount", self.dir], capture_output=True).returncode == 0, 30)

    def lose_power(self) -> None:
        """Shuts the file system down without flushing its journal."""
        assert os.path.ismount(self.dir)
        fd = os.open(self.dir, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
        os.close(fd)

    def damage_folder(self, folder: str) -> None:
        """Zeroes one sector of a folder's own block. The file system must be ext4, and not in use."""
        self.unmount()
        block = subprocess.run(["debugfs", "-R", f"blocks /{folder}", self.image], capture_output=True, text=True).stdout.split()[0]
        with open(self.image, "r+b") as f:
            f.seek(int(block) * 4096)
            f.write(bytes(512))
        self.mount()

    def fill(self, leave: int) -> None:
        """Another program takes all but so many bytes."""
        stat = os.statvfs(self.dir)
        fd = os.open(self.dir + "/filler", os.O_RDWR | os.O_CREAT)
        size, more = os.fstat(fd).st_size, stat.f_bavail * stat.f_frsize - leave
        while more >= 4096:
            try:
                os.posix_fallocate(fd, size, more)
                break
            except OSError:
                more -= 64 << 10
        os.close(fd)

    def free(self) -> None:
        if os.path.exists(self.dir + "/filler"):
            os.remove(self.dir + "/filler")


class Front:
    """An HTTP proxy in front of a cluster's cold store. `judge` gets each request's method, path and body, and a function that passes it on.
    It returns that function's answer, a status of its own, or None to close the connection."""

    def __init__(self, c: Cluster) -> None:
        self.judge: Callable = lambda method, path, body, send: send()
        front = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_: object) -> None:
                pass

            def serve(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                method, path, headers = self.command, self.path, {k: v for k, v in self.headers.items() if k.lower() != "expect"}

                def send() -> tuple | None:
                    link = http.client.HTTPConnection(c.cold.ip, 7086, timeout=30)
                    try:
                        link.request(method, path, body, headers)
                        answer = link.getresponse()
                        return answer.status, answer.getheaders(), answer.read()
                    except (OSError, http.client.HTTPException):
                        return None
                    finally:
                        link.close()

                answer = front.judge(method, path, body, send)
                if answer is None:
                    self.close_connection = True
                    return
                if isinstance(answer, int):
                    text = b"<Error><Code>%s</Code><Message>Try later.</Message></Error>" % (b"SlowDown" if answer == 503 else b"InternalError")
                    answer = answer, [("Content-Type", "application/xml"), ("Content-Length", str(len(text)))], text * (method != "HEAD")
                self.send_response_only(answer[0])
                for k, v in answer[1]:
                    if k.lower() not in ("transfer-encoding", "connection"):
                        self.send_header(k, v)
                if not any(k.lower() == "content-length" for k, _ in answer[1]):
                    self.send_header("Content-Length", str(len(answer[2])))
                self.end_headers()
                self.wfile.write(answer[2])

            do_GET = do_PUT = do_HEAD = do_DELETE = do_POST = serve

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size, daemon_threads = 512, True

            def handle_error(self, *_: object) -> None:
                pass

        threading.Thread(target=Server((c.cold.ip, 9086), Handler).serve_forever, daemon=True).start()
        c.cold_url = f"http://{c.cold.ip}:9086/wattshed"
