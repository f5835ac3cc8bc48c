"""Frames survive any cutting of the stream, and nothing else gets through."""

import contextlib

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from galewatch.errors import InvalidInput, Malformed
from galewatch.wire import frames
from galewatch.wire.frames import Call, FailureFrame, FrameReader, NoticeFrame, PulseFrame


def raw(value):
    return msgspec.Raw(msgspec.msgpack.encode(value))


FRAMES = st.lists(
    st.builds(Call, st.integers(0, 2**63), st.text(max_size=9), st.binary(max_size=200).map(raw))
    | st.builds(NoticeFrame, st.text(max_size=9), st.text(max_size=50).map(raw))
    | st.builds(FailureFrame, st.integers(0, 9), st.just("invalid"), st.text(max_size=50))
    | st.just(PulseFrame()),
    min_size=1,
)


@given(FRAMES, st.integers(1, 40))
def test_frames_arrive_whole_however_the_stream_is_cut(sent, size):
    stream, reader = b"".join(map(frames.encode, sent)), FrameReader()
    pieces = [stream[start : start + size] for start in range(0, len(stream), size)]
    assert [frame for piece in pieces for frame in reader.feed(piece)] == sent


@settings(max_examples=500)
@given(FRAMES, st.data())
def test_a_harmed_stream_gives_frames_or_is_malformed(sent, data):
    stream = bytearray(b"".join(map(frames.encode, sent)))
    start = data.draw(st.integers(0, len(stream)))
    stream[start : start + data.draw(st.integers(0, 3))] = data.draw(st.binary(max_size=8))
    with contextlib.suppress(Malformed):
        assert all(isinstance(frame, msgspec.Struct) for frame in FrameReader().feed(bytes(stream)))


def test_deep_nesting_is_malformed():
    body = b"\x93\x05\xa1t" + b"\x91" * 100_000 + b"\x00"
    reader = FrameReader()
    reader.limit = len(body)
    with pytest.raises(Malformed):
        list(reader.feed(len(body).to_bytes(4, "big") + body))


def test_an_oversized_frame_is_refused_from_its_length_alone(monkeypatch):
    with pytest.raises(Malformed, match="over the limit"):
        list(FrameReader().feed((frames.GREETING_BYTES_MAX + 1).to_bytes(4, "big")))
    monkeypatch.setattr(frames, "FRAME_BYTES_MAX", 100)
    with pytest.raises(InvalidInput, match="over the limit"):
        frames.encode(NoticeFrame("topic", bytes(100)))
