"""Up to 0.8.0 a rollback did not record the version that it undid, and was forgotten when its service left.

A notice that was sent again could then repeat it. The history of actions still has both.
"""

from contextlib import aclosing

from msgspec.structs import replace

from galewatch.evidence.deploys.releases import Rollback
from galewatch.gate.decider.target_state import TargetState
from galewatch.gate.history.rows import HistoryRows
from galewatch.policy.schema import Policy
from galewatch_compat.from_0_6.forces import Content
from galewatch_compat.from_0_8.authors import newest_first


async def recall_rollbacks(
    actions: HistoryRows, content: Content, targets: dict[str, TargetState], policy: Policy, now: float
) -> None:
    """It also runs for a log of 0.9.0, which may have inherited such rollbacks.

    Only recent ones matter, since a deploy is rolled back only for a time after its notice's date.
    """
    since = now - max((action.reverts_deploy_within_s or 0 for action in policy.actions.values()), default=0)
    done: dict[str, list[Rollback]] = {}
    async with aclosing(newest_first(actions, content, {})) as acts:
        async for act in acts:
            if (finished := act.finished or 0) < since:
                break
            if act.reverts is not None and act.state == "done":
                to, version = str(act.params["to"]), str(act.params.get("from", ""))
                rollback = Rollback(act.reverts, finished, to, act.finished_position or 0, version=version)
                done.setdefault(act.key, []).insert(0, rollback)
    for key, rollbacks in done.items():
        targets[key] = _remembering(targets.get(key, TargetState()), rollbacks)


def _remembering(state: TargetState, done: list[Rollback]) -> TargetState:
    if all(
        pretended for _, pretended in state.rollbacks
    ):  # Its service left, and the real ones were dropped.
        for rollback in done:
            state = state.rolled_back(rollback._replace(has_left=True))
        return state
    versions = {rollback.position: rollback.version for rollback in done}
    named = (
        (rollback._replace(version=rollback.version or versions.get(rollback.position, "")), pretended)
        for rollback, pretended in state.rollbacks
    )
    return replace(state, rollbacks=tuple(named))
