"""No server repeats a line that it cannot parse, since that may hold a secret."""

import socket
from urllib.parse import urlsplit

from tests.cluster import running_cluster
from tests.programs import eventually
from tests.runner.rig import runner_in

REQUESTS = [
    "GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer hunter2\r\r\n\r\n",
    "GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer hunter2\n\r\n\r\n",
    "POST /v1/events HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer hunter2\r\r\nContent-Length: 1\r\n\r\n1",
    "GET / HTTP/1.1\r\nHost: a\r\nAuthorization Bearer hunter2\r\n\r\n",
    f"GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {'hunter2' * 2000}\r\n\r\n",
    "GET /?key=hunter2 x HTTP/1.1\r\nHost: a\r\n\r\n",
]


def check(url, output):
    for request in REQUESTS:
        with socket.create_connection(("127.0.0.1", urlsplit(url).port), 60) as connection:
            connection.sendall(request.encode())
            answer = connection.makefile().read()
        assert " 400 " in answer and "hunter2" not in answer
    eventually(lambda: output().count("a request was refused") >= len(REQUESTS), "the warnings")
    assert "hunter2" not in output()


def test_a_gateway(tmp_path):
    with running_cluster(tmp_path) as cluster:
        check(cluster.access["urls"]["n1"], next(tmp_path.rglob("n1.log")).read_text)


def test_a_runner(tmp_path):
    with runner_in(tmp_path) as runner:
        runner.start()
        check(runner.url, (tmp_path / "runner.log").read_text)
