"""A version that was rolled back and is deployed again resets conditions, as any deploy does.

The fold knows nothing of rollbacks, so to it that notice is a repeat, and it resets nothing. A partition
therefore names the repeats that would void an action's symptoms, and the arbiter says if any is a deploy.
It also names all that came during the symptoms' runs. If one is a deploy, the replicas must vote again.
"""

from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise

import msgspec

from galewatch.evidence.deploys.census import Census
from galewatch.evidence.deploys.releases import DeployNotice, Rollback, current_release, without_proofs
from galewatch.evidence.observations import Observations
from galewatch.evidence.premises import Premises
from galewatch.policy.world import Need


class Repeat(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A further notice of a service's version, which bears on some symptoms."""

    service: str
    notices: tuple[DeployNotice, ...]
    """It is the last of these."""

    def is_a_deploy(self, rollbacks: Sequence[Rollback]) -> bool:
        *before, notice = self.notices
        earlier = [rollback for rollback in rollbacks if rollback.time < notice.ts]
        return bool(earlier) and current_release(before, earlier, 0).version != notice.version


def repeats(premises: Premises) -> Iterator[Repeat]:
    """For a need whose premises hold. There are none once enough instances have had a newer run."""
    return _repeats(premises, _is_dated_later)


def repeats_in_episode(premises: Premises) -> tuple[Repeat, ...]:
    """Those that its runs began before, though newer runs may have followed. A rollback needs none, since
    its plan names the deploy."""
    return () if premises.notices else tuple(_repeats(premises, _came_later))


def _is_dated_later(census: Census) -> Callable[[DeployNotice], bool]:
    dated = census.dates(census.witnesses)[-census.enough]
    return lambda notice: notice.ts > dated


def _came_later(census: Census) -> Callable[[DeployNotice], bool]:
    began = min(one.began for one in census.witnesses[: census.enough])
    return lambda notice: notice.position > began


def _repeats(
    premises: Premises, test_for: Callable[[Census], Callable[[DeployNotice], bool]]
) -> Iterator[Repeat]:
    world, histories = premises.observations.world, premises.observations.histories.by_series
    if premises.notices and not _repeated(premises.notices):
        return
    for census in premises.censuses:
        premise = census.premise
        if premise.state != "firing" or not world.policy.conditions[premise.condition].reset_by_deploy:
            continue
        of_each_service = census.witnesses[:1] if premises.action.target == "service" else census.witnesses
        for deploys in sorted({world.deploy_series_of(one.series) for one in of_each_service}):
            if places := _repeated(notices := histories.get(deploys, ())):
                service, bears = world.subject_name(deploys, "service"), test_for(census)
                yield from (
                    Repeat(service, without_proofs(notices[: at + 1])) for at in places if bears(notices[at])
                )


def needs_doubted(deploys: int, observations: Observations) -> Iterator[Need]:
    """Those that a repeat in this series of deploys may bear on, though the fold has moved none of theirs.

    A rollback is not among them, since it reads its service's deploys anyway.
    """
    if not _repeated(observations.histories.by_series.get(deploys, ())):
        return
    world, service = observations.world, observations.world.subject_name(deploys, "service")
    for kind, action in world.policy.actions.items():
        conditions = [world.policy.conditions[premise.condition] for premise in action.when]
        signals = {one.signal for one in conditions if one.reset_by_deploy}
        for signal in () if action.reverts_deploy_within_s else signals:
            for series in observations.firing(world.series_about(signal, "service", service)):
                yield Need(kind, world.subject_name(series, action.target))


def _repeated(notices: Sequence[DeployNotice]) -> list[int]:
    """The places of those that name the same version as the one before."""
    return [at for at, (old, new) in enumerate(pairwise(notices), 1) if new.version == old.version]
