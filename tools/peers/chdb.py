"""Serves ClickHouse's engine over HTTP, from the library that its makers publish as chDB.

Usage: chdb.py LIBRARY PORT THREADS. POST /insert takes RowBinary rows of the table readings, and
POST /query?format=F takes SQL. The library's calls run outside Python's lock.
"""

import ctypes
import http.server
import queue
import sys
import urllib.parse

CONNECTIONS = 16
POINTER, TEXT, SIZE = ctypes.c_void_p, ctypes.c_char_p, ctypes.c_size_t
library = ctypes.CDLL(sys.argv[1])


def declare(name, result, *arguments):
    function = getattr(library, "chdb_" + name)
    function.restype, function.argtypes = result, arguments
    return function


connect = declare("connect", ctypes.POINTER(POINTER), ctypes.c_int, ctypes.POINTER(TEXT))
query = declare("query", POINTER, POINTER, TEXT, TEXT)
begin_insert = declare("stream_insert", POINTER, POINTER, TEXT, TEXT)
append = declare("stream_append", ctypes.c_int, POINTER, TEXT, SIZE)
end_insert = declare("stream_done", POINTER, POINTER)
free_insert = declare("destroy_insert_stream", None, POINTER)
result_error = declare("result_error", TEXT, POINTER)
result_buffer = declare("result_buffer", POINTER, POINTER)
result_length = declare("result_length", SIZE, POINTER)
free_result = declare("destroy_query_result", None, POINTER)

options = [b"clickhouse", b"--path=data", b"--max_threads=" + sys.argv[3].encode()]
idle = queue.LifoQueue()
for _ in range(CONNECTIONS):
    idle.put(connect(len(options), (TEXT * len(options))(*options))[0])


def insert(connection, rows):
    stream = begin_insert(connection, b"INSERT INTO readings", b"RowBinary")
    append(stream, rows, len(rows))  # A failure shows in the result.
    result = end_insert(stream)
    free_insert(stream)
    return result


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        self.answer(200, b"")

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        url = urllib.parse.urlparse(self.path)
        connection = idle.get()
        if url.path == "/insert":
            result = insert(connection, body)
        else:
            result = query(connection, body, urllib.parse.parse_qs(url.query)["format"][0].encode())
        idle.put(connection)
        error, length = result_error(result), result_length(result)
        if error:
            self.answer(500, error)
        else:
            self.answer(200, (ctypes.c_char * length).from_address(result_buffer(result)) if length else b"")
        free_result(result)

    def answer(self, status, body):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 128


Server(("127.0.0.1", int(sys.argv[2])), Handler).serve_forever()
