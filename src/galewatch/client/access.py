"""How an outside client reaches a cluster: `client.json`, and an HTTP session made from it."""

import contextlib
import os
import ssl
from pathlib import Path

import aiohttp
import msgspec

from galewatch.errors import InvalidInput
from galewatch.json_text import decode_written


class Access(msgspec.Struct, frozen=True):
    urls: dict[str, str]
    token: str = ""
    """A file that is handed to people who sign in themselves has none."""
    ca: str | None = None
    drill: int = 0
    """The generation that a drill began, if this file is a drill's."""

    @classmethod
    def load(cls, path: Path) -> "Access":
        try:
            access = decode_written(path.read_bytes(), cls)
        except (OSError, ValueError, RecursionError) as error:
            raise InvalidInput(f"{path}: {error}") from None
        if not access.urls:
            raise InvalidInput(f"{path}: urls names no machine")
        return msgspec.structs.replace(access, ca=access.ca and str(path.parent / access.ca))

    def tls(self) -> ssl.SSLContext | bool:
        try:
            return ssl.create_default_context(cafile=self.ca) if self.ca else True
        except (OSError, ValueError) as error:
            raise InvalidInput(f"{self.ca}: {error}") from None

    def session(self, timeout_s: float, *, keep_alive: bool = True) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=self.tls(), force_close=not keep_alive),
            headers={"Authorization": f"Bearer {self.token}"},
            timeout=aiohttp.ClientTimeout(total=timeout_s),
        )


class AccessFiles:
    """`client.json` and the authority that it names. Rotations and replacements rewrite both."""

    def __init__(self, path: Path, token: str | None) -> None:
        self._path, self._token = path, token
        self._load()

    def refresh(self) -> None:
        """Reads them again if they have changed. Files that are missing or half written change nothing."""
        with contextlib.suppress(InvalidInput):
            if self._stamps != (_stamp(self._path), _stamp(self.access.ca)):
                self._load()

    def _load(self) -> None:
        # Each is stamped before it is read, so that a change in between is noticed next time.
        own = _stamp(self._path)
        access = Access.load(self._path)
        access = msgspec.structs.replace(access, token=self._token or access.token)
        if not (access.token.isascii() and access.token.isprintable()):
            raise InvalidInput("the token holds a line break, or another character that no token has")
        stamps = own, _stamp(access.ca)
        self.tls, self.access, self._stamps = access.tls(), access, stamps


def _stamp(path: Path | str | None) -> tuple[int, int, int] | None:
    try:
        status = os.stat(path or "")
    except (OSError, ValueError):
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns
