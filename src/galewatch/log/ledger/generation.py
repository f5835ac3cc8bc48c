"""When a log must assume that it has lost entries, or is a copy of another, and what it then does.

It begins a new *generation*, which stops all actions until a person resumes them. The stop goes in before the
leader's opening tick. Nothing commits in a term before that tick does, so no claim can get ahead of the stop,
and a leader that fails sooner leaves its successor the same reasons to do the same. A loss that only others
can see begins one later: see `sightings.py`.

A generation's number is the Unix second at which it began. Counting would give the same number twice to a
backup that is restored twice. A second is passed over if its `tag` is that of a recent generation.
"""

import itertools
from collections.abc import Iterable

import msgspec
import xxhash

from galewatch.cluster.config import Machine
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.ledger import Members
from galewatch.log.ledger.orders import pack_record as pack_record

RESTORED = "most of the log's members have lost their witnesses, as after a restore from backups"
MOVED = "most of the log's members are not at the addresses that it knew, as in a copy of the cluster"
TAGS = 127
FOREBEARS_KEPT = 32
"""Each one leaves a tag fewer to draw from, and only the draw tells two restores of one backup apart."""


class _NewGeneration(msgspec.Struct, frozen=True, tag="generation"):
    """The one record that the log writes itself. The gate reads it as its `NewGeneration`."""

    generation: int
    cause: str
    machines: list[Machine]
    author: str = "the log"


def drawn(generation: int) -> int:
    return xxhash.xxh3_64_intdigest(str(generation).encode())


def tag(generation: int) -> int:
    """All that a series' 32-bit number has room for. Only the first generation's is 0."""
    return 1 + drawn(generation) % TAGS if generation else 0


def successor(members: Members, earlier: Iterable[int], now: float) -> Members:
    """The same members in a new generation, whose number is above all that they or `earlier` know of."""
    forebears = sorted({*members.forebears, members.generation, *earlier})[-FOREBEARS_KEPT:]
    taken = set(map(tag, forebears))
    seconds = itertools.count(max(forebears[-1] + 1, int(now)))
    generation = next(second for second in seconds if tag(second) not in taken)
    return msgspec.structs.replace(members, generation=generation, forebears=forebears)


def opening_entries(
    members: Members, configured: list[Machine], last: Entry, restored: bool, now: float
) -> list[tuple[Kind, bytes]]:
    """What a new leader appends before its tick. For a cluster that merely restarted, nothing."""
    places = {machine.name: machine for machine in configured}
    voters = [_at(voter, places.get(voter.name, voter)) for voter in members.voters]
    # Fewer than a majority could elect nobody without the original's members, which refuse a twin.
    moved = sum(new != old for new, old in zip(voters, members.voters, strict=True)) >= members.majority
    # `recover` numbers its term after the generation that it begins, and leaves no witnesses.
    just_recovered = last.term == members.generation
    if not moved and (just_recovered or not restored):
        return []
    if not moved:
        return beginning(members, RESTORED, now, [])
    # The folder may still call a member a worker, if healing has promoted it.
    workers = [one for one in configured if not one.holds_log and not members.votes(one.name)]
    return beginning(msgspec.structs.replace(members, voters=voters), MOVED, now, voters + workers)


def beginning(members: Members, cause: str, now: float, moved_to: list[Machine]) -> list[tuple[Kind, bytes]]:
    members = successor(members, (), now)
    return [
        (Kind.STOP, pack_record(_NewGeneration(members.generation, cause, moved_to))),
        (Kind.MEMBERS, msgspec.msgpack.encode(members)),
    ]


def _at(machine: Machine, place: Machine) -> Machine:
    return msgspec.structs.replace(machine, host=place.host, port=place.port)
