"""Times the history's core by itself, on the very bytes that its process would get, and weighs the marks.

    python -m benchmarks.scale.history_alone record LOG TAPE    # LOG is as for benchmarks.replay
    python -m benchmarks.scale.history_alone play TAPE

Times are the thread's CPU time in the storm, with decoding and encoding, and without sockets. In every round
the history marks its steps, and answers one feed and each executor of a zone.
"""

import gc
import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar
from unittest import mock

import msgspec
from msgspec.msgpack import Decoder, encode

from benchmarks.replay import logs
from galewatch.gate import state_diff
from galewatch.gate.gate import Gate
from galewatch.gate.history.rows import History
from galewatch.gate.output import Output, PassOutcome
from galewatch.gate.view.dispatch import Dispatcher
from galewatch.gate.view.feed import Feeds
from galewatch.gate.view.view import GateView
from galewatch.gate.work import WorkWanted
from galewatch_lab.bench.usage import gauge

T = TypeVar("T")
Tape = list[tuple[bool, bytes]]
"""Each pass's outcome, after whether it is in the storm."""


def record(log: Path) -> Tape:
    entries, take, tape = logs.read(log), GateView.take, Tape()
    storm = logs.phases(entries)["storm"]

    def taped(view: GateView, outcome: PassOutcome) -> Output:
        tape.append((outcome.end_of_pass.now.time >= storm.start, encode(outcome)))
        return take(view, outcome)

    with mock.patch.object(GateView, "take", taped):
        gate = Gate(shards=1)
        for some in logs.rounds([entry for entry in entries if entry.time < storm.stop]):
            gate.apply(some)
    return tape


class Player:
    def __init__(self, first: bytes) -> None:
        self._decode = Decoder(PassOutcome).decode
        self._view, self.history = GateView(self._decode(first)), History()
        self._feeds, self._dispatcher = Feeds(self._view), Dispatcher(self._view)
        self.cpu_s, self.sizes = Counter[str](), Counter[str]()

    def _timed(self, name: str, work: Callable[..., T], *arguments: Any) -> T:
        started, result = time.thread_time(), work(*arguments)
        self.cpu_s[name] += time.thread_time() - started  # type: ignore[assignment]
        return result

    def take(self, outcome: bytes) -> None:
        before = self._view.clock.index
        output = self._timed("view", self._view.take, self._timed("decoding", self._decode, outcome))
        self._timed("rows", self.history.record, output)
        self._timed("feed", self._feed, output)
        self._timed("executors", self._dispatch, output, before)
        steps = {step.index: step.rows for step in output.steps}
        packed = self._timed("marks", state_diff.pack_steps, steps)
        self.sizes.update(outcome=len(outcome), rows=sum(map(len, steps.values())), marks=len(packed))

    def _feed(self, output: Output) -> None:
        self._feeds.publish(output)
        for name, worker in list(self._view.roster.workers.items())[:1]:
            if worker.session:
                encode((self._feeds.get(name) or self._feeds.open(name, worker.session, remote=True)).take())

    def _dispatch(self, output: Output, after: int) -> None:
        self._dispatcher.publish(output)
        for machine in self._view.roster.machines:
            if machine.zone == self._view.roster.machines[0].zone:
                encode(self._dispatcher.work(WorkWanted(machine.name, after, [])))


def play(tape: Tape) -> None:
    player, before = Player(tape[0][1]), 0
    for is_storm, outcome in tape[1:]:
        player.take(outcome)
        if not is_storm:
            player.cpu_s.clear()
            player.sizes.clear()
            before = player.history.total
    decisions, cpu_s = player.history.total - before, sum(player.cpu_s.values())
    print(f"{decisions:,} decisions; one core would take {decisions / cpu_s:,.0f} a second")
    print("us each:", *(f"{name} {1e6 * spent / decisions:.1f};" for name, spent in player.cpu_s.items()))
    print("bytes each:", *(f"{name} {size / decisions:.0f};" for name, size in player.sizes.items()))
    print(f"gauge: {1e3 * gauge():.0f} ms")


def main() -> None:
    gc.set_threshold(100_000, 20, 100)  # As the product does.
    match sys.argv[1:]:
        case "record", log, tape:
            Path(tape).write_bytes(encode(record(Path(log))))
        case "play", tape:
            play(msgspec.msgpack.decode(Path(tape).read_bytes(), type=Tape))
        case _:
            raise SystemExit(__doc__)


if __name__ == "__main__":
    main()
