"""The member's folder of seals, as one of its gate's parts sees it from any machine of the zone."""

import asyncio
import threading
from collections.abc import Callable, Mapping

import uvloop

from galewatch.capture import Parts
from galewatch.cluster import roster
from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.gate import api
from galewatch.gate.history.files import Files, unpack
from galewatch.gate.pipeline.control import STORE_FILE
from galewatch.watchdog import pulse
from galewatch.wire.methods import Method, Rep, Req
from galewatch.wire.rpc import Link

TRANSFER_S = 30.0


class MemberFiles(Files):
    """On the member itself it uses the disk. Any other machine keeps nothing: it compresses and checks files,
    and the member's gate stores them. So a vote for a seal still says that all of it is on the member's disk.

    Like any `Files` it blocks, and a part may read it in the middle of a message. So its calls have an event
    loop of their own.
    """

    def __init__(self, local_machine: LocalMachine, member: Machine) -> None:
        super().__init__(local_machine.data)
        self._is_member = member.name == local_machine.machine.name
        self._gate, self._loop = (
            Link(local_machine, roster.locate(local_machine, member), Port.GATE),
            uvloop.new_event_loop(),
        )
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def content(self, name: str, unkept: Mapping[str, bytes] | None = None) -> bytes | None:
        """The member's gate also has the files for which its disk had no room."""
        if self._is_member and (content := super().content(name)):
            return content
        pieces: list[bytes] = []
        while not pieces or len(pieces[-1]) == api.FILE_PIECE_BYTES:
            if (piece := self._call(api.FILE, (name, len(pieces) * api.FILE_PIECE_BYTES))) is None:
                return None
            pieces.append(piece)
            pulse.beat()  # A part that waits for the network does not hang.
        return unpack(name, b"".join(pieces))

    def _write(self, stem: str, packed: Parts, hash_when_written: Callable[[], str]) -> str:
        if self._is_member:
            return super()._write(stem, packed, hash_when_written)
        content = b"".join(packed)
        self._call(STORE_FILE, (name := f"{stem}-{hash_when_written()}.zst", content))
        return name

    def _call(self, method: Method[Req, Rep], request: Req) -> Rep:
        return asyncio.run_coroutine_threadsafe(
            self._gate.call(method, request, TRANSFER_S), self._loop
        ).result()
