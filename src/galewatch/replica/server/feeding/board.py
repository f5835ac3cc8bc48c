"""All that the gate has said of targets and needs, and that still stands. A feeder keeps it for newcomers."""

from collections.abc import Iterable
from operator import attrgetter

from msgspec.structs import replace

from galewatch.evidence.premises import Standing
from galewatch.gate.api import CaseQuestion, FeedUpdate
from galewatch.packed_dict import PackedDict
from galewatch.policy.topology import Touched
from galewatch.policy.world import Need, World, target_key

_UNTOUCHED = Standing()


class FeederCache:
    def __init__(self) -> None:
        self._standings = PackedDict(Standing, attrgetter("unfinished"))
        self._shadow_standings: dict[str, dict[str, Standing]] = {}
        self._questions: dict[Need, CaseQuestion] = {}

    def take(self, update: FeedUpdate) -> None:
        for key, standing in update.standings.items():
            self._shadow_standings.pop(key, None)
            if standing == _UNTOUCHED and key not in update.shadow_standings:
                self._standings.pop(key, None)
            else:
                self._standings[key] = standing
        self._shadow_standings.update(update.shadow_standings)
        for question in update.questions:
            if question == CaseQuestion(question.need):
                self._questions.pop(question.need, None)
            else:
                self._questions[question.need] = question

    def follow(self, world: World, touched: Touched) -> None:
        """Forgets the targets that have left, as a worker does."""
        for of, name in touched.described:
            if name not in world.targets[of]:
                self._standings.pop(target_key(of, name), None)
                self._shadow_standings.pop(target_key(of, name), None)
                for need in world.needs_on_all([(of, name)]):
                    self._questions.pop(need, None)

    def everything(self, at: FeedUpdate) -> FeedUpdate:
        questions, shadows = list(self._questions.values()), self._shadow_standings
        return replace(at, standings=self._standings, questions=questions, shadow_standings=shadows)

    def about(self, services: Iterable[str], world: World, at: FeedUpdate) -> FeedUpdate:
        standings, questions = dict[str, Standing](), list[CaseQuestion]()
        for name in services:
            if (key := target_key("service", name)) in self._standings:
                standings[key] = self._standings[key]
            questions += filter(None, map(self._questions.get, world.needs_on("service", name)))
        return replace(at, standings=standings, questions=questions, shadow_standings=self._shadow_standings)
