"""Deadlines for an archive's calls. One to a dead network mount never returns, and cannot be interrupted.

So each call gets a thread that nobody has to wait for. Once a call has missed its deadline the address is
*silent*: every call to it fails at once, and only probes in the background go out, until one is answered.
"""

import contextlib
import functools
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import NamedTuple, TypeVar

from galewatch.errors import Unavailable
from galewatch.log.archive.object_store import ObjectStore
from galewatch.log.settings import SLOWEST_BYTES_PER_S

T = TypeVar("T")

ANSWER_S = 5.0
_LOOK_S = 0.1


class _Failure(NamedTuple):
    """An exception in a future would make a cycle through its traceback, and keep a segment and a socket."""

    cause: str


class _Silence:
    def __init__(self) -> None:
        self.lasts = False
        self.probes: list[Future[_Failure | None]] = []
        """Those that have not returned. Each doubles the wait for the next, so threads do not pile up."""
        self.probed_at = 0.0
        self.lock = threading.Lock()


@functools.cache
def _silence_of(address: str) -> _Silence:
    """One for the whole process, since it outlives a change of the archive."""
    return _Silence()


class ImpatientStore:
    def __init__(self, store: ObjectStore, address: str) -> None:
        self._store = store
        self._address = address
        self._silence = _silence_of(address)

    def create(self) -> None:
        self._call(self._store.create)

    def size(self, name: str) -> int | None:
        return self._call(lambda: self._store.size(name))

    def read(self, name: str, offset: int, length: int) -> bytes:
        return self._call(lambda: self._store.read(name, offset, length), length)

    def put(self, name: str, data: bytes) -> None:
        self._call(lambda: self._store.put(name, data), len(data))

    def delete(self, name: str) -> None:
        self._call(lambda: self._store.delete(name))

    def device(self) -> int | None:
        return self._call(self._store.device)

    def _call(self, work: Callable[[], T], size: int = 0) -> T:
        if not self._silence.lasts:
            deadline = time.monotonic() + ANSWER_S + size / SLOWEST_BYTES_PER_S
            call = self._start(work)
            while not self._silence.lasts and time.monotonic() < deadline:
                if wait([call], _LOOK_S).done:
                    if isinstance(outcome := call.result(), _Failure):
                        raise Unavailable(outcome.cause)
                    return outcome
            self._silence.lasts = True
        self._probe()
        raise Unavailable(f"the archive at {self._address} does not answer")

    def _probe(self) -> None:
        silence = self._silence
        with silence.lock:
            silence.probes = [probe for probe in silence.probes if not probe.done()]
            if time.monotonic() - silence.probed_at >= ANSWER_S * (2 ** len(silence.probes) - 1):
                silence.probed_at = time.monotonic()
                silence.probes.append(self._start(self._ask_anything))

    def _ask_anything(self) -> None:
        """A prompt refusal ends the silence too, so that callers learn its cause."""
        deadline = time.monotonic() + ANSWER_S
        with contextlib.suppress(Unavailable):
            self._store.size("probe")
        if time.monotonic() < deadline:
            self._silence.lasts = False

    @staticmethod
    def _start(work: Callable[[], T]) -> Future[T | _Failure]:
        call = Future[T | _Failure]()

        def run() -> None:
            try:
                call.set_result(work())
            except Unavailable as error:
                call.set_result(_Failure(str(error)))
            except Exception as error:
                call.set_exception(error)

        threading.Thread(target=run, name="archive", daemon=True).start()
        return call
