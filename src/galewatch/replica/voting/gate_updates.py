"""What the gate has told a worker: each target's standing, and the needs that it asks about."""

from msgspec.structs import replace

from galewatch.evidence.deploys.releases import Standard
from galewatch.evidence.premises import Standing
from galewatch.gate.api import CaseQuestion, FeedUpdate
from galewatch.packed_dict import PackedDict
from galewatch.policy.world import Need

_UNTOUCHED = Standing()


class GateUpdates:
    def __init__(self, unheeded: dict[str, tuple[Standard, ...]]) -> None:
        self.unheeded = unheeded
        self._standings = PackedDict(Standing, lambda standing: standing.unfinished or standing.finished)
        self._shadows: dict[str, dict[str, Standing]] = {}
        """These two are by a target's key. The second has the standings of kinds in shadow mode."""
        self.asked: dict[Need, tuple[CaseQuestion, float]] = {}
        """What the gate last said of a need, and when that was news."""
        self.open: set[Need] = set()

    def as_changes(self, update: FeedUpdate) -> FeedUpdate:
        """An update that is whole also clears all that it leaves out."""
        if not update.is_whole:
            return update
        standings = dict.fromkeys(self.targets(), _UNTOUCHED) | update.standings
        return replace(
            update, standings=standings, questions=[*map(CaseQuestion, self.asked), *update.questions]
        )

    # Targets

    def targets(self) -> list[str]:
        return [*self._standings, *self._shadows]

    def has_target(self, key: str) -> bool:
        return key in self._standings or key in self._shadows

    def standing(self, key: str, kind: str = "") -> Standing:
        """As one kind of action sees it, or else the real one."""
        shadow = self._shadows[key].get(kind) if key in self._shadows else None
        standing = shadow or self._standings.get(key, _UNTOUCHED)
        return replace(standing, unheeded=its) if (its := self.unheeded.get(kind)) else standing

    def take_standing(
        self, key: str, standing: Standing = _UNTOUCHED, shadows: dict[str, Standing] | None = None
    ) -> bool:
        """Returns whether that can bear on a stance, which it cannot while the target stays busy."""
        earlier, had_shadows = self._standings.pop(key, _UNTOUCHED), self._shadows.pop(key, None)
        if shadows:
            self._shadows[key] = shadows
        if standing != _UNTOUCHED:
            self._standings[key] = standing
        return bool(shadows or had_shadows or not (earlier.unfinished and standing.unfinished))

    # Needs

    def question(self, need: Need) -> CaseQuestion:
        return self.asked[need][0] if need in self.asked else CaseQuestion(need)

    def asked_for_s(self, need: Need, time: float) -> float:
        """Since the gate last said anything new of it."""
        return time - self.asked[need][1] if need in self.asked else 0.0

    def take_question(self, question: CaseQuestion, time: float) -> bool:
        """Returns whether the gate may have found something new in the evidence."""
        blank = CaseQuestion(need := question.need)
        earlier, since = self.asked.pop(need, (blank, time))
        if question != blank:
            is_news = replace(question, rollback=earlier.rollback) != earlier
            self.asked[need] = question, time if is_news else since
        (self.open.add if question.open else self.open.discard)(need)
        return question.mood != "settled" or question.rollback != earlier.rollback
