"""A server with the OpenAI-compatible chat API, which answers as a test tells it to."""

import json
import threading
import time
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def completion(content, finish_reason="stop", **message):
    choice = {"message": {"content": content, **message}, "finish_reason": finish_reason}
    return 200, {"choices": [choice], "usage": {"prompt_tokens": 100, "completion_tokens": 10}}


def vote(act=True, cause="none", reasoning="It looks broken."):
    return completion(json.dumps({"reasoning": reasoning, "cause": cause, "act": act}))


class Provider(ThreadingHTTPServer):
    """`answer` takes a request's body, and gives a status, a body and perhaps headers."""

    request_queue_size = 256

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url, self.answer = f"http://127.0.0.1:{self.server_port}/v1", lambda body: vote()
        self.requests, self.at_once, self.most_at_once, self.lock = [], 0, 0, threading.Lock()
        self.models = ["the-only-one"]


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self._reply(
            200, {"object": "list", "data": [{"id": one, "object": "model"} for one in self.server.models]}
        )

    def do_POST(self):
        server, body = self.server, json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        with server.lock:
            key = self.headers["Authorization"].removeprefix("Bearer ")
            server.requests.append(body | {"key": key, "path": self.path, "time": time.monotonic()})
            server.at_once += 1
            server.most_at_once = max(server.most_at_once, server.at_once)
        answer = server.answer(body)
        with server.lock:
            server.at_once -= 1
        self._reply(*answer)

    def _reply(self, status, body, headers=()):
        text = body if isinstance(body, bytes) else json.dumps(body).encode()
        with suppress(ConnectionError):
            self.send_response(status)
            for header in ("Content-Length", len(text)), ("Content-Type", "application/json"), *headers:
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(text)

    def log_message(self, *_):
        pass


@contextmanager
def running_provider():
    with Provider() as server:
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
