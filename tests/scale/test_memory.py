"""What a process loads, and that it gives back what it has freed. Each needs a process of its own."""

import ctypes
import subprocess
import sys
from types import SimpleNamespace

import pytest

from galewatch.node import memory
from galewatch.node.children import MODULES

FREES_MOST = """
import threading, time, psutil
from galewatch.node import memory

blocks = [b"x" * 100_000 for _ in range(2000)]
del blocks[:-1]  # The last one keeps the heap from shrinking.
resident = lambda: psutil.Process().memory_info().rss >> 20
assert resident() > 190
memory.LOOK_EVERY_S, deadline = 0.01, time.monotonic() + 30
threading.Thread(target=memory.keep_giving_back, daemon=True).start()
while resident() > 100:
    assert time.monotonic() < deadline
    time.sleep(0.01)
"""
TAKES_IT_AGAIN_UNSEEN = """
import time, psutil
from types import SimpleNamespace
from galewatch.node import memory

blocks = [b"x" * 100_000 for _ in range(2000)]
del blocks[:-1]
resident, looks = lambda: psutil.Process().memory_info().rss >> 20, iter(range(100))

def between_looks(_):
    if (look := next(looks)) == 10:
        assert resident() < 100
        [b"x" * 100_000 for _ in range(1500)]
        assert resident() > 140
    if look == 99:
        raise SystemExit(resident() > 100)

memory.time = SimpleNamespace(sleep=between_looks)
memory.keep_giving_back()
"""


@pytest.mark.skipif(not hasattr(ctypes.CDLL(None), "mallinfo2"), reason="It needs a recent glibc.")
def test_3822_what_a_lesser_peak_takes_between_two_looks_is_given_back():
    subprocess.run([sys.executable, "-c", TAKES_IT_AGAIN_UNSEEN], check=True)


@pytest.mark.skipif(not hasattr(ctypes.CDLL(None), "mallinfo2"), reason="It needs a recent glibc.")
def test_free_memory_in_the_middle_of_the_heap_is_given_back():
    subprocess.run([sys.executable, "-c", FREES_MOST], check=True)


@pytest.mark.skipif(not hasattr(ctypes.CDLL(None), "mallinfo2"), reason="It needs a recent glibc.")
def test_a_peak_has_passed_even_if_the_process_still_grows_a_little(monkeypatch):
    peaks_kb, emptied = iter(range(1 << 30, (1 << 30) + 2000, 100)), []
    monkeypatch.setattr(memory.resource, "getrusage", lambda _: SimpleNamespace(ru_maxrss=next(peaks_kb)))
    monkeypatch.setattr(memory, "_empty_free_lists", lambda: emptied.append(True))
    monkeypatch.setattr(memory, "WORTH_BYTES", 1 << 39)  # More than this process has ever freed.
    monkeypatch.setattr(memory, "LOOK_EVERY_S", 0)
    with pytest.raises(StopIteration):
        memory.keep_giving_back()
    assert emptied == [True]


@pytest.mark.parametrize(
    ("role", "needless"),
    [
        ("machine", {"aiohttp", "numpy", "cryptography"}),
        ("shard", {"aiohttp"}),
        ("gate", {"aiohttp"}),
        ("replicas", {"aiohttp"}),
    ],
)
def test_a_process_loads_no_large_library_that_it_does_not_use(role, needless):
    program = f"import sys, {MODULES[role]}; print(*sys.modules)"
    assert not needless.intersection(
        subprocess.check_output([sys.executable, "-c", program], text=True).split()
    )
