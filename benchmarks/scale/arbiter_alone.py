"""Times the arbiter and the history's core by themselves, on the very bytes that their processes would get.

    python -m benchmarks.scale.arbiter_alone record LOG TAPE    # LOG is as for benchmarks.replay
    python -m benchmarks.scale.arbiter_alone play TAPE

Each part takes the storm at the log's own pace. Times are the thread's CPU time, with decoding and encoding,
and without sockets. The history answers one feed and three executors in every round, and packs its marks.
"""

import gc
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar
from unittest import mock

import msgspec
import numpy as np
from msgspec.msgpack import Decoder, encode

from benchmarks.replay import logs
from galewatch.gate import state_diff
from galewatch.gate.gate import Gate, blank_checkpoint
from galewatch.gate.history.rows import History
from galewatch.gate.messages import ToArbiter
from galewatch.gate.output import PassOutcome
from galewatch.gate.parts import assembly
from galewatch.gate.parts.arbiter import ArbiterPart
from galewatch.gate.transport import COMMONS, Address, Layout
from galewatch.gate.view.dispatch import Dispatcher
from galewatch.gate.view.feed import Feeds
from galewatch.gate.view.view import GateView
from galewatch.gate.work import WorkWanted
from galewatch.native.arenas import use_huge_pages
from galewatch_lab.bench.usage import gauge

SHARDS = 4
EXECUTORS = 3

T = TypeVar("T")


class Round(NamedTuple):
    storm_s: float
    """Since the storm began. It is negative before that."""
    messages: list[tuple[Address, bytes]]


def record(log: Path) -> list[Round]:
    entries, receive = logs.read(log), ArbiterPart.receive
    storm, tape = logs.phases(entries)["storm"], [Round(-1.0, [])]

    def taped(part: ArbiterPart, sender: Address, message: ToArbiter) -> None:
        tape[-1].messages.append((sender, encode(message)))
        receive(part, sender, message)

    with mock.patch.object(ArbiterPart, "receive", taped):
        gate = Gate(shards=SHARDS)
        for some in logs.rounds([entry for entry in entries if entry.time < storm.stop]):
            tape.append(Round(some[-1].time - storm.start, []))
            gate.apply(some)
    return tape


def paced(
    name: str, work: Sequence[tuple[float, T]], do: Callable[[T], None], decided: Callable[[], int]
) -> None:
    for _, one in (pair for pair in work if pair[0] < 0):
        do(one)
    started, cpu_s, before, late_s = time.monotonic(), time.thread_time(), decided(), []
    for due_s, one in (pair for pair in work if pair[0] >= 0):
        time.sleep(max(0, started + due_s - time.monotonic()))
        do(one)
        late_s.append(time.monotonic() - started - due_s)
    cpu_s, decisions = time.thread_time() - cpu_s, decided() - before
    print(
        f"{name}: {1e6 * cpu_s / decisions:.0f} us for each of {decisions:,} decisions,"
        f" {cpu_s / logs.PHASE_S:.2f} of a core, late by {np.quantile(late_s, 0.99):.2f} s at p99"
    )


def play_arbiter(tape: list[Round]) -> list[tuple[float, bytes]]:
    """Returns its outcomes."""
    sent, outcomes = list[bytes](), []
    part = ArbiterPart(
        Layout(SHARDS), None, lambda _, message: sent.append(encode(message)), blank_checkpoint
    )

    def follow(one: Round) -> None:
        for sender, message in one.messages:
            part.receive(sender, assembly.decode(sender, COMMONS, message))
        outcomes.append((one.storm_s, sent.pop()))

    paced("arbiter", [(one.storm_s, one) for one in tape], follow, lambda: part.end.memory.totals.decisions)
    print("digest:", part.end.memory.digest)
    return outcomes


def play_history(outcomes: list[tuple[float, bytes]]) -> None:
    decode = Decoder(PassOutcome).decode
    view, history = GateView(decode(outcomes[0][1])), History()
    feeds, dispatcher = Feeds(view), Dispatcher(view)

    def take(outcome: bytes) -> None:
        before, output = view.clock.index, view.take(decode(outcome))
        for publish in history.record, feeds.publish, dispatcher.publish:
            publish(output)
        state_diff.pack_steps({step.index: step.rows for step in output.steps})
        for machine in view.roster.machines[:EXECUTORS]:
            encode(dispatcher.work(WorkWanted(machine.name, before, [])))
        for name, worker in list(view.roster.workers.items())[:1]:
            if worker.session:
                encode((feeds.get(name) or feeds.open(name, worker.session, remote=True)).take())

    paced("history", outcomes[1:], take, lambda: history.total)


def main() -> None:
    use_huge_pages()
    gc.set_threshold(100_000, 20, 100)  # Both as the product does.
    match sys.argv[1:]:
        case "record", log, tape:
            Path(tape).write_bytes(encode(record(Path(log))))
        case "play", tape:
            rounds = msgspec.msgpack.decode(Path(tape).read_bytes(), type=list[Round])
            gc.freeze()
            play_history(play_arbiter(rounds))
            print(f"gauge: {1e3 * gauge():.0f} ms")
        case _:
            raise SystemExit(__doc__)


if __name__ == "__main__":
    main()
