"""The commons and a gate's only decider, as one part at the commons' address.

The two meet several times in every round. Between processes each message is a wake-up, and a gate whose
wake-ups fill a round never catches up. Here a message is a call, so a late arbiter works without sleeping.
"""

from collections import deque
from collections.abc import Callable, Iterable
from itertools import chain
from typing import Any

from galewatch.capture import Section, Sections
from galewatch.gate.dealer.arbiter_link import batch_for_deciders
from galewatch.gate.division import news_for_commons, news_for_deciders
from galewatch.gate.messages import ArbiterBatch
from galewatch.gate.news import News, merged
from galewatch.gate.parts.commons import CommonsPart
from galewatch.gate.parts.decider import DeciderPart
from galewatch.gate.transport import COMMONS, DEALER, Address, Layout, Send

_DECIDER, _ALL_SHARDS = Address("decider"), Address("shard")


class ArbiterPart:
    def __init__(
        self, layout: Layout, saved: Sections | None, send: Send, origin: Callable[[], bytes]
    ) -> None:
        """`origin` returns the checkpoint of a blank gate."""
        self._send, self._between = send, deque[tuple[Address, Any]]()
        """What the two have sent each other, and to which of them."""
        self._news = {shard: deque[News | None]() for shard in layout.shard_addresses}
        self.decider = DeciderPart(0, Layout(), saved, self._post)
        self.commons = CommonsPart(Layout(), saved, self._post, origin)

    @property
    def is_waiting(self) -> bool:
        return self.commons.is_waiting or self.decider.is_waiting

    @property
    def place(self) -> tuple[int, float]:
        return self.commons.place

    def sections(self) -> Iterable[Section]:
        return chain(self.decider.sections(), self.commons.sections())

    def receive(self, sender: Address, message: Any) -> None:
        if sender == DEALER:
            own = batch_for_deciders(message) if isinstance(message, ArbiterBatch) else message
            self.decider.receive(DEALER, own)
            self.commons.receive(DEALER, message)
        else:
            self._hear(sender, message)
        while self._between:
            to, sent = self._between.popleft()
            if to == COMMONS:
                self.commons.receive(_DECIDER, sent)
            else:
                self.decider.receive(COMMONS, sent)

    def _hear(self, shard: Address, news: News | None) -> None:
        """Merges the shards' news once for both, so each of the two sees a single shard."""
        self._news[shard].append(news)
        if all(queues := self._news.values()):
            whole = merged([own for queue in queues if (own := queue.popleft())])
            self.decider.receive(_ALL_SHARDS, *news_for_deciders(whole, 1))
            self.commons.receive(_ALL_SHARDS, news_for_commons(whole))

    def _post(self, to: Address, message: Any) -> None:
        if to in (COMMONS, _DECIDER):
            self._between.append((to, message))
        else:
            self._send(to, message)
