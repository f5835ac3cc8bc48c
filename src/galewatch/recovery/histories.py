"""Chooses whose history a recovery continues, when its folders are of several generations.

A later generation is not always the cluster's. A drill or a copy begins one too, while the original goes on.
- A drill's folders count only if there are no others.
- A generation outranks entries that it lacks only if an operator has told `recover` that it takes over.
- One that the log began by itself continues the folders whose entries it all has.
- Otherwise either history may be the real one, and the operator must leave the other out.
"""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from galewatch.errors import InvalidInput, Malformed
from galewatch.gate.records import NewGeneration, Purpose, unpack_record
from galewatch.log.entries import Entry
from galewatch.log.ledger.orders import type_of
from galewatch.recovery.remains import Remains, entries_in, origin

_RECORD_TYPE = b"generation"


@dataclass
class History:
    generation: int
    moments: list[Remains]
    starts: dict[int, tuple[int, Purpose | None]]
    """The index and purpose of each generation whose first record these folders still hold."""

    @property
    def recoveries(self) -> set[int]:
        """The generation that its last `recover` began, as each folder names it."""
        return {named[1] for one in self.moments if (named := origin(one.data))}

    @property
    def is_drill(self) -> bool:
        """A generation that the log begins by itself leaves a drill a drill, so the last `recover` counts."""
        return any(self.starts[one][1] == "drill" for one in self.recoveries & self.starts.keys())

    def outranks(self, earlier: Remains, taken_over: int) -> bool:
        its_generation = earlier.generation()
        later = [start for generation, start in self.starts.items() if generation > its_generation]
        is_vouched_for = taken_over > its_generation and taken_over in self.recoveries
        if is_vouched_for or any(purpose == "take_over" for _, purpose in later):
            return True
        if not (last := earlier.latest().last).index:
            return True
        if max(self.recoveries, default=0) > its_generation:
            return False  # Nothing says what that recovery was for. A drill would have unset the actuators.
        ledger = max((one.latest() for one in self.moments), key=lambda one: one.last.index)
        # After they have parted, two histories may give one index the same term.
        parted_at = min([ledger.retention.own_from, *(index for index, _ in later)])
        return last.index < parted_at and ledger.includes(last)


def choose(folders: list[Remains], taken_over: int) -> tuple[History, set[Path]]:
    """Returns the history to continue, and the folders that it leaves out because they are a drill's.

    `taken_over` is the last take-over that the cluster's folder knows of, or 0. The log's own record of it
    may be archived, or come from a release that noted no purpose.
    """
    by_generation: dict[int, list[Remains]] = {}
    for moment in (moment for remains in folders for moment in remains.at_each_start()):
        by_generation.setdefault(moment.generation(), []).append(moment)
    histories = [
        History(generation, moments, dict(_starts_in(moments)) if generation else {})
        for generation, moments in sorted(by_generation.items())
    ]
    drills = [one for one in histories if one.is_drill]
    others = [one for one in histories if not one.is_drill]
    if not any(moment.latest().last.index for one in others for moment in one.moments):
        drills, others = [], histories
    *earlier, latest = others
    own = {moment.data for moment in latest.moments}
    rivals = {
        moment.data
        for history in earlier
        for moment in history.moments
        if moment.data not in own and not latest.outranks(moment, taken_over)
    }
    if rivals:
        raise InvalidInput(
            f"those folders hold two histories. Generation {latest.generation} is in {_listed(own)}, and "
            f"has parted from {_listed(rivals)}. It may have replaced them, or be a copy or a "
            "drill, and they do not say which. Give only the folders of the cluster that was in service"
        )
    return latest, {moment.data for history in drills for moment in history.moments}


def _listed(paths: set[Path]) -> str:
    return ", ".join(map(str, sorted(paths)))


def _starts_in(moments: list[Remains]) -> Iterator[tuple[int, tuple[int, Purpose | None]]]:
    for entry in (entry for remains in moments for entry in _possible_starts(remains)):
        if type_of(entry) == _RECORD_TYPE:
            with contextlib.suppress(Malformed):
                if isinstance(record := unpack_record(entry.payload), NewGeneration):
                    yield record.generation, (entry.index, record.purpose)


def _possible_starts(remains: Remains) -> Iterator[Entry]:
    """Decoding is what costs time, so it passes over the segments that cannot hold such a record."""
    yield from remains.unsealed.values()
    last_start = remains.latest().retention.own_from
    for sealed, path in remains.sealed.items():
        if not sealed.archived and not 0 < last_start < sealed.first_index:
            with contextlib.suppress(OSError):
                if _RECORD_TYPE in (contents := path.read_bytes()):
                    yield from entries_in(contents)
