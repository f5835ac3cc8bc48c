"""Whether each `wait_for` rule may block an action at a site, and whether it surely does."""

import math
from collections import defaultdict
from collections.abc import Iterator

from galewatch_lab.check.evidence.evidence import Evidence
from galewatch_lab.check.fleet import Subject, labels_of_site, stand_in_of
from galewatch_lab.check.policy import WaitFor
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.replay.rules import Conflict, Taken


class Waits:
    def __init__(self, log: Log, evidence: Evidence) -> None:
        self._sites, self._series, self._evidence = log.edits.sites, log.series, evidence
        self._has_any = any(policy.waits for policy in log.edits.policies)
        self.rules: dict[str, WaitFor] = {}
        self._counted: dict[str, set[str]] = {}
        """Each rule's kinds and their undos."""
        self._edited: dict[str, float] = {}
        """When an edit last added each rule, or gave it another kind."""
        self._unfinished: dict[str, list[Taken]] = defaultdict(list)
        """By site."""
        self._ended: dict[tuple[str, str], float] = {}
        """By site and kind: when the last action ended, in any way."""
        self.begin(-math.inf)

    def begin(self, time: float) -> None:
        """Call it under each new policy."""
        policy, before = self._evidence.epoch.policy, self._counted
        self.rules = policy.waits
        self._counted = {
            name: {*rule.actions, *filter(None, map(policy.undo_of, rule.actions))}
            for name, rule in self.rules.items()
        }
        self._edited |= {
            name: time for name, kinds in self._counted.items() if kinds - before.get(name, set())
        }

    def committed(self, taken: Taken) -> None:
        if self._has_any:
            self._unfinished[self._sites.of(taken.subject.id)].append(taken)

    def ended(self, taken: Taken) -> None:
        if self._has_any:
            site = self._sites.of(taken.subject.id)
            self._unfinished[site].remove(taken)
            self._ended[site, taken.action.kind] = taken.ended

    def last_change(self, name: str, subject: Subject) -> float:
        """Returns the time after which the rule wants a healthy run at this subject's site."""
        site = self._sites.of(subject.id)
        return max(
            self._edited[name], *(self._ended.get((site, kind), -math.inf) for kind in self._counted[name])
        )

    def conflicts(self, kind: str, subject: Subject) -> Iterator[Conflict]:
        for name, rule in self.rules.items():
            if kind not in rule.actions:
                continue
            site, since = self._sites.of(subject.id), self.last_change(name, subject)
            others = (taken for taken in self._unfinished[site] if taken.subject != subject)
            if other := next((taken for taken in others if taken.action.kind in self._counted[name]), None):
                yield Conflict(name, rule, f"{other.action.id} is unfinished at its site")
            elif not self._is_well(rule, site, since, surely=True):
                why = f"{rule.condition} has no whole healthy run after {since}"
                yield Conflict(name, rule, why, not self._is_well(rule, site, since, surely=False))

    def _is_well(self, rule: WaitFor, site: str, since: float, surely: bool) -> bool:
        """Says whether each member has a live series, and all of those end in a healthy run."""
        policy = self._evidence.epoch.policy
        for member in policy.members(rule.condition):
            condition = policy.conditions[member].for_labels(labels_of_site(site))
            history, _ = self._evidence.history(
                self._series.number(condition.signal, "site", stand_in_of(site))
            )
            if not history.is_well_since(condition, since, surely):
                return False
        return True
