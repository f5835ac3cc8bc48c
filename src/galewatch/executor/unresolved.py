"""This machine's traces (see `traces.py`), kept on disk for the next executor.

A trace is saved before its message is sent. The file has its room from the start and is written in place,
since one of a machine's troubles is a full disk. Each trace names its machine's address, so that a copy of
the folder at another address does not resolve what the original has open.
"""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple, NoReturn

import msgspec

from galewatch.actuators.receivers.messages import PageMessage
from galewatch.notifier import Notifier

FILE_BYTES = 64 << 10
SAVE_EVERY_S = 0.5
_SAVED_AT = "saved at"
"""The address is among a page's details, where 0.9.0 can read past it."""


class Saved(NamedTuple):
    receiver: str
    place: str
    page: PageMessage
    opens: bool
    is_trouble: bool


def _as_written(saved: Saved, address: str) -> Saved:
    """Puts the episode in the key too. If the machine goes back to 0.9.0, which knows no episodes, that then
    resolves the right incident."""
    page = saved.page
    details = page.details | {_SAVED_AT: address}
    return saved._replace(page=replace(page, key=page.key + page.key_suffix, details=details))


def _as_read(saved: Saved) -> Saved:
    page = saved.page
    details = {name: text for name, text in page.details.items() if name != _SAVED_AT}
    return saved._replace(page=replace(page, key=page.key.removesuffix(page.key_suffix), details=details))


class Unresolved:
    def __init__(self, path: Path, address: str, gather: Callable[[], list[Saved]]) -> None:
        self._path, self._address, self._gather, self._notifier = path, address, gather, Notifier()
        self._asked = self._tried = 0
        """How many savings have been asked for, and how many of those a finished try has covered."""
        self._writing_since: float | None = None

    def read(self, trouble_places: list[tuple[str, str]]) -> list[Saved]:
        """Up to 0.8.0 the file held only troubles' pages, which are taken to have gone to these places."""
        found: list[Saved] | dict[str, PageMessage] = []
        with contextlib.suppress(OSError, msgspec.DecodeError):
            found = msgspec.json.decode(self._path.read_bytes(), type=list[Saved] | dict[str, PageMessage])
        if isinstance(found, list):
            here = self._address
            return [_as_read(saved) for saved in found if saved.page.details.get(_SAVED_AT, here) == here]
        return [Saved(*place, page, True, True) for place in trouble_places for page in found.values()]

    async def keep_saving(self) -> NoReturn:
        saved = None
        while True:
            asked = self._asked
            if (wanted := self._gather()) != saved:
                self._writing_since = time.monotonic()
                with contextlib.suppress(OSError):  # The next round tries again.
                    await asyncio.to_thread(self._write, wanted)
                    saved = wanted
            self._tried, self._writing_since = asked, None
            self._notifier.notify()
            await self._notifier.wait(lambda: self._asked > self._tried, SAVE_EVERY_S)

    async def await_saving(self, patience_s: float) -> None:
        """A write that has hung for that long already is not waited for."""
        asked = self._asked = self._asked + 1
        self._notifier.notify()
        if self._writing_since is not None:
            patience_s -= time.monotonic() - self._writing_since
        await self._notifier.wait(lambda: self._tried >= asked, patience_s)

    def _write(self, traces: list[Saved]) -> None:
        with open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            written = [_as_written(saved, self._address) for saved in traces]
            data = msgspec.json.encode(written).ljust(FILE_BYTES)
            size = file.seek(0, os.SEEK_END)
            file.write(b" " * (len(data) - size))  # If there is no room to grow, what it holds stays whole.
            file.seek(0)
            file.write(data.ljust(size))
            file.flush()
            os.fsync(file.fileno())
