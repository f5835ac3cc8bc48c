"""A shard and an arbiter that share nothing with their dealer. They follow its `ShardTransport`, and do no
IO."""

from collections.abc import Callable, Iterable, Sequence

import msgspec

from galewatch.capture import Section, Sections
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import checkpoint
from galewatch.gate import messages as commands
from galewatch.gate.arbiter.end import ArbiterEnd
from galewatch.gate.arbiter.inventory_summary import FleetSummary, InventorySummary
from galewatch.gate.news import News, decode_news
from galewatch.gate.shard.end import ShardEnd
from galewatch.gate.shard.shard import Shard
from galewatch.gate.state.clock import Clock
from galewatch.policy.slices.slice import Slice

Send = Callable[[bytes], None]

_encode = msgspec.msgpack.Encoder().encode
_NO_ROWS = Samples.read([])


class ShardPart:
    def __init__(self, saved: Sections | None, to_dealer: Send, to_arbiter: Send) -> None:
        self._saved, self._to_dealer, self._to_arbiter = saved, to_dealer, to_arbiter
        self.end: ShardEnd | None = None
        """None while it has no partition."""
        self.clock = Clock()

    @property
    def shard(self) -> Shard | None:
        return self.end.shard if self.end else None

    def follow(self, message: commands.ToShard) -> None:
        match message, self.end:
            case commands.ShardBatch(rows, its, wants_findings), ShardEnd() as end:
                end.take(Samples.unpack(rows) if rows else _NO_ROWS)
                for command in its:
                    findings = end.ask(command)
                if wants_findings:
                    self._to_dealer(_encode(findings))
            case commands.ShardBatch(_, its), None:
                for command in its:
                    if isinstance(command, commands.SendNews):
                        self._to_arbiter(b"")
                    elif isinstance(command, commands.Reach):
                        self.clock.position, self.clock.time = command.position, command.time
            case commands.OpenShard(own, pieces, sections), _:
                given = {name: memoryview(content) for name, content in (sections or {}).items()}
                saved, self._saved = given or self._saved, None
                self.end = ShardEnd(
                    Slice.open(pieces), checkpoint.shards_states(saved, own), own, self._send_news
                )
                self.clock = self.end.clock
            case _:
                self._to_dealer(_encode({name: b"".join(content) for name, content in self.sections()}))
                self.end = None

    def _send_news(self, news: News) -> None:
        self._to_arbiter(_encode(news))

    def sections(self) -> Iterable[Section]:
        return sections_of(self.end.shard) if self.end else ()


def sections_of(shard: Shard) -> Iterable[Section]:
    states = shard.state().by_partition(shard.observations.world.policy)
    return checkpoint.shards_sections(shard.observations, states, shard.own)


class ArbiterPart:
    def __init__(
        self,
        saved: Sections | None,
        to_dealer: Send,
        from_shards: Sequence[Callable[[], bytes]],
        to_history: Send,
        origin: Callable[[], bytes],
    ) -> None:
        self._saved, self._to_dealer, self._from_shards = saved, to_dealer, from_shards
        self._to_history, self._origin = to_history, origin
        self.end: ArbiterEnd
        """From the first message on."""

    def follow(self, message: commands.ToArbiter) -> None:
        if isinstance(message, commands.OpenArbiter):
            inventory_summary = InventorySummary(
                message.policy, FleetSummary(map(commands.open_piece, message.pieces))
            )
            saved, self._saved = self._saved, None
            self.end = ArbiterEnd(
                inventory_summary,
                *checkpoint.arbiters_state(saved),
                self._news,
                lambda outcome: self._to_history(_encode(outcome)),
                self._origin,
            )
            return
        asked = message.commands.pop() if message.wants_arbiter_reply else None
        for command in message.commands:
            self.end.tell(command)
        if asked:
            self._to_dealer(_encode(self.end.ask(asked)))

    def _news(self) -> list[News]:
        return [decode_news(news) for receive in self._from_shards if (news := receive())]

    def sections(self) -> Iterable[Section]:
        return checkpoint.arbiters_sections(self.end.memory, self.end.arbiter.state)
