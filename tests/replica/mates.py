"""Workers with slices beside a test's gate. The test gives them their groups, in place of the roster."""

from msgspec.structs import replace

from galewatch.backtest.zone import Zone
from galewatch.gate.api import WorkerSeat


class Mates(Zone):
    def __init__(self, gate, feeds, session, number=0, **shares):
        self._feed, self._entries, self._seats, apply = (
            feeds.open("n1", session, True, str(id(self))),
            [],
            {},
            gate.apply,
        )
        seats = {name: WorkerSeat(session, list(groups)) for name, groups in shares.items()}
        super().__init__(gate, replace(self._feed.take(), seats=seats), number)
        gate.apply = lambda entries, *more: (self._entries.extend(entries), apply(entries, *more))[1]

    def seat(self, **shares):
        """From the end of the next pass."""
        self._seats |= {name: WorkerSeat("s", list(groups)) for name, groups in shares.items()}

    def read(self):
        """The feeder makes one pass, as far as the gate has come."""
        if entries := self._entries[:]:
            self.deal(replace(self._feed.take(), seats=self._seats), entries)
            self._entries.clear()
            self._seats = {}

    def catch_up(self, *but):
        self.read()
        for name in self.workers.keys() - but:
            self.deliver(name)
