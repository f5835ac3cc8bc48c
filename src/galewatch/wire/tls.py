"""Mutual TLS between machines: each side must show a certificate from the cluster's own authority."""

import functools
import ssl
import threading
from collections.abc import Iterable
from pathlib import Path

from galewatch.cluster.config import LocalMachine

_RECORD_BYTES_MAX = 16 << 10


def accepting(local_machine: LocalMachine) -> ssl.SSLContext | None:
    return (
        _context(ssl.Purpose.CLIENT_AUTH, local_machine.authority, local_machine.identity)
        if local_machine.cluster.tls
        else None
    )


def dialling(local_machine: LocalMachine) -> ssl.SSLContext | None:
    return (
        _context(ssl.Purpose.SERVER_AUTH, local_machine.authority, local_machine.identity)
        if local_machine.cluster.tls
        else None
    )


@functools.cache
def _context(purpose: ssl.Purpose, authority: Path, identity: Path) -> ssl.SSLContext:
    context = ssl.create_default_context(purpose, cafile=authority)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_cert_chain(identity)
    return context


class Encryption:
    """One connection's TLS apart from its socket, so that one thread may send while another reads."""

    def __init__(self, context: ssl.SSLContext, server: str | None) -> None:
        """`server` is the host that was dialled, or None on the side that accepts."""
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.session = context.wrap_bio(self._incoming, self._outgoing, server is None, server)
        self._in_use = threading.Lock()

    def encrypt(self, pieces: Iterable[bytes | bytearray | memoryview] = ()) -> bytes:
        """Returns what to send for these pieces, after anything that TLS itself has to say."""
        with self._in_use:
            for piece in filter(None, pieces):
                self.session.write(piece)
            return self._outgoing.read()

    def feed(self, ciphertext: bytes) -> None:
        with self._in_use:
            self._incoming.write(ciphertext)

    def decrypt(self) -> bytes:
        """Returns the content of all the whole records that have been fed."""
        contents, incoming, read = [], self._incoming, self.session.read
        with self._in_use:
            try:
                while incoming.pending and (content := read(_RECORD_BYTES_MAX)):
                    contents.append(content)
            except ssl.SSLWantReadError:
                pass
        return b"".join(contents)

    def decrypt_into(self, room: memoryview) -> int:
        """Returns how many bytes it has filled. Raises `ssl.SSLWantReadError` if more must be fed first."""
        with self._in_use:
            return self.session.read(len(room), room)  # type: ignore[return-value]
