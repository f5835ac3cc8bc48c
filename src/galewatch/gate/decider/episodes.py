"""Follows each need that the agent has acted on, shadowed or been blocked in, until its symptom goes.

It writes the rows of the report that the decisions and actions alone cannot give (`gate/report.py`).

Invariant: nothing that a decider decides reads any of this.
"""

from collections import defaultdict
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import CLEAR
from galewatch.evidence.premises import AGENT
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.report import EpisodeEvent, EpisodeRow
from galewatch.gate.state.actions import ActionRecord
from galewatch.policy.items import WHOLE, Item
from galewatch.policy.world import Need

_encode = msgspec.json.Encoder().encode


class Followed(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """The agent's actions of one kind on one item, since its symptom began."""

    acted_at: float | None = None
    """The log time of the decision of the first real one."""
    shadowed_at: float | None = None
    shadows: int = 0
    """Those that may yet clear by themselves. A real action of any kind on the target leaves none."""

    @property
    def began(self) -> float:
        return min(time for time in (self.acted_at, self.shadowed_at) if time is not None)


class Episode(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    items: dict[Item, Followed] = {}
    was_blocked: bool = False


_NO_EPISODE, _NOT_FOLLOWED = Episode(), Followed()


class Episodes(Component):
    def __init__(self, context: Context, episodes: dict[Need, Episode]) -> None:
        super().__init__(context)
        self._episodes = episodes
        self._rows = defaultdict[Need, list[bytes]](list)
        self.due: set[Need] = set()
        """The needs, followed or not, whose symptoms may have gone."""

    def take_rows(self, acts: Iterable[ActionRecord]) -> dict[Need, list[bytes]]:
        """Call it at a round's end, with each new state of an action. Returns each row's JSON."""
        memory, episodes = self._memory, self._episodes
        for need in memory.blocked:
            if not (episode := episodes.get(need, _NO_EPISODE)).was_blocked:
                episodes[need] = replace(episode, was_blocked=True)
                self._write(need, self._clock.time, "blocked", 1)
                self.due.add(need)
        for need, number in memory.vetoed:
            self._write(need, self._clock.time, "vetoed", number)
        memory.blocked.clear()
        memory.vetoed.clear()
        for act in acts:
            self._follow(act)
        for need in episodes.keys() & self.due:
            self._review(need)
        self.due.clear()
        rows, self._rows = self._rows, defaultdict(list)
        return rows

    def _write(self, need: Need, time: float, event: EpisodeEvent, value: float) -> None:
        self._rows[need].append(_encode(EpisodeRow(float(time), need.kind, need.target, event, value)))

    def _put(self, need: Need, episode: Episode) -> None:
        if episode.items or episode.was_blocked:
            self._episodes[need] = episode
        else:
            self._episodes.pop(need, None)

    # Actions

    def _follow(self, act: ActionRecord) -> None:
        if act.state in ("done", "failed"):
            self._rule_out_shadows(act)
        elif act.by == AGENT and not act.undoes and (act.claimed_position or act.state == "shadow"):
            episode = self._episodes.get(need := act.need, _NO_EPISODE)
            before = episode.items.get(act.item, _NOT_FOLLOWED)
            if (after := self._with_action(before, act)) is not before:
                items = {item: other for item, other in episode.items.items() if item != act.item}
                items |= {} if after == _NOT_FOLLOWED else {act.item: after}
                self._put(need, replace(episode, items=items))
                self.due.add(need)

    def _with_action(self, followed: Followed, act: ActionRecord) -> Followed:
        """A real one counts from its claim, since the symptom may go before it ends."""
        if act.state == "shadow":
            if followed.shadows or (followed == _NOT_FOLLOWED and not self._has_real_action(act.key)):
                shadowed_at = followed.shadowed_at if followed.shadows else act.decided_at
                return replace(followed, shadowed_at=shadowed_at, shadows=followed.shadows + 1)
        elif act.state in ("pending", "cancelled"):
            if followed.acted_at == act.decided_at:  # Its attempt did not run after all.
                return replace(followed, acted_at=None)
        elif followed.acted_at is None and act.claimed_position == self._clock.position:
            return replace(followed, acted_at=act.decided_at)
        return followed

    def _has_real_action(self, key: str) -> bool:
        """Tells whether one is still in force or settling, and so may be what ends a symptom."""
        state = self._targets[key]
        is_in_force = any(not effect.shadow for effect in state.in_force.values())
        return is_in_force or any(not check.shadow for check in state.outcome_checks)

    def _rule_out_shadows(self, act: ActionRecord) -> None:
        for kind in self._summary.kinds_on[act.of]:
            if (kind, act.target) not in self._episodes:  # A plain tuple is far cheaper than a `Need`.
                continue
            self.due.add(need := Need(kind, act.target))
            episode = self._episodes[need]
            if any(followed.shadows for followed in episode.items.values()):
                items = {item: replace(followed, shadows=0) for item, followed in episode.items.items()}
                self._put(need, replace(episode, items=items))

    # Symptoms

    def _review(self, need: Need) -> None:
        episode, status = self._episodes[need], self._cases[need].status
        if not self._is_watched(need):
            del self._episodes[need]
            return
        state = self._targets[self._summary.key_of(need)]
        is_acted_on = state.unfinished is not None and state.unfinished.state != "pending"
        lasting = {}
        for item, followed in episode.items.items():
            if status.of(item).symptoms or status.lasts_after(item, followed.began):
                lasting[item] = followed
            elif status.after(item, followed.began).shows is CLEAR:
                self._write_recovery(need, replace(followed, shadows=0) if is_acted_on else followed)
        if undoes := self._actions[need.kind].undoes:
            lasts = status.symptoms is not None and state.is_under(undoes)
        else:
            lasts = status.symptoms is not None or status.lasts_after(WHOLE, 0)
        if len(lasting) < len(episode.items) or not lasts:
            self._put(need, Episode(lasting, episode.was_blocked and lasts))

    def _is_watched(self, need: Need) -> bool:
        """A need that the policy or the inventory has dropped seems well, which is no recovery."""
        if not self._summary.knows(need):
            return False
        action = self._actions[need.kind]
        return not action.select or action.selects(self._summary.fleet.labels_of(action.target, need.target))

    def _write_recovery(self, need: Need, followed: Followed) -> None:
        time, acted_at, shadowed_at = self._clock.time, followed.acted_at, followed.shadowed_at
        if acted_at is not None:
            self._write(need, acted_at, "recovered_with", round(time - acted_at, 3))
        elif shadowed_at is not None and followed.shadows:
            self._write(need, shadowed_at, "cleared_by_itself", followed.shadows)
            self._write(need, shadowed_at, "recovered_without", round(time - shadowed_at, 3))
