"""Capturing a checkpoint while its process goes on, and when that is done."""

import asyncio
import random
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import msgspec
import pytest

from galewatch import checkpoints
from galewatch.capture import Captures
from tests.gate.rig import Rig
from tests.replica.scribe import Scribe


def written(tmp_path, parts):
    assert checkpoints.save(tmp_path / "checkpoint", parts)
    return msgspec.msgpack.decode(checkpoints.unseal(checkpoints.read_sealed(tmp_path / "checkpoint")))


def test_a_gates_capture_is_untouched_by_what_follows(tmp_path):
    rig = Rig()
    rig.bad_deploy("s0", "v2")
    rig.send("burn_in", 1, host="h9")
    expected, parts = rig.gate.checkpoint(), rig.gate.capture()
    rig.wait(1)
    rig.bad_deploy("s0", "v3")
    rig.send("burn_in", 0, host="h9")
    rig.fail("h20")
    rig.do("drain_host", "h20")
    assert written(tmp_path, parts) == msgspec.msgpack.decode(expected)


def test_a_capture_that_a_thread_is_reading_shows_no_later_change():
    captures, state = Captures(), msgspec.defstruct("State", ["items"])([[0] for _ in range(50_000)])
    with ThreadPoolExecutor(1) as thread:
        reading = thread.submit(b"".join, captures.take(state, ["items"]))
        while not reading.done():
            item = random.choice(state.items)
            captures.spare(item)
            item[0] += 1
    assert msgspec.msgpack.decode(reading.result()) == {"items": [[0]] * 50_000}


def test_a_workers_capture_is_untouched_by_what_follows(tmp_path):
    scribe = Scribe()
    scribe.failing_deploy()
    scribe.say("burn_in", 1, host="h9")
    scribe.say("hw_errors", 50, host="h9")
    replica = scribe.replica()
    expected, parts = replica.checkpoint(), replica.capture()
    scribe.say("deploy", text="v3", service="s0")
    scribe.say("burn_in", 1, 0, 1, 0, 1, host="h9")
    scribe.say("hw_errors", 50, 50, host="h9")
    scribe.catch_up(replica)
    assert written(tmp_path, parts) == msgspec.msgpack.decode(expected)


@pytest.mark.parametrize("size", [0, 1, 7, 8, 15, 16, 100, 107, 108, 70_000])
def test_containers_of_any_size_are_encoded_in_slices(tmp_path, size):
    items = {number: [str(number)] for number in range(size)}
    state = msgspec.defstruct("State", ["items", "keys"])(items, list(items))
    assert written(tmp_path, Captures().take(state, ["items", "keys"])) == msgspec.structs.asdict(state)


@pytest.mark.parametrize(("still_s", "times"), [(0.01, [4, 14, 24]), (0.12, [4, 34, 64]), (3, [4, 64, 124])])
def test_a_process_saves_at_its_turn_and_less_often_if_that_stops_it_long(monkeypatch, still_s, times):
    now, captured = [0.0], []

    async def sleep(seconds):
        now[0] += seconds

    def capture():
        captured.append(now[0])
        now[0] += still_s
        return len(captured)

    async def store(count):
        if count == len(times):
            raise EOFError

    monkeypatch.setattr(checkpoints, "time", SimpleNamespace(time=lambda: now[0], monotonic=lambda: now[0]))
    monkeypatch.setattr(checkpoints, "asyncio", SimpleNamespace(sleep=sleep))
    with pytest.raises(EOFError):
        asyncio.run(checkpoints.keep_saving(0.4, capture, store))
    assert captured == pytest.approx(times)
