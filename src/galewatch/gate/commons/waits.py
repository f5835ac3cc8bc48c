"""`wait_for` rules, which let the agent take one action at a time at a site, and only once it is well again.

Each rule is a budget with one place at each site. An unfinished action takes that place, and so does the site
itself while it is not known to be well. So the needs wait in one queue, the oldest first.

Invariant: what is unknown blocks. A site takes its place before anything is known of it, and gives it back
only for a whole healthy run that is dated after the last of the rule's actions there ended.
"""

import math
from collections.abc import Mapping

from galewatch.gate.exchange import Waited
from galewatch.gate.news import SiteHealth
from galewatch.gate.state.clock import Clock
from galewatch.policy.schema import Policy, WaitFor, awaited_kinds
from galewatch.policy.sites.names import at_site

_NOTHING_KNOWN = SiteHealth("unknown")


def follow_policy(ends: dict[str, float], old: Policy, new: Policy, time: float) -> None:
    """Forgets the rules that have gone. A rule that gains a kind has not seen that kind's actions end, so it
    takes one to have ended at every site just now."""
    rules = {name: rule for name, rule in new.rules.items() if isinstance(rule, WaitFor)}
    for key in [key for key in ends if key.rpartition("\n")[0] not in rules]:
        del ends[key]
    for name, rule in rules.items():
        was = old.rules.get(name)
        if not (isinstance(was, WaitFor) and awaited_kinds(rule, new) <= awaited_kinds(was, old)):
            ends[_key(name, _EVERY_SITE)] = time


_EVERY_SITE = "*"


def _key(rule: str, site: str) -> str:
    return f"{rule}\n{site}"


class SiteWaits:
    """One `wait_for` rule, at every site."""

    def __init__(self, name: str, rule: WaitFor, clock: Clock, ends: dict[str, float]) -> None:
        """`ends` has, for all rules and sites, the log time at which the last action there ended."""
        self._name, self._rule, self._clock, self._ends = name, rule, clock, ends
        self._health: Mapping[str, SiteHealth] = {}
        self._waiting: set[str] = set()
        """The sites that take their own place."""
        self.changed: set[str] = set()
        """The sites that `take_changes` has yet to judge."""

    def hear(self, health: Mapping[str, Mapping[str, SiteHealth]]) -> None:
        """Takes a round's `News.sites`."""
        if (now := health.get(self._rule.condition, {})) != self._health:
            self.changed.update(site for site, _ in now.items() ^ self._health.items())
            self._health = now

    def note_ending(self, site: str) -> None:
        self._ends[_key(self._name, site)] = float(self._clock.time)
        self.changed.add(site)

    def take_changes(self) -> list[tuple[str, int]]:
        """Returns each site that takes its place, with 1, or gives it back, with -1."""
        waiting = {site for site in self.changed if not self._is_well(site)}
        changes = [(site, 1) for site in waiting - self._waiting]
        changes += [(site, -1) for site in (self.changed - waiting) & self._waiting]
        self._waiting ^= {site for site, _ in changes}
        self.changed.clear()
        return sorted(changes)

    def _last_ending(self, site: str) -> float:
        return max(self._ends.get(_key(self._name, where), -math.inf) for where in (site, _EVERY_SITE))

    def _is_well(self, site: str) -> bool:
        return self._health.get(site, _NOTHING_KNOWN).healthy_from > self._last_ending(site)

    def explain(self, site: str, used: int) -> Waited:
        """Says why a need must wait. `used` counts the places that others take at its site."""
        condition, kinds = f"{self._rule.condition}{at_site(site)}", " or ".join(self._rule.actions)
        health = self._health.get(site, _NOTHING_KNOWN)
        if used > (site in self._waiting):
            reason = f"another {kinds}{at_site(site)}, or its undo, is unfinished"
        elif not used:
            reason = f"an older need for {kinds}{at_site(site)} goes first"
        elif health.state == "firing":
            reason = f"{condition} is firing"
        elif health.state == "unknown":
            reason = f"{condition} is unknown, since its signal has no recent samples"
        elif health.state == "partly silent":
            reason = f"a series of {condition} has stopped reporting. If it is gone for good, retract it"
        elif health.healthy_from == -math.inf:
            reason = f"the newest samples of {condition} are not a whole healthy run"
        else:
            reason = (
                f"{condition} has had no whole healthy run since the last {kinds} or its undo may have ended"
            )
        return Waited(reason, self._last_ending(site))
