"""What operators, executors, gates and the leader say about retention, for members on the stage."""

from functools import partial

import msgspec

from galewatch.errors import Unavailable
from galewatch.gate.records import Setting, pack_record
from galewatch.log.entries import Horizon, Kind
from galewatch.log.ledger.attestations import Seal, SealVote
from galewatch.log.ledger.retention import Expire, SetRetention
from galewatch.log.segment import Span
from galewatch.log.server.expiry import SegmentExpiry


def say(stage, statement):
    stage.write(msgspec.msgpack.encode(statement), kind=Kind.MARK)


def order(stage, seconds):
    """Returns what an executor will then say."""
    appended = stage.write(pack_record(Setting("retention_s", seconds and str(seconds))))
    return SetRetention(seconds, appended.verdicts[0].first)


def seal(stage, snapshot="snapshot"):
    last = stage.members[stage.leader].store.ledger.last
    for gate in "abc":
        say(stage, SealVote(gate, 0, Seal(last.index, last.index, last.last, "digest", snapshot, 0)))


def all_sealed(stage):
    store = stage.members[stage.leader].store
    end = store.tail.at(store.sealed_index)
    return Expire(Horizon(end.index, end.last, end.time, end.steady))


def make_due(stage, snapshot="snapshot"):
    """Returns the statement that would now expire every segment that is sealed so far."""
    due = all_sealed(stage)
    say(stage, order(stage, 1))
    stage.run(1.1)
    for _ in range(2):
        seal(stage, snapshot)
    return due


async def found_by_the_leader(stage, unreadable=()):
    async def entry_at(name, index):
        if index in unreadable:
            raise Unavailable("it is lost")
        return stage.read(name, Span(index, None, 1))[0]

    return await SegmentExpiry(stage.members[stage.leader], partial(entry_at, stage.leader)).due()
