"""Counts the rare branches that a run reaches, by wrapping the functions that only they call."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

from galewatch.gate.history.repair import Repair
from galewatch.log.raft.follower import Relay
from galewatch.log.raft.leader import Leader
from galewatch.log.raft.rejoin import Rejoin
from galewatch.log.raft.upkeep import Upkeep
from galewatch.log.raft.write_batcher import WriteBatcher
from galewatch.log.server.zone_writes import ZoneWrites
from galewatch.log.storage.store import Store
from galewatch.log.storage.survey import DiskFindings
from galewatch.replica.causes.peer_summaries import PeerSummaries
from galewatch.replica.repair import deltas
from galewatch.replica.server.feeding.shares import WorkerShare
from galewatch.replica.voting.stances import Stances
from galewatch_lab.simulation.timeline import Timeline

Condition = Callable[..., object]

_BRANCHES: list[tuple[object, str, str, Condition | None]] = [
    (Store, "drop_after", "log: uncommitted entries were overwritten", None),
    (Store, "install", "log: a snapshot was installed", None),
    (Store, "suspect", "log: a peer exposed a rollback", None),
    (DiskFindings, "suspect", "log: a disk was found in doubt", lambda _, doubt: "empty" not in doubt),
    (Rejoin, "_start_over", "log: a rejoin started over", None),
    (Rejoin, "_admit", "log: members in doubt voted", lambda rejoin, *_: rejoin._votes_in_doubt),
    (Relay, "on_relayed", "log: entries came through a peer", lambda _, sender, advanced, __: advanced),
    (
        Relay,
        "on_relayed",
        "log: entries came from the follower that the leader named",
        lambda relay, sender, advanced, _: advanced and relay._is_assigned and relay._state.talks_with_leader,
    ),
    (
        WriteBatcher,
        "open",
        "log: writes shared a round",
        lambda write_batcher: len(write_batcher.waiting) > 1,
    ),
    (Leader, "read", "log: a read came inside a round", lambda leader, _: leader._round_is_open),
    (
        Store,
        "_queue_records",
        "log: entries were written after their commit",
        lambda store: store._unwritten and store.tail.last.index == store.commit_index,
    ),
    (ZoneWrites, "on_write", "log: a record went through its zone's member", None),
    (Leader, "resign", "log: a leader stepped down", None),
    (Upkeep, "discard", "log: a sealed segment was found damaged", None),
    (
        Upkeep,
        "_stored",
        "log: a segment was copied from a peer",
        lambda _, source, segments, error: not error,
    ),
    (Repair, "_fetch", "gate: a sealed file was asked of a peer", None),
    (Stances, "start", "replicas: beliefs started from the gate's fold", lambda _, beliefs: beliefs.groups),
    (WorkerShare, "take", "replicas: events came from a feeder", None),
    (WorkerShare, "skip_to", "replicas: a worker went back to its own feeder", None),
    (Stances, "_follow_past", "replicas: targets moved to a running worker", None),
    (PeerSummaries, "take", "replicas: witnesses were fetched from other workers", None),
    (deltas, "_install", "replicas: a belief was grafted or dropped", None),
    (Stances, "_follow_patch", "replicas: a change of the inventory was followed", None),
]


@contextlib.contextmanager
def counting_branches(timeline: Timeline) -> Iterator[None]:
    def counted(function: Callable[..., Any], branch: str, condition: Condition | None) -> Callable[..., Any]:
        def wrapper(*arguments: object, **options: object) -> Any:
            if condition is None or condition(*arguments):
                timeline.marks[branch] += 1
            return function(*arguments, **options)

        return wrapper

    with contextlib.ExitStack() as stack:
        for owner, name, branch, condition in _BRANCHES:
            stack.enter_context(
                mock.patch.object(owner, name, counted(getattr(owner, name), branch, condition))
            )
        yield
