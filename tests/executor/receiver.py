"""A server that takes pages or notifications."""

import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


@contextmanager
def running_receiver():
    """It has `url`, and `taken`: each body that it accepted. Set `refuses` to turn some away."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if not (refused := server.refuses(body)):
                server.taken.append(body)
            self.send_response(400 if refused else 200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.url, server.taken, server.refuses = (
            f"http://127.0.0.1:{server.server_port}",
            [],
            lambda _: False,
        )
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
