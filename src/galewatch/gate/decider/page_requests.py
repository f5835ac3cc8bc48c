"""A decider's side of paging. It collects what its sources have to say, and knows nothing of the pages."""

from collections.abc import Callable
from typing import TypeVar, cast

from galewatch.gate.records import role_of
from galewatch.gate.result import FinishedAction, PageChange
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.page_keys import Source
from galewatch.gate.state.pages import PageRequest
from galewatch.policy.schema import Target
from galewatch.policy.world import Need, split_key, target_key

K = TypeVar("K")


class PageRequests:
    """Passes a source's requests on only when their keys have changed."""

    def __init__(self, keys: dict[Source, list[str]]) -> None:
        """`keys` are those that each of this decider's sources gives already."""
        self.of_needs: dict[Need, list[str]] = {}
        self.of_targets: dict[str, list[str]] = {}
        """The keys that each need gives, and each target by its `target_key`."""
        for source, given in keys.items():
            if source.sort == "need":
                self.of_needs[Need(source.aspect, source.target)] = given
            else:
                self.of_targets[target_key(cast(Target, source.aspect), source.target)] = given
        self._changes: list[PageChange] = []
        self.facts_of: Callable[[Need], dict[str, str]] = lambda _: {}
        """Returns the details that every page about a need carries."""

    def give_for_need(self, need: Need, requests: list[PageRequest]) -> None:
        """Replaces all that a need has to say."""
        if (requests or need in self.of_needs) and _replace_keys(self.of_needs, need, requests):
            requests = [self._with_facts(request, need) for request in requests]
            self._changes.append(PageChange(Source("need", *need), requests))

    def give_for_target(self, key: str, requests: list[PageRequest]) -> None:
        """Replaces all that a target's actions have to say."""
        if (requests or key in self.of_targets) and _replace_keys(self.of_targets, key, requests):
            of, target = split_key(key)
            needs = (Need(request.key.kind or request.action_kind, target) for request in requests)
            self._changes.append(
                PageChange(Source("target", of, target), list(map(self._with_facts, requests, needs)))
            )

    def notify(self, request: PageRequest) -> None:
        """Asks for a page about an event. Its key must name the target."""
        need = Need(request.key.kind, request.key.target)
        self._changes.append(PageChange(None, [self._with_facts(request, need)]))

    def _with_facts(self, request: PageRequest, need: Need) -> PageRequest:
        facts = self.facts_of(need)
        return request._replace(details=request.details | facts) if facts else request

    def take_changes(self) -> list[PageChange]:
        changes, self._changes = self._changes, []
        return changes


def _replace_keys(table: dict[K, list[str]], source: K, requests: list[PageRequest]) -> bool:
    """Returns whether the source's keys have changed."""
    before, keys = table.pop(source, []), list({request.key.text: None for request in requests})
    if keys:
        table[source] = keys
    return keys != before


class NoticeRequests:
    """Collects the actions that have finished, if any receiver could want to hear of them."""

    def __init__(self, controls: Controls) -> None:
        self._controls, self._finished = controls, list[FinishedAction]()

    def tell_of(self, act: ActionRecord) -> None:
        if act.state in ("done", "failed") and "receiver" in map(role_of, self._controls.settings):
            named = act.number, act.id, act.kind, act.of, act.target, act.state
            self._finished.append(FinishedAction(*named, _summary(act)))

    def take_finished(self) -> list[FinishedAction]:
        finished, self._finished = self._finished, []
        return finished


def _summary(act: ActionRecord) -> str:
    """Names the parameters too, since only they tell an action on one unit or instance from another's."""
    given = ", ".join(
        f"{name}={value if isinstance(value, str) else f'{value:.15g}'}"
        for name, value in sorted(act.params.items())
    )
    summary = f"{act.kind} of {act.target}: {act.state}" + (f" ({given})" if given else "")
    return f"{summary}. {act.note}" if act.note else summary
