"""Tells a deploy of a version that was rolled back from a repeat of its old notice."""

import msgspec

from galewatch.evidence.deploys.doubts.redeploys import Repeat
from galewatch.evidence.deploys.releases import Rollback
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.need_status import NeedStatus
from galewatch.policy.world import Need


class Redeploys(Component):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.shared: dict[str, list[Rollback]] = {}
        """The rollbacks of the services in `News.repeated`, from whichever deciders have them."""

    def after(self, need: Need, status: NeedStatus, was: NeedStatus) -> NeedStatus:
        """Returns the status as it counts. A redeploy voids the symptoms until they show again, and every
        vote from before they do."""
        if status.items:
            items = {item: self.after(need, own, was.of(item)) for item, own in status.items.items()}
            return msgspec.structs.replace(status, items=items)
        if not (status.symptoms and (status.repeats or status.repeats_in_episode or was.redeployed_at)):
            return status
        voided_at = self._last_redeploy(need, status.repeats)
        at = max(was.redeployed_at, voided_at, self._last_redeploy(need, status.repeats_in_episode))
        if voided_at:
            return msgspec.structs.replace(status, symptoms=None, tally=None, redeployed_at=at)
        if status.notices or not at:  # A rollback's plan names its deploy.
            return status
        votes_from = was.votes_from if was.symptoms and at == was.redeployed_at else self._clock.position
        return msgspec.structs.replace(status, redeployed_at=at, votes_from=votes_from)

    def _last_redeploy(self, need: Need, repeats: tuple[Repeat, ...]) -> int:
        """Returns the position of the last redeploy, or 0. A rollback in shadow mode never ran, so no notice
        redeploys what it would have undone."""
        position = 0
        for repeat in repeats:
            is_namesake = repeat.service == need.target  # Only then is it surely this decider's.
            rollbacks = (
                self._targets.real_rollbacks(need.target) if is_namesake else self.shared[repeat.service]
            )
            if repeat.is_a_deploy(rollbacks):
                position = max(position, repeat.notices[-1].position)
        return position
