"""A gate's whole state as a seal stores it, and which parts of that outlast a change of rules.

It is a map of *sections*. Each process captures its own, and reads only those that it needs:

    the dealer    format, series, world, dealer
    the commons   memory, commons
    a decider     deciders.N for each of its own partitions
    a shard       partitions.N for each of its own, and partition, which all shards hold alike

So any number of deciders and shards can open any seal. Marks' rows and upgrades see it in one piece, as a
`Checkpoint`, in which `arbiter` stands for all the deciders' sections. A gate can open that too.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any, Final, Literal, TypeVar

import msgspec
import numpy as np

from galewatch.capture import Captured, Parts, Section, Sections, capture, sections_in
from galewatch.cluster.config import Machine
from galewatch.errors import Malformed
from galewatch.evidence.observations import Observations
from galewatch.evidence.retraction import Retraction
from galewatch.evidence.stored.observed import COMMON, OBSERVED_BULK, Observed
from galewatch.evidence.stored.split import partitioner
from galewatch.gate.commons.coordinator import CommonsState
from galewatch.gate.decider.cases import Case, Escalated
from galewatch.gate.decider.decider import DeciderState
from galewatch.gate.shard.state import ShardState
from galewatch.gate.state.memory import DealerState, Memory, OrderAnswer
from galewatch.gate.state_diff import ChangeTracker
from galewatch.policy.partitions import PARTITIONS, decider_partition
from galewatch.policy.slots import Numbering
from galewatch.policy.world import World, split_key

T = TypeVar("T")

_encode = msgspec.msgpack.encode
_NO_SERIES = np.zeros(0, np.int64)

FORMAT: Final = 8
"""A release that changes this layout raises it, and adds a step to `galewatch_compat/steps.py`."""


class Checkpoint(msgspec.Struct, frozen=True):
    format: Literal[8]
    world: bytes
    memory: Memory
    partition: ShardState
    arbiter: DeciderState
    commons: CommonsState

    def capture(self) -> Captured:
        fields = (section(*one) for one in capture(self, _BULK).sections if one[0] != "format")
        return Captured(iter([_format_section(), *fields]))


_DEALERS_BULK = "patch_receipts", "last_numbers", "dormant_producers"
"""A capture encodes bulk fields later. The fold replaces their items, and never changes one."""
_BULK = (
    *("world", "memory.receipts", "arbiter.targets", "arbiter.cases"),
    *(f"memory.{name}" for name in _DEALERS_BULK),
    *(f"partition.observed.{name}" for name in OBSERVED_BULK),
)
OF_PARTITION, OF_DECIDERS = "partitions.", "deciders."
EVERY_PARTITION = range(PARTITIONS)


def section(name: str, content: Parts) -> Section:
    return name, content


def read(saved: Sections, name: str, type_: type[T]) -> T:
    return msgspec.msgpack.decode(saved[name], type=type_)


def _later(make: Callable[[], object]) -> Parts:
    yield _encode(make())


def _format_section() -> Section:
    return "format", [_encode(FORMAT)]


def dealers_sections(world: World, state: DealerState) -> list[Section]:
    """Like the next two, it is instant, and the result may be read on another thread as the gate goes on."""
    its_own = section("dealer", capture(state, _DEALERS_BULK))
    size = section("series", [_encode(world.live_series)])
    return [_format_section(), size, section("world", _later(world.pack_later())), its_own]


def commons_sections(memory: Memory, state: CommonsState) -> list[Section]:
    return [
        section(
            "memory",
            capture(
                DealerState().joined_with(memory), ["receipts", "incidents.members", "incidents.failures"]
            ),
        ),
        section("commons", capture(state, ["outages.excused"])),
    ]


_PARTITION_OF_KEY: dict[str, Callable[[Any], int]] = {
    "targets": lambda key: decider_partition(split_key(key)[1]),
    "cases": lambda need: decider_partition(need.target),
    "bad_deploys": lambda need: decider_partition(need.target),
    "ranks": decider_partition,
    "rank_floors": int,
}
"""For each of a decider's tables, gives the partition that a key belongs to."""


def deciders_sections(state: DeciderState) -> Iterator[Section]:
    """Each table is sorted by key, so no layout shows in it. A blank partition has no section."""
    tables = {name: rows.copy() for name, rows in msgspec.structs.asdict(state).items()}

    def sections() -> Iterator[Section]:
        keys = defaultdict[int, defaultdict[str, list[Any]]](lambda: defaultdict(list))
        for name, rows in tables.items():
            partition_of_key = _PARTITION_OF_KEY[name]
            for key in rows:
                keys[partition_of_key(key)][name].append(key)
        for number, by_table in sorted(keys.items()):
            own = {name: {key: tables[name][key] for key in sorted(some)} for name, some in by_table.items()}
            yield section(f"{OF_DECIDERS}{number}", capture(DeciderState(**own), tables))

    return sections()


def shards_sections(
    observations: Observations, states: Mapping[int, ShardState], own: Collection[int] = EVERY_PARTITION
) -> Iterator[Section]:
    """`states` are by partition, and have all but the evidence. A blank partition has no section."""
    evidence, split = observations.capture(), partitioner(observations.world, observations.service_partitions)
    encoded = {number: _encode(state) for number, state in states.items()}
    blank, nothing_seen = _encode(ShardState(Observed())), Observed(time=observations.time)

    def sections() -> Iterator[Section]:
        series = split(evidence.series_with_evidence())
        for number in sorted([COMMON, *own] if 0 in own else own):
            observed = evidence.part(series.get(number, _NO_SERIES), [number], only_to_encode=True)
            rest = encoded.get(number, blank)
            if number == COMMON or rest != blank or observed != nothing_seen:
                fields: dict[str, Parts] = {name: [its] for name, its in sections_in(rest).items()}
                fields["observed"] = capture(observed, OBSERVED_BULK)
                name = "partition" if number == COMMON else f"{OF_PARTITION}{number}"
                yield section(name, Captured(fields.items()))
        evidence.close()

    return sections()


def partitions_in(saved: bytes | Sections, own: Collection[int] = EVERY_PARTITION) -> Iterator[ShardState]:
    """One at a time. They come on top of the section `partition`."""
    names = set(sections := sections_in(saved))
    wanted = (f"{OF_PARTITION}{number}" for number in sorted(own))
    return (read(sections, name, ShardState) for name in wanted if name in names)


def live_series(saved: Sections) -> int:
    return read(saved, "series", int)


def dealers_state(saved: Sections | None) -> tuple[World, DealerState]:
    """Like the next two, it takes None for a gate that stands before the first entry."""
    if saved is None:
        return World.empty(), DealerState()
    _check_format(saved)
    world = World.unpack(read(saved, "world", bytes))
    if "dealer" in set(saved):
        return world, read(saved, "dealer", DealerState)
    return world, DealerState.taken_from(read(saved, "memory", Memory))


def commons_state(saved: Sections | None) -> tuple[Memory, CommonsState]:
    if not saved:
        return Memory(), CommonsState()
    memory = read(saved, "memory", Memory)
    DealerState.taken_from(memory)
    return memory, read(saved, "commons", CommonsState)


def deciders_state(saved: Sections | None, own: Collection[int] = EVERY_PARTITION) -> DeciderState:
    state, names = DeciderState(), set(saved or ())
    if saved and "arbiter" in names:
        for name, rows in msgspec.structs.asdict(read(saved, "arbiter", DeciderState)).items():
            setattr(state, name, {key: rows[key] for key in rows if _PARTITION_OF_KEY[name](key) in own})
    for number in sorted(own):
        if saved and (wanted := f"{OF_DECIDERS}{number}") in names:
            for name, rows in msgspec.structs.asdict(read(saved, wanted, DeciderState)).items():
                getattr(state, name).update(rows)
    return state


def shards_states(saved: Sections | None, own: Collection[int]) -> Iterator[ShardState]:
    if saved:
        yield read(saved, "partition", ShardState)
        yield from partitions_in(saved, own)


def _check_format(saved: Sections) -> None:
    if (found := msgspec.msgpack.decode(saved["format"])) != FORMAT:
        raise Malformed(f"a checkpoint has format {found}, and this release opens only {FORMAT}")


def encode(saved: Checkpoint) -> bytes:
    return b"".join(saved.capture())


def decode(saved: bytes | Sections) -> Checkpoint:
    """All but the `partitions_in` it."""
    _check_format(sections := sections_in(saved))
    memory = read(sections, "memory", Memory)
    if "dealer" in set(sections):
        memory = read(sections, "dealer", DealerState).joined_with(memory)
    world, shard = read(sections, "world", bytes), read(sections, "partition", ShardState)
    commons = read(sections, "commons", CommonsState)
    return Checkpoint(FORMAT, world, memory, shard, deciders_state(sections), commons)


def gather_lasting_state(state: dict[str, Any]) -> None:
    """Moves it to where marks' rows address it, in a checkpoint that was decoded without types."""
    state["memory"].update(state.pop("dealer", {}))
    for name in state:
        if name.startswith(OF_PARTITION):
            state["partition"].setdefault("dismissals", {}).update(state[name].pop("dismissals", {}))
    gather_deciders(state)


def gather_deciders(state: dict[str, Any]) -> None:
    """Joins the deciders' sections into `arbiter`, in a checkpoint that was decoded without types."""
    arbiter = state["arbiter"] = {"targets": {}, "cases": {}} | state.get("arbiter", {})
    for name in [name for name in state if name.startswith(OF_DECIDERS)]:
        for table, rows in state.pop(name).items():
            arbiter.setdefault(table, {}).update(rows)


# Lasting state

_WORKING = (
    *(
        f"memory.{name}"
        for name in ("digest", "clock", "roster", "chores_steady", "chores_time", "stop_seen_at")
    ),
    "memory.is_backed_up",
    "memory.survey",
    "commons.silent_hosts",
    "commons.silent_series",
)
"""What follows from the log's entries or from the evidence, or matters for a moment only."""


class Effect(msgspec.Struct, frozen=True, omit_defaults=True):
    """A record changed the world or the evidence. One that was refused, or was a repeat, has no effect."""

    retraction: Retraction | None = None
    numbering: Numbering | None = None
    """Of a patch's new series, by which the frames after it were packed."""
    freed_signals: bool = False
    """A policy freed the numbers of dropped signals."""


class Noted(msgspec.Struct, frozen=True):
    """The rows that marks carry beside those of a checkpoint, under the path `noted`."""

    machines: list[Machine] | None = None
    effects: dict[int, Effect] = {}
    """By position. A patch that only took blank slots has none, since release 0.10.0."""
    patches: dict[int, dict[int, list[int]]] = {}
    """Each step's accepted patches, under the position of its first. By position: the blank slots that the
    patch took, in the order in which it lists its tenants, its hosts, and each service and its instances."""
    refused_patches: dict[int, tuple[str, OrderAnswer]] = {}
    """By position: the key of a refused patch's receipt, and its answer."""
    extra_turns: dict[int, int] = {}
    """By position: those that the shards' lines were given. They bear on when verdicts are taken."""


def watch_commons(memory: Memory, state: CommonsState) -> ChangeTracker:
    return ChangeTracker({"memory": memory, "commons": state}, _WORKING, {})


def watch_decider(state: DeciderState) -> ChangeTracker:
    return ChangeTracker({"arbiter": state}, (), {"arbiter.cases": lasting_part})


def lasting_part(case: Case) -> Case | None:
    """That a need rests after a decision, and its place in a queue. Else it would be decided again."""
    if case.rests:
        return Case(state=case.state)
    return Case(state=case.interrupted().state) if isinstance(case.rest, Escalated) else None
