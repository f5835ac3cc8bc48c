"""Tells the commons which of a decider's hosts and services are failing, so that it can find incidents.

A need is *failing* from when its symptom fires until that has gone, unless its kind is an undo, does not
select the target, or is in shadow for it. So a host that has fired and then fallen silent goes on failing.
Nothing that a decider decides reads this.
"""

from galewatch.gate.decider.context import Component, Context
from galewatch.gate.need_status import NeedStatus
from galewatch.gate.state.incidents import FailureChanges
from galewatch.policy.items import HOST, labels_in
from galewatch.policy.world import Need


class FailureReports(Component):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self._failures = context.memory.failures
        self._kinds = {
            kind for kind, action in self._actions.items() if action.fails_on_hosts and not action.undoes
        }
        self.due: set[Need] = set()
        """The needs, of any kind, whose statuses or modes may have changed."""

    def review_all(self) -> None:
        self.due.update(self._cases.by_need, self._failures)

    def take_changes(self) -> FailureChanges:
        changes: FailureChanges = {}
        kinds, failures = self._kinds, self._failures
        for need in [need for need in self.due if need[0] in kinds or need in failures]:
            before = failures.get(need)
            if (hosts := self._failure_of(need, before)) != before:
                changes[need] = hosts
                if hosts is None:
                    del failures[need]
                else:
                    failures[need] = hosts
        self.due.clear()
        return changes

    def _failure_of(self, need: Need, before: tuple[str, ...] | None) -> tuple[str, ...] | None:
        status = self._cases[need].status
        if status.symptoms is None and (before is None or not self._may_linger(need, status)):
            return None
        if need.kind not in self._kinds or self._controls.mode(*need) == "shadow":
            return None
        if self._actions[need.kind].aimed_at == "host":
            return ()
        if self._actions[need.kind].aimed_at == "service":
            return status.failing_hosts or before
        hosts = set()
        for item in status.named:
            own, host = status.items[item], labels_in(item).get(HOST, "")
            if own.symptoms or (before and host in before and not own.has_gone):
                hosts.add(host)
        return tuple(sorted(hosts)) or None

    def _may_linger(self, need: Need, status: NeedStatus) -> bool:
        """Tells whether a symptom that no longer shows may still be there, and would still count."""
        if status.has_gone or not self._summary.knows(need):
            return False
        action = self._actions[need.kind]
        return not action.select or action.selects(self._summary.fleet.labels_of(action.target, need.target))
