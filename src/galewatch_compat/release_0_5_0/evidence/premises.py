"""When an action is admissible: the one definition, which the gate and the replicas share.

It has two halves. `symptoms` asks the evidence whether the premises hold, and knows nothing of actions.
`plan` asks whether past decisions and deploys leave the action open, and reads no samples. In the gate, a
partition computes the first and the arbiter the second.
"""

import math
from collections.abc import Iterator, Sequence

import msgspec

from galewatch_compat.release_0_5_0.evidence.observations import Observations, Reading, State
from galewatch_compat.release_0_5_0.evidence.releases import Notice, Rollback, current_release
from galewatch_compat.release_0_5_0.policy.schema import Action, Params, Premise
from galewatch_compat.release_0_5_0.policy.world import Need

AGENT = "agent"
PROOF_PATIENCE_MAX_S = 300.0
"""A policy may allow a day of silence. The page for an unproven recovery must not wait so long."""


class Symptoms(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An action's premises hold. One unbroken stretch of that is an *episode*."""

    since: tuple[int, ...]
    """For each premise, the position since which it has held without a break."""
    began: int
    """The position of the first sample of the run that made them true. No earlier call counts."""
    dated: float
    """The newest whole runs that show them hold no sample older than this `ts`."""


def symptoms(need: Need, seen: Observations, time: float) -> Symptoms | None:
    brief = seen.world.brief(need)
    if brief is None:
        return None
    since, began, dated = [], 0, math.inf
    for premise, series, enough in brief.premises:
        found = [
            pair for pair in readings(need, premise, series, seen, time) if pair[1].state == premise.state
        ]
        if len(found) < enough:
            return None
        # The longest-standing series make the premise true, so a flap in the rest voids nothing.
        first = sorted((reading.since, reading.began) for _, reading in found)[:enough]
        since.append(first[-1][0])
        began = max(began, *(position for _, position in first))
        dated = min(dated, sorted(seen.run_dated(one, premise.condition) for one, _ in found)[-enough])
    return Symptoms(tuple(since), began, dated)


def readings(
    need: Need, premise: Premise, series: list[int], seen: Observations, time: float
) -> Iterator[tuple[int, Reading]]:
    """Those that can bear the premise out."""
    is_recovery = _is_recovery(need, premise, seen)
    for one in series:
        if not (is_recovery and _is_unproven(one, seen, time)):
            yield one, seen.reading(one, premise.condition, time)


def _is_recovery(need: Need, premise: Premise, seen: Observations) -> bool:
    return premise.state == "clear" and seen.world.policy.actions[need.kind].undoes is not None


def _is_unproven(series: int, seen: Observations, time: float) -> bool:
    """A series starts clear, and an alert resolves when its host dies. Neither may pass for a recovery."""
    return math.isnan(seen.newest(series)) or seen.recovery_is_unproven(series, time)


def awaits_proof(need: Need, seen: Observations, time: float) -> bool:
    """Whether healthy samples alone could make an undo admissible. The fold would tell nobody of those."""
    brief = seen.world.brief(need)
    return brief is not None and any(
        _is_recovery(need, premise, seen) and any(_is_unproven(one, seen, time) for one in series)
        for premise, series, _ in brief.premises
    )


def has_gone(need: Need, seen: Observations, time: float, since: float | None = None) -> bool:
    """Whether some premise is known to be false on every series, which no one flapping instance can do.

    With `since`, each series must show that by a whole run from then on.
    """
    brief = seen.world.brief(need)
    return brief is None or any(
        all(
            seen.reading(one, premise.condition, time).state not in (premise.state, State.UNKNOWN)
            and (since is None or seen.run_dated(one, premise.condition) >= since)
            for one in series
        )
        for premise, series, _ in brief.premises
    )


def has_recovered(need: Need, seen: Observations, time: float) -> bool:
    """Whether its symptom has gone, and not merely because some series has never been heard."""
    brief = seen.world.brief(need)
    series = (one for _, its, _ in brief.premises for one in its) if brief else ()
    return has_gone(need, seen, time) and not any(math.isnan(seen.newest(one)) for one in series)


def is_blind(need: Need, seen: Observations, time: float) -> bool:
    """Whether some premise is unknown on every series, or rests on recoveries that are long unproven."""
    brief, policy = seen.world.brief(need), seen.world.policy

    def is_unknown(premise: Premise, series: int) -> bool:
        if _is_recovery(need, premise, seen) and _is_unproven(series, seen, time):
            patience_s = policy.resolved_for_s + min(policy.unknown_after_s, PROOF_PATIENCE_MAX_S)
            return not time < seen.newest(series) + patience_s
        return seen.reading(series, premise.condition, time).state is State.UNKNOWN

    return brief is not None and any(
        series and all(is_unknown(premise, one) for one in series) for premise, series, _ in brief.premises
    )


def explaining_fact(need: Need, seen: Observations) -> tuple[str | None, int]:
    """Why a declared fact makes this a look-alike, if one does, and where those facts last changed."""
    action, because, changed_at = seen.world.policy.actions[need.kind], None, 0
    for caution in action.unless:
        for series in seen.world.series_about(caution.fact or "", action.target, need.target):
            changed_at = max(changed_at, seen.changed_at(series))
            if because is None and (seen.fact(series) == caution.equals or seen.fact_in_doubt(series)):
                because = caution.because
    return because, changed_at


def notices_for(need: Need, seen: Observations) -> tuple[Notice, ...]:
    return seen.notices(need.target) if seen.world.policy.actions[need.kind].reverts_deploy_within_s else ()


class Standing(msgspec.Struct, frozen=True, omit_defaults=True):
    """What past decisions have left on one target."""

    in_force: dict[str, bool] = {}
    """Each kind that awaits its undo, and whether that is the agent's to take."""
    unfinished: str | None = None
    """The kind of the action under way."""
    settled_at: int = 0
    """The position at which its last action ended. Reasoning from before it does not count."""
    free_at: float = 0
    """The log time at which the hold-down should end."""
    finished: dict[str, float] = {}
    """The log time at which each kind last finished."""
    rollbacks: tuple[Rollback, ...] = ()


class Plan(msgspec.Struct, frozen=True, gc=False):
    """An action as it would be taken now, if its premises held."""

    params: Params
    dated_from: float = -math.inf
    """Samples that are dated earlier do not call for it."""
    deploy: int = 0
    """For a rollback: the position of the deploy that it reverts."""
    expires: float = math.inf
    look_alike: str | None = None
    """Why the policy says that going back would not help."""
    known_bad: tuple[str, ...] = ()

    def is_shown_by(self, found: Symptoms) -> bool:
        return found.dated >= self.dated_from


def plan(
    kind: str, action: Action, standing: Standing, notices: Sequence[Notice], time: float
) -> Plan | None:
    """None if past decisions or deploys rule the action out, whatever the symptoms."""
    if kind in standing.in_force or kind == standing.unfinished:
        return None
    if action.undoes is not None and not standing.in_force.get(action.undoes):
        return None
    params, finished = declared_params(action), standing.finished.get(kind, -math.inf)
    if (within_s := action.reverts_deploy_within_s) is None:
        return Plan(params, finished)
    release = current_release(notices, standing.rollbacks, within_s)
    if release.last_good is None or time > release.ts + within_s:
        return None
    no_better = (c.because for c in action.unless if c.failing_before_deploy in release.failing_before)
    params |= {"from": release.version, "to": release.last_good}
    dated_from, expires = max(finished, release.ts), release.ts + within_s
    return Plan(params, dated_from, release.position, expires, next(no_better, None), release.skipped)


def declared_params(action: Action) -> Params:
    return {name: param.value for name, param in action.params.items()}
