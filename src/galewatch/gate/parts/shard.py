"""A shard as a part: it follows the dealer's batches, and sends its news on."""

from collections.abc import Collection, Iterable
from functools import partial

from galewatch.capture import Section, Sections
from galewatch.evidence.frames.picking import RowPicker
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import checkpoint
from galewatch.gate import messages as commands
from galewatch.gate.division import news_for_commons, news_for_deciders
from galewatch.gate.news import News
from galewatch.gate.shard.end import ShardEnd
from galewatch.gate.shard.shard import Shard
from galewatch.gate.state.clock import Clock
from galewatch.gate.transport import COMMONS, DEALER, Address, Layout, Send
from galewatch.policy.slices.slice import Slice

_NO_ROWS = Samples.read([])


def send_news(layout: Layout, send: Send, news: News | None) -> None:
    """Sends a shard's news to the parts that wait for it. An idle shard has None."""
    if not layout.separate_deciders:
        send(COMMONS, news)
        return
    parts = news_for_deciders(news, layout.deciders) if news else [None] * layout.deciders
    for decider, part in zip(layout.decider_addresses, parts, strict=True):
        send(decider, part)
    send(COMMONS, news and news_for_commons(news))


class ShardPart:
    is_waiting = False
    """A shard needs nothing but the dealer's messages."""

    def __init__(self, layout: Layout, saved: Sections | None, send: Send) -> None:
        self._saved, self._send, self._send_news = saved, send, partial(send_news, layout, send)
        self.end: ShardEnd | None = None
        """None while it has no partition."""
        self._clock = Clock()
        self._picker: RowPicker

    @property
    def shard(self) -> Shard | None:
        return self.end.shard if self.end else None

    @property
    def place(self) -> tuple[int, float]:
        return self._clock.position, self._clock.time

    def receive(self, sender: Address, message: commands.ToShard) -> None:
        match message:
            case commands.ShardBatch() if self.end:
                self._follow(self.end, message)
            case commands.ShardBatch():
                self._idle(message)
            case commands.OpenShard(own, pieces, wanted, sections):
                self._picker = RowPicker(wanted)
                if sections:
                    self._saved = {name: memoryview(content) for name, content in sections.items()}
                self.open(Slice.open(pieces), own)
            case commands.GiveUp():
                sections = {name: b"".join(content) for name, content in self.sections()}
                self._send(DEALER, commands.ShardReply(sections=sections))
                self.end = None

    def open(self, fleet_slice: Slice, own: Collection[int]) -> ShardEnd:
        saved, self._saved = self._saved, None
        self.end = ShardEnd(fleet_slice, checkpoint.shards_states(saved, own), own, self._send_news)
        self._clock = self.end.clock
        return self.end

    def _follow(self, end: ShardEnd, batch: commands.ShardBatch) -> None:
        end.take((batch.plan and self._picker.pick(batch.plan)) or _NO_ROWS)
        for command in batch.commands:
            reply = end.ask(command)
        if batch.wants_findings:
            self._send(DEALER, reply)

    def _idle(self, batch: commands.ShardBatch) -> None:
        for command in batch.commands:
            if isinstance(command, commands.SendNews):
                self._send_news(None)
            elif isinstance(command, commands.Reach):
                self._clock.position, self._clock.time = command.position, command.time

    def sections(self) -> Iterable[Section]:
        if not (shard := self.shard):
            return ()
        states = shard.state().by_partition(shard.observations.world.policy)
        return checkpoint.shards_sections(shard.observations, states, shard.own)
