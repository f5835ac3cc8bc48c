"""Writes a running gate's chunks and snapshots, and votes for its seals."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from typing import NoReturn

from msgspec.structs import replace

from galewatch.errors import Unavailable
from galewatch.gate.history import snapshot
from galewatch.gate.history.files import Files
from galewatch.gate.history.repair import Repair
from galewatch.gate.pipeline.api import Pipeline
from galewatch.gate.server.confirmer import Diverged
from galewatch.gate.server.fold import ApplyProgress, Candidate
from galewatch.log.ledger.attestations import Attestation, Seal, SealVote
from galewatch.notifier import Notifier

log = logging.getLogger(__name__)

RETRY_S = 1.0


class Sealer:
    def __init__(
        self,
        fold: ApplyProgress,
        pipeline: Pipeline,
        files: Files,
        repair: Repair,
        notifier: Notifier,
        attest: Callable[[Attestation], Awaitable[None]],
    ) -> None:
        """`notifier` notifies at each change to the fold. `attest` returns once the fold knows the
        outcome."""
        self._fold, self._files, self._repair, self._notifier, self._attest = (
            fold,
            files,
            repair,
            notifier,
            attest,
        )
        self._pipeline = pipeline
        self._candidate: Candidate | None = None
        self._written: Seal | None = None

    def offer(self, candidate: Candidate) -> None:
        """It replaces any that waits."""
        self._candidate = candidate
        self._notifier.notify()

    def check(self) -> None:
        """Equal decisions do not prove equal state. Equal snapshots do."""
        ours, seals = self._written, self._fold.attested.seals
        if ours and seals and seals[-1].index == ours.index and seals[-1] != ours:
            raise Diverged(f"three members sealed {seals[-1].snapshot}, and this one made {ours.snapshot}")

    async def run(self) -> NoReturn:
        sequences = self._fold.history.sequences
        while True:
            await self._notifier.wait(
                lambda: self._candidate or any(r.has_full_chunk for r in sequences), RETRY_S
            )
            candidate, self._candidate = self._candidate, None
            try:
                for rows in sequences:
                    while rows.has_full_chunk:
                        rows.add_chunk(await asyncio.to_thread(rows.write_chunk, self._files))
                if candidate:
                    await self._seal(candidate)
            except (OSError, Unavailable) as error:
                log.warning("decisions stay in memory and nothing is sealed for now: %s", error)
                del candidate  # The fold copies rows for as long as it is kept.
                await asyncio.sleep(RETRY_S)

    async def _seal(self, candidate: Candidate) -> None:
        fold, seal = self._fold, candidate.seal
        try:
            shares = await candidate.shares() if candidate.shares else []
            name = await asyncio.to_thread(self._write, candidate, [share.written for share in shares])
        except (OSError, Unavailable):
            await self._drop_before(seal.index + 1)  # The log needs the room that its first parts took.
            raise
        seal = self._written = replace(seal, snapshot=name)
        self.check()
        self._pipeline.note_seal(seal.index, name, shares)
        fold.confirmer.ask_for(seal.index)  # Then the marks hold every row, should this snapshot be lost.
        self._notifier.notify()
        while not self._candidate and fold.attested.sealed < seal.index:
            if await self._notifier.wait(lambda: fold.confirmer.confirmed >= seal.index, RETRY_S):
                with contextlib.suppress(Unavailable):
                    await self._attest(SealVote(fold.confirmer.member, fold.confirmer.epoch, seal))
                    break
                await asyncio.sleep(RETRY_S)
        await self._drop_before(seal.index)

    def _write(self, candidate: Candidate, others: list[snapshot.Written]) -> str:
        place = self._files, candidate.seal.index, candidate.fleet_series
        sections = snapshot.history_sections(self._files, candidate.history)
        name = snapshot.write_manifest(*place, [*others, snapshot.write_parts(*place, sections)])
        self._repair.read_manifests([name])
        return name

    async def _drop_before(self, index: int) -> None:
        attested = self._fold.attested
        await asyncio.to_thread(
            self._repair.drop_snapshots, index, [*attested.seals, *attested.votes.values()]
        )
