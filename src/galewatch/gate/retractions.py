"""Which series a retraction is about. The fold decides, so that no gateway's old numbers can mislead it."""

from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.evidence.retraction import Retraction
from galewatch.gate.records import Retract
from galewatch.policy.schema import Target
from galewatch.policy.world import World

SERIES_MAX = 2000
RETRACTIONS_MAX = 256
"""The latest so many are listed."""


def resolve(order: Retract, world: World) -> Retraction:
    if order.retraction.series:
        return order.retraction  # Up to 0.5.0, the gateway numbered them.
    _check_subject(order, world)
    series = series_about(world, order.signal, order.subject)
    if not series:
        wanted = " on ".join(f"{of} {name!r}" for of, name in order.subject.items())
        raise InvalidInput(f"the inventory has no series of {order.signal} for {wanted}")
    if len(series) > SERIES_MAX:
        raise InvalidInput(f"that is {len(series)} series, and one retraction takes at most {SERIES_MAX}")
    series += _departed(world, order.signal, order.subject)[: SERIES_MAX - len(series)]
    names = order.signal, order.subject.get("service"), order.subject.get("host")
    return replace(
        order.retraction, series=sorted(series), catalog_version=world.catalog.version, names=names
    )


def _departed(world: World, signal: str, subject: dict[Target, str]) -> list[int]:
    """The series of instances that have left, the latest first. Their samples still speak of a version."""
    if world.policy.signals[signal].of != "instance":
        return []
    slots = world.topology.slots.all_retired_instances()[::-1]
    for of, name in subject.items():
        slots = slots[world.catalog.instances[of][slots] == world.targets[of][name]]
    series: list[int] = world.series[signal][slots].tolist()
    return series


def series_about(world: World, signal: str, subject: dict[Target, str]) -> list[int]:
    """Those that are about all of these targets."""
    return sorted(set.intersection(*(set(world.series_about(signal, *one)) for one in subject.items())))


def _check_subject(order: Retract, world: World) -> None:
    signals = world.policy.signals
    if (signal := signals.get(order.signal)) is None:
        raise InvalidInput(f"{order.signal!r} is not one of the policy's signals: {', '.join(signals)}")
    if signal.role == "deploy":
        raise InvalidInput(
            "a deploy cannot be retracted: send a deploy event with the version that is running"
        )
    allowed = {"service", "host"} if signal.of == "instance" else {signal.of}
    if not order.subject or not order.subject.keys() <= allowed:
        raise InvalidInput(f"{order.signal} needs a {' or a '.join(sorted(allowed))}, and no other subject")
