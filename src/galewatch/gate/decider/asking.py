"""The asks that wait for the commons' rulings in one exchange.

Invariant: a target has at most one ask out. If that is to take an action, nothing about the target changes
until the ruling has been obeyed. So a grant is never out of date, and is never declined.
"""

from collections.abc import Callable

from galewatch.gate.decider.proposing.proposer import Proposer
from galewatch.gate.exchange import Ask, Ruling
from galewatch.policy.world import Need

Obey = Callable[[Ruling], None]


class OpenAsks:
    def __init__(self, proposer: Proposer) -> None:
        self.proposer = proposer
        self.targets: set[str] = set()
        """The names of those that have an ask out. Namesakes take turns, as they do for their fences."""
        self._obeyers: dict[Need, Obey] = {}

    def post(self, ask: Ask, obey: Obey) -> None:
        """Asks in the next proposal. `obey` is called with the ruling."""
        if (target := ask.need.target) in self.targets:
            raise AssertionError(f"{target} has two asks in one exchange")
        self.targets.add(target)
        self._obeyers[ask.need] = obey
        self.proposer.ask(ask)

    def take(self) -> dict[Need, Obey]:
        """Ends the exchange, and returns what waits for each need's ruling."""
        obeyers, self._obeyers = self._obeyers, {}
        self.targets.clear()
        return obeyers
