"""What the scripts on imports and corrections share."""
import queue, socket, threading, time

S = 10**9
DAY = 86400 * S


def iso(t: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(t // S)) + f".{t % S:09}Z"


class FarLink:
    """A TCP forwarder that delays what its clients send by `delay` seconds. It drops and changes nothing."""

    def __init__(self, listen: tuple[str, int], target: tuple[str, int]) -> None:
        self.delay, self.target = 0.0, target
        self.server = socket.create_server(listen)
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            near = self.server.accept()[0]
            try:
                far = socket.create_connection(self.target)
            except OSError:
                near.close()
                continue
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                held: queue.Queue = queue.Queue()
                threading.Thread(target=self._take, args=(source, held, source is near), daemon=True).start()
                threading.Thread(target=self._give, args=(held, sink), daemon=True).start()

    def _take(self, source: socket.socket, held: queue.Queue, delayed: bool) -> None:
        data = b"-"
        while data:
            try:
                data = source.recv(1 << 20)
            except OSError:
                data = b""
            held.put((time.time() + self.delay * delayed, data))

    def _give(self, held: queue.Queue, sink: socket.socket) -> None:
        try:
            while True:
                due, data = held.get()
                time.sleep(max(0, due - time.time()))
                if not data:
                    return sink.shutdown(socket.SHUT_WR)
                sink.sendall(data)
        except OSError:
            pass
