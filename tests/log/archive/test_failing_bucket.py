"""A bucket that keeps failing is connected to again and again, which must not cost memory or descriptors."""

import gc
import threading
import tracemalloc
from http.server import ThreadingHTTPServer

import psutil
import pytest

from galewatch.errors import Unavailable
from galewatch.log.archive import object_store
from tests.log.archive.test_archive import (
    _StrictBucket,
    archive_at,
    aws_keys,  # noqa: F401
)


def test_connecting_again_leaves_little_garbage_and_keeps_nothing(aws_keys):  # noqa: F811
    def connect(times):
        for _ in range(times):
            assert object_store._new_client("http://127.0.0.1:1").exceptions.ClientError
        return tracemalloc.get_traced_memory()[0]

    connect(2)
    gc.disable()
    tracemalloc.start()
    try:
        assert connect(10) < 10 << 20
        gc.collect()
        assert connect(0) < 1 << 20
    finally:
        tracemalloc.stop()
        gc.enable()


class _FailingBucket(_StrictBucket):
    def do_HEAD(self):
        self.answer(503, b"")


def test_connections_that_are_given_up_are_closed(aws_keys, monkeypatch):  # noqa: F811
    monkeypatch.setattr(object_store, "RECONNECT_EVERY_S", 0)
    with ThreadingHTTPServer(("127.0.0.1", 0), _FailingBucket) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        bucket = archive_at(f"http://127.0.0.1:{server.server_port}/evidence")
        before = psutil.Process().num_fds()
        gc.disable()
        try:
            for _ in range(10):
                with pytest.raises(Unavailable):
                    bucket.keep("x", b"x")
            opened = psutil.Process().num_fds() - before
        finally:
            gc.enable()
            server.shutdown()
        assert opened < 10
