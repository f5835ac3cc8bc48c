"""A server that plays a pager or a target."""

import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from galewatch.actuators.receivers.sender import NotTaken


def page_key(dedup_key):
    return dedup_key.partition(" (")[0]


async def why_not_taken(call):
    try:
        await call
    except NotTaken as refusal:
        return str(refusal)
    return None


@contextmanager
def running_receiver(port=0):
    """It has `url`, and `taken`: each body that got a 2xx. `answer(body)` gives the status and the answer.

    `headers` has those of every request.
    """

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            server.headers.append(self.headers)
            status, answer = server.answer(body)
            if status < 300:
                server.taken.append(body)
            text = json.dumps(answer).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        server.url, server.taken, server.headers = f"http://127.0.0.1:{server.server_port}", [], []
        server.answer = lambda _: (200, {})
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
