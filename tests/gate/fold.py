"""A gate's progress through the log, driven with no event loop."""

from galewatch.evidence.frames.samples import Samples
from galewatch.gate.gate import Gate
from galewatch.gate.history.rows import History
from galewatch.gate.output import Output
from galewatch.gate.server.fold import ApplyProgress, Pass
from galewatch.log.ledger.attestations import Attested


class GateFold(ApplyProgress):
    """Folds each pass at once."""

    def __init__(
        self, member: str, attested: Attested, gate: Gate, history: History, period: int, *suspects: range
    ) -> None:
        super().__init__(member, attested, gate.view, history, period, *suspects)
        self.gate = gate
        gate.decides_after, gate.stepwise = attested.taken_over_at, tuple(attested.stepwise)

    def apply(self, next_pass: Pass, samples: Samples | None = None) -> Output:
        if self.is_set_aside(next_pass.entries[0].index):
            return self.take(next_pass, lambda: self.gate.set_aside(*self.to_fold(next_pass)))
        return self.take(next_pass, lambda: self.gate.apply(next_pass.entries, samples))
