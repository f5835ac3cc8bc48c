"""The log alone, as a large cluster runs it: records come many at a time, and followers relay entries."""

import asyncio
import dataclasses

import msgspec

from galewatch.log.entries import Appended, BatchStored, Kind
from galewatch.log.ledger import joined
from galewatch.log.ledger.attestations import Mark
from galewatch.log.ledger.orders import Tagged as Record
from galewatch.log.ledger.orders import pack_record
from galewatch.log.requests import Declined
from galewatch_lab.simulation.log_stage import LogStage
from galewatch_lab.simulation.timeline import Broken, Timeline


class _Report(Record, frozen=True, tag="report"):
    content: bytes


class _Patch(Record, frozen=True, tag="change"):
    content: bytes


class JoiningStage(LogStage):
    def __init__(self, timeline: Timeline) -> None:
        super().__init__(timeline)
        self.settings = dataclasses.replace(
            self.settings,
            relay_bytes_per_s=timeline.rng.choice([0, 20_000]),
            tail_s=timeline.rng.choice([0, 1]),
            producers_in_snapshot_part=1,
        )

    async def open(self) -> None:
        await super().open()
        self._clients += [self.spawn(self._confirm_under_new_rules()), self.spawn(self._write_in_bursts())]
        self._clients += [self.spawn(self._produce(producer)) for producer in "cd"]

    async def _confirm_under_new_rules(self) -> None:
        for gate in "n1", "n2":
            mark = msgspec.msgpack.encode(Mark(gate, 0, 0, 1, [(1, "digest")], joined.FIRST_RULES))
            while not isinstance(await self._append(Kind.MARK, mark, [], self.log_hosts), Appended):
                pass

    async def _write_in_bursts(self) -> None:
        while True:
            await asyncio.sleep(self.timeline.between(0.01, 0.2))
            for _ in range(self.timeline.rng.randint(1, 4)):
                self._clients.append(self.spawn(self._write_together()))

    async def _write_together(self) -> None:
        rng = self.timeline.rng
        record_type = rng.choice([_Report, _Patch])
        payloads = [pack_record(record_type(self._payload()[:40])) for _ in range(rng.choice([1, 1, 2, 9]))]
        together = Kind.RECORDS, msgspec.msgpack.encode(joined.Records(0, payloads))
        write = together if len(payloads) > 1 else (Kind.RECORD, payloads[0])
        answer = await self._ask(lambda member, number: member.append(number, *write), None)
        if isinstance(answer, Declined):
            self._declined.update(payloads)
        elif isinstance(answer, Appended):
            stored = self.audit.entries[answer.index - len(payloads) + 1 : answer.index + 1]
            is_whole = [entry.payload for entry in stored] == payloads
            if not is_whole or answer.verdicts != [BatchStored(stored[0].first, len(payloads))]:
                raise Broken(f"an acknowledged entry is not in the log: {answer.index}")
            self._newest_index = max(self._newest_index, answer.index)
