"""A decider's excuses: the deploys that the replicas have found innocent.

An *excuse* holds one service's rollback back, and names the culprit that the replicas blame instead.

    stands ──two workers see the culprit well; the service stays well; a deploy; an hour──▶ ended

Both ends of an excuse void the service's votes, so what follows is a new episode. An excuse can only delay an
action, and its end only lets the replicas vote again. So no rule's safety rests on either.

The coordinator hears of each excuse that begins or ends, and groups them by culprit in `outages.py`.
"""

from collections import defaultdict

from msgspec.structs import replace

from galewatch.evidence.causes import Culprit, Excuse
from galewatch.evidence.deploys.releases import current_release
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.result import Excused, OutageNews
from galewatch.gate.timers import NEVER
from galewatch.policy.schema import Target
from galewatch.policy.world import Need, split_key, target_key

WELL_S = 60.0
"""A service that flaps in an outage keeps its excuse, or each flap would be one more chance to err."""
EXCUSE_S_MAX = 3600.0
"""A culprit that has gone silent is never seen healthy, so the replicas are asked again."""
REMEDY_HELPS_IN_S = 60.0
_NO_NEWS = OutageNews()


class Excuses(Component):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.changes: dict[str, Excused | None] = {}
        """The excuses that have begun or ended in this round, by service."""
        self._news, self._about_to_page = _NO_NEWS, dict[Need, None]()
        """These two are of this round."""
        self._excused = defaultdict[Culprit, set[str]](set)
        """The keys of the targets that each culprit excuses."""
        for key, state in self._targets.states.items():
            if state.excuse and state.excuse.stands:
                self._excused[state.excuse.culprit].add(key)

    def excuse(self, need: Need, culprit: Culprit, deploy: int, since: float) -> None:
        key = self._summary.key_of(need)
        earlier = old if (old := self._targets.standing_for(need).excuse) and old.deploy == deploy else None
        # A shadow that took a real kind's excuse over would hide it from that kind.
        kind = earlier.kind if earlier and self._targets.is_shadow(need) else need.kind
        since, paused_s = (max(since, earlier.until), earlier.paused_s) if earlier else (since, 0.0)
        self._put(key, Excuse(culprit, kind, deploy, min(since, self._clock.time), paused_s=paused_s))
        self._excused[culprit].add(key)
        notices = self._cases[need].status.notices
        self.changes[need.target] = Excused(culprit, kind, notices[-1].version if notices else "")

    def follow(self, news: OutageNews) -> None:
        for culprit, healthy_from in news.recovered:
            for key in sorted(self._excused.get(culprit, ())):
                if excuse := self._targets[key].excuse:
                    self._end(key, excuse, healthy_from)
        self._news = news
        self._cases.due.update(need for need in news.covered if need in self._cases.by_need)

    def may_be_covered(self, need: Need) -> bool:
        """Returns whether an outage's page may cover the service. Only the coordinator knows the whole fleet,
        so unless it has said so in this round, it is asked, and the need is due again with its answer."""
        if not self._news.has_real_outages:
            return False
        if need not in self._news.covered:
            self._about_to_page[need] = None
        return self._news.covered.get(need, True)

    def take_about_to_page(self) -> list[Need]:
        needs, self._about_to_page = list(self._about_to_page), {}
        return needs

    def review_target(self, key: str) -> float:
        """Ends or drops the target's excuse if need be. Returns when to look again."""
        state, time = self._targets[key], self._clock.time
        if (excuse := state.excuse) is None:
            return NEVER
        action = self._actions.get(excuse.kind)
        within_s = (action and action.reverts_deploy_within_s) or 0
        if not excuse.stands:
            if time > (kept_until := excuse.until + max(within_s, EXCUSE_S_MAX)):
                self._targets.put(key, replace(state, excuse=None))
            return kept_until
        status = self._cases[Need(excuse.kind, split_key(key)[1])].status
        rollbacks = self._targets.standing(key, self._targets.is_pretended(excuse, key)).rollbacks
        is_outdated = (
            status.notices and current_release(status.notices, rollbacks, within_s).position != excuse.deploy
        )
        well_since = min(excuse.well_since, time) if status.has_gone else NEVER
        ends_at = min(well_since + WELL_S, excuse.since + EXCUSE_S_MAX)
        if time >= ends_at or is_outdated or not within_s:
            self._end(key, excuse, min(well_since, time))
        elif well_since != excuse.well_since:
            self._targets.put(key, replace(state, excuse=replace(excuse, well_since=well_since)))
        return ends_at

    def withdraw(self, key: str) -> None:
        """Reports the end of the target's excuse, if one stands. Call it before the state drops that."""
        if (excuse := self._targets[key].excuse) and excuse.stands:
            self.changes[split_key(key)[1]] = None
            self._excused[excuse.culprit].remove(key)
            if not self._excused[excuse.culprit]:
                del self._excused[excuse.culprit]

    def take_changes(self) -> dict[str, Excused | None]:
        changes, self.changes = self.changes, {}
        return changes

    def take_remedied(self) -> list[Culprit]:
        """Answers this round's `OutageNews.asked`. Another decider's target is never remedied here."""
        news, self._news = self._news, _NO_NEWS
        return [culprit for culprit in news.asked if self._is_being_remedied(culprit)]

    def _is_being_remedied(self, culprit: Culprit) -> bool:
        of: Target = "host" if culprit.kind == "host" else "service"
        if any(need in self._cases.open for need in self._summary.needs_on(of, culprit.name)):
            return True
        real = (past for past in self._targets[target_key(of, culprit.name)].past if not past.shadow)
        return any(self._clock.time - past.dated.time < REMEDY_HELPS_IN_S for past in real)

    def _end(self, key: str, excuse: Excuse, until: float) -> None:
        until = max(until, excuse.since)
        self._put(key, replace(excuse, until=until, paused_s=excuse.paused_s + until - excuse.since))

    def _put(self, key: str, excuse: Excuse) -> None:
        self.withdraw(key)
        state = replace(self._targets[key], excuse=excuse)
        self._targets.put(key, state.settled(self._clock.position, self._targets.is_pretended(excuse, key)))
