"""Python's side of `forward.c`, which finds details and remembers the answers about doubtful rows."""

import ctypes
from array import array
from collections.abc import Iterable, Sequence
from ctypes import c_char_p, c_int64, c_void_p

import msgspec
import numpy as np

from galewatch.errors import Malformed
from galewatch.native.arenas import reserved
from galewatch.native.deal import unfilled_bytes
from galewatch.native.library import kernel

DONE, WANTS_DETAILS, WANTS_ANSWER, BEYOND = range(4)
CURRENT = -1
ANSWERS_MAX = 1 << 17
"""A power of two. With so many, or with no room for their questions, all are forgotten."""
_QUESTIONS_BYTES = 12 << 20

_locate = kernel("locate_details", c_char_p, c_int64, c_char_p, c_int64, c_int64, c_char_p, brief=True)
_forward = kernel("forward_rows", c_void_p, brief=True)
_answer = kernel("answer_and_go_on", c_void_p, *[c_int64] * 4, brief=True)


def locate_details(details: bytes, firsts: Sequence[int], rows: int) -> bytes:
    """Where each row's detail starts and ends, in 32 bits. `firsts` has each batch's first row, or -1."""
    places = unfilled_bytes(None, 8 * rows)
    if _locate(details, len(details), array("q", firsts).tobytes(), len(firsts), rows, places) < 0:
        raise Malformed("a frame's details cannot be read")
    return places


class ForwardCursor(ctypes.Structure):
    """`struct memo`: the answers, the world's tables, a run's columns, a frame's details, and its place."""

    _fields_ = (
        *((name, c_void_p) for name in ("slots", "answers", "is_known", "questions")),
        ("signals", c_char_p),
        *((name, c_int64) for name in ("signals_size", "answers_max", "questions_max")),
        *((name, c_int64) for name in ("answer_count", "questions_size")),
        ("present", c_void_p),
        ("ages", c_void_p),  # By series: how many versions before this epoch began it was last freed.
        ("series_count", c_int64),
        *((name, c_void_p) for name in ("positions", "sent", "sent_pods", "series", "pods")),
        ("unlisted", c_void_p),  # It gets the row, service and answer of each row whose answer has a service.
        ("are_doubted", c_void_p),  # By row: whether to ask even though its series is present.
        *((name, c_char_p) for name in ("details", "places")),
        *((name, c_int64) for name in ("first_position", "place_count", "next", "stop")),
        *((name, c_int64) for name in ("epoch", "former_epoch")),  # The world's, and the frame's.
        ("age", c_int64),  # Of the frame's numbers, as in `ages`. 0 if they are of this epoch.
        *((name, c_int64) for name in ("unlisted_count", "asked", "was_freed")),
    )


class ForwardAnswers:
    def __init__(self, signals: Iterable[str]) -> None:
        """The names that a row gives count only if they begin with one of these signals."""
        self.is_known = np.empty(ANSWERS_MAX, np.bool_)
        """By the number of an answer. Clear one to have its question asked again."""
        slots, answers = np.zeros(2 * ANSWERS_MAX, np.uint32), reserved(4 * ANSWERS_MAX, np.dtype(np.int64))
        self._arrays = slots, answers, self.is_known, reserved(_QUESTIONS_BYTES, np.dtype(np.uint8))
        names = msgspec.msgpack.encode(list(signals))
        sizes = len(names), ANSWERS_MAX, _QUESTIONS_BYTES, 1
        self.cursor = ForwardCursor(*(one.ctypes.data for one in self._arrays), names, *sizes)
        self._at = ctypes.addressof(self.cursor)

    def go_on(self) -> int:
        """From row `cursor.next`, which it leaves where it stopped. Returns why."""
        return _forward(self._at)

    def answer_and_go_on(self, series: int, pod: int, service: int, is_kept: bool) -> int:
        return _answer(self._at, series, pod, service, is_kept)
