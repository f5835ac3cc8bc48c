"""A bucket that keeps failing is connected to again and again, which must not cost memory."""

import gc
import tracemalloc

from galewatch.log import object_store
from tests.log.test_archive import aws_keys  # noqa: F401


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
