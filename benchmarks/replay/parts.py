"""The parts of a zone, each fed a log round by round, and timed apart from the rest.

The shard and the arbiter call each other within one `Gate`, and a worker needs a gate's feed. So a whole gate
always runs, and the stopwatch runs only while the part does. The recorded votes, claims and results reach the
gate whatever the part does.
"""

import gc
import resource
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial

import msgspec
import xxhash

from benchmarks.beliefs.replay import Player
from benchmarks.replay import logs
from benchmarks.replay.race import Result
from benchmarks.replay.stopwatch import Profile, Stopwatch
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import api, records
from galewatch.gate.dealer.dealer import Dealer
from galewatch.gate.dealer.opening import opening
from galewatch.gate.dealer.transport import shares_of
from galewatch.gate.gate import Gate
from galewatch.gate.messages import ToShard
from galewatch.gate.output import Output
from galewatch.gate.parts.lockstep import LockstepPart
from galewatch.gate.parts.shard import ShardPart
from galewatch.gate.shard.shard import Shard
from galewatch.gate.transport import Address, LocalCarrier
from galewatch.gate.view.feed import Feeds
from galewatch.log.entries import Entry

Calls = list[tuple[type, str]]
"""Methods, of which none calls another."""
ARBITERS_CALLS: Calls = [(LockstepPart, "receive")]


def _around(calls: Calls, before: Callable[[], None], after: Callable[[], None]) -> None:
    def wrapped(method: Callable[..., object]) -> Callable[..., object]:
        def call(*arguments: object) -> object:
            before()
            try:
                return method(*arguments)
            finally:
                after()

        return call

    for owner, name in calls:
        setattr(owner, name, wrapped(getattr(owner, name)))


class WholeGate:
    """Unpacking frames is left out, since a gate does that on another thread."""

    def __init__(self, entries: list[Entry], number: int, of: int) -> None:
        self.gate, self.watch = Gate(), Stopwatch()

    def round(self, entries: list[Entry]) -> Output:
        samples = Samples.read(entries)
        self.watch.start()
        output = self.gate.apply(entries, samples)
        self.watch.stop()
        return output

    def digests(self) -> dict[str, str]:
        gate, checkpoint = self.gate, xxhash.xxh3_64_hexdigest(self.gate.checkpoint())
        return {"decisions": gate.memory.totals.digest, "marks": gate.digest, "checkpoint": checkpoint}


class ShardAlone(WholeGate):
    """One sliced shard, from its decoded messages to its encoded news."""

    def __init__(self, entries: list[Entry], number: int, of: int) -> None:
        follow, first = ShardPart.receive, shares_of(of)[number][0]

        def timed(part: ShardPart, sender: Address, message: ToShard) -> None:
            if not (part.shard and first in part.shard.own):
                return follow(part, sender, message)
            self.watch.start()
            follow(part, sender, message)
            return self.watch.stop()

        ShardPart.receive, self.watch = timed, Stopwatch()
        self.gate = Gate(shards=of)

    def round(self, entries: list[Entry]) -> Output:
        return self.gate.apply(entries)


class DealerAlone(WholeGate):
    """With so many sliced shards."""

    def __init__(self, entries: list[Entry], number: int, of: int) -> None:
        self.gate, self.watch = Gate(shards=of), Stopwatch()
        _around([(LocalCarrier, "_deliver_all"), (Gate, "_output")], self.watch.stop, self.watch.start)


class CallsAlone(WholeGate):
    def __init__(self, calls: Calls, entries: list[Entry], number: int, of: int) -> None:
        super().__init__(entries, number, of)
        _around(calls, self.watch.start, self.watch.stop)

    def round(self, entries: list[Entry]) -> Output:
        return self.gate.apply(entries)


class WorkerAlone(WholeGate):
    """It takes the place of the recorded worker whose last session began first, for that session."""

    def __init__(self, entries: list[Entry], number: int, of: int) -> None:
        super().__init__(entries, number, of)
        logged = (records.unpack_record(entry.payload) for entry in entries if entry.holds_record)
        joins = list(dict.fromkeys(record for record in logged if isinstance(record, records.Join)))
        self._join = min({join.worker: join for join in joins}.values(), key=joins.index)
        self._feeds = Feeds(self.gate.view)
        self._player: Player | None = None
        self._decode = msgspec.msgpack.Decoder(api.FeedUpdate).decode

    def round(self, entries: list[Entry]) -> Output:
        self._feeds.publish(output := self.gate.apply(entries))
        if self._player is None:
            self._open_when_placed()
        elif feed := self._feeds.get(self._join.worker):
            sent = msgspec.msgpack.encode(feed.take())
            self.watch.start()
            self._player.round(self._decode(sent))
            self.watch.stop()
        else:
            raise SystemExit(f"{self._join.worker}'s session ends at entry {entries[-1].index}: record again")
        return output

    def _open_when_placed(self) -> None:
        worker = self.gate.memory.roster.in_session(self._join.worker, self._join.session)
        if worker and worker.groups:
            start = opening(self.gate, self._feeds.open(self._join.worker, self._join.session))
            self._player = Player.of(start)

    def digests(self) -> dict[str, str]:
        return {"votes": xxhash.xxh3_64_hexdigest(repr(self._player.votes).encode())}


PARTS = {
    "gate": WholeGate,
    "dealer": DealerAlone,
    "shard": ShardAlone,
    "arbiter": partial(CallsAlone, ARBITERS_CALLS),
    "patches": partial(CallsAlone, [(Dealer, "_change")]),
    "levels": partial(CallsAlone, [(Shard, "step")]),
    "worker": WorkerAlone,
}


def play(
    entries: list[Entry], part: WholeGate, before_round: Callable[[float], None], profiled: str | None
) -> Result:
    """Up to the storm's end."""
    phases, profile = logs.phases(entries), Profile(part.watch)
    seconds: dict[int, Counter[str]] = defaultdict(Counter)
    gc.freeze()  # The log is no part of a process's heap.
    gc.set_threshold(100_000, 20, 100)  # As the product does.
    for some in logs.rounds(entries):
        if (second := int(some[-1].time)) >= phases["storm"].stop:
            break
        before_round(some[-1].time)
        part.watch.spent_s = 0.0
        profile.switch(second in phases.get(profiled, ()))
        output = part.round(some)
        profile.switch(False)
        seconds[second].update(cpu_s=part.watch.spent_s, rounds=1, patches=len(output.edits))
        seconds[second].update(
            events=sum(len(run.series) for run in output.samples), decisions=len(output.decisions)
        )
    profile.print_tree()
    totals = {
        name: sum((seconds[second] for second in span), Counter()) for name, span in phases.items() if span
    }
    costs = {f"{name}, ms a second": 1e3 * its["cpu_s"] / len(phases[name]) for name, its in totals.items()}
    storm = totals["storm"]
    costs["the busiest second, ms"] = 1e3 * max(seconds[second]["cpu_s"] for second in phases["storm"])
    costs["storm, us a decision"] = 1e6 * storm["cpu_s"] / max(1, storm["decisions"])
    costs["storm, us a patch"] = 1e6 * storm["cpu_s"] / max(1, storm["patches"])
    costs["the whole replay's peak, MB"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    counts = {name: storm[name] for name in ("events", "patches", "decisions", "rounds")}
    return Result({name: round(cost, 2) for name, cost in costs.items()}, counts, part.digests())
