"""The arbiter as a part: it follows the dealer's commands as far as the shards' news allows."""

from collections import deque
from collections.abc import Callable, Iterable
from functools import partial
from itertools import chain

from galewatch.capture import Section, Sections
from galewatch.gate import checkpoint
from galewatch.gate import messages as commands
from galewatch.gate.arbiter.end import ArbiterEnd
from galewatch.gate.arbiter.inventory_summary import FleetSummary, InventorySummary
from galewatch.gate.news import News
from galewatch.gate.transport import DEALER, HISTORY, Address, Layout, Send

_TAKE_NEWS = commands.Hear, commands.HearAfresh, commands.Skip


class ArbiterPart:
    def __init__(
        self, layout: Layout, saved: Sections | None, send: Send, origin: Callable[[], bytes]
    ) -> None:
        """`origin` returns the checkpoint of a blank gate."""
        self._saved, self._send, self._origin = saved, send, origin
        self._news = [deque[News | None]() for _ in range(layout.shards)]
        self._commands = deque[tuple[commands.ArbiterCommand, bool]]()
        """Each comes with whether the dealer waits for the reply."""
        self.end: ArbiterEnd
        """It exists from the dealer's first message on."""

    @property
    def is_waiting(self) -> bool:
        return bool(self._commands)

    @property
    def place(self) -> tuple[int, float]:
        return self.end.memory.clock.position, self.end.memory.clock.time

    def receive(self, sender: Address, message: commands.ToArbiter | News | None) -> None:
        match message:
            case commands.OpenArbiter():
                self._open(message)
            case commands.ArbiterBatch([*told, last], wants_reply):
                self._commands += [*((command, False) for command in told), (last, wants_reply)]
            case News() | None:
                self._news[sender.number].append(message)
        while self._commands and (all(self._news) or not isinstance(self._commands[0][0], _TAKE_NEWS)):
            command, wants_reply = self._commands.popleft()
            if wants_reply:
                self._send(DEALER, self.end.ask(command))
            else:
                self.end.tell(command)

    def _open(self, opening: commands.OpenArbiter) -> None:
        summary = InventorySummary(opening.policy, FleetSummary(map(commands.open_piece, opening.pieces)))
        saved, self._saved = self._saved, None
        send_outcome = partial(self._send, HISTORY)
        (memory, commons), state = checkpoint.commons_state(saved), checkpoint.deciders_state(saved)
        self.end = ArbiterEnd(
            summary,
            memory,
            commons,
            checkpoint.watch_commons(memory, commons),
            state,
            checkpoint.watch_decider(state),
            self._take_news,
            send_outcome,
            self._origin,
        )

    def _take_news(self) -> list[News]:
        return [news for queue in self._news if (news := queue.popleft())]

    def sections(self) -> Iterable[Section]:
        commons = checkpoint.commons_sections(self.end.memory, self.end.coordinator.state)
        return chain(commons, checkpoint.deciders_sections(self.end.arbiter.state))
