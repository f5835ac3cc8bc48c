"""What a worker has yet to tell the gate."""

from galewatch.evidence.causes import Culprit
from galewatch.gate.records import Proposal, Recovery, Report, Withdrawal
from galewatch.replica.reasoner import Seat

PROPOSALS_PER_REPORT_MAX = 2000


class Outbox:
    def __init__(self) -> None:
        self.proposals: dict[Seat, Proposal] = {}
        self.recoveries: dict[Culprit, Recovery] = {}
        self._withdrawals: dict[Seat, Withdrawal] = {}

    def withdraw(self, seat: Seat) -> None:
        self.proposals.pop(seat, None)
        self._withdrawals[seat] = Withdrawal(*seat)

    def report(self, worker: str, session: str, seq: int, prefix: int, loads: dict[str, int]) -> Report:
        """Takes all of it, but for the proposals that do not fit."""
        withdrawals, self._withdrawals = list(self._withdrawals.values()), {}
        recoveries, self.recoveries = list(self.recoveries.values()), {}
        proposals = [self.proposals.pop(seat) for seat in list(self.proposals)[:PROPOSALS_PER_REPORT_MAX]]
        return Report(worker, session, seq, prefix, withdrawals, proposals, loads, recoveries).packed()
