"""A version that was rolled back and is deployed again resets conditions, as any deploy does.

The fold knows nothing of rollbacks, so to it that notice is a repeat, and it resets nothing. A partition
therefore names the repeats that would void an action's symptoms, and the arbiter says if any is a deploy.
"""

from collections.abc import Iterator, Sequence
from itertools import pairwise

import msgspec

from galewatch_compat.release_0_5_0.evidence.observations import Observations, State
from galewatch_compat.release_0_5_0.evidence.releases import Notice, Rollback, current_release
from galewatch_compat.release_0_5_0.policy.world import Need


class Repeat(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A further notice of a service's version, dated after the samples that some symptoms rest on."""

    service: str
    notices: tuple[Notice, ...]
    """It is the last of these."""

    def is_a_deploy(self, rollbacks: Sequence[Rollback]) -> bool:
        *before, notice = self.notices
        earlier = [rollback for rollback in rollbacks if rollback.time < notice.ts]
        return current_release(before, earlier, 0).version != notice.version


def repeats(need: Need, seen: Observations, time: float) -> Iterator[Repeat]:
    """For a need whose premises hold. There are none once enough series have had a newer run."""
    world, brief = seen.world, seen.world.brief(need)
    for premise, series, enough in brief.premises if brief else ():
        if premise.state != "firing" or not world.policy.conditions[premise.condition].reset_by_deploy:
            continue
        services = {
            deploys: world.subject_name(deploys, "service")
            for deploys in set(map(world.deploy_series_of, series))
            if _repeated(seen.histories.by_series.get(deploys, ()))
        }
        if not services:
            continue
        firing = [one for one in series if seen.reading(one, premise.condition, time).state is State.FIRING]
        dated = sorted(seen.run_dated(one, premise.condition) for one in firing)[-enough]
        for deploys in sorted(services.keys() & map(world.deploy_series_of, firing)):
            notices = seen.histories.by_series[deploys]
            yield from (
                Repeat(services[deploys], notices[: at + 1])
                for at in _repeated(notices)
                if notices[at].ts > dated
            )


def needs_doubted(deploys: int, seen: Observations) -> Iterator[Need]:
    """Those that a repeat in this series of deploys may bear on, though the fold has moved none of theirs."""
    world = seen.world
    if _repeated(seen.histories.by_series.get(deploys, ())):
        service = world.subject_name(deploys, "service")
        for signal in {one.signal for one in world.policy.conditions.values() if one.reset_by_deploy}:
            for series in seen.tracks.firing.intersection(world.series_about(signal, "service", service)):
                yield from world.needs_reading(series)


def _repeated(notices: Sequence[Notice]) -> list[int]:
    """The places of those that name the same version as the one before."""
    return [at for at, (old, new) in enumerate(pairwise(notices), 1) if new.version == old.version]
