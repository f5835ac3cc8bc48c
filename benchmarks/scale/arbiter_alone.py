"""Measures how many decisions a second one zone's deciders and commons sustain, on a recorded storm.

    python -m benchmarks.scale.arbiter_alone record LOG TAPE     # LOG is as for benchmarks.replay
    python -m benchmarks.scale.arbiter_alone play TAPE 1 2 4 8   # each number of deciders, in one thread
    python -m benchmarks.scale.arbiter_alone run TAPE 1 2 4 8    # the same, with a process for each part
    python -m benchmarks.scale.arbiter_alone profile TAPE

A tape has the very messages that the dealer and the shards send, so the parts decode and encode everything.
The storm is played as fast as they can take it. Its claims name actions by number, so tile the log with the
code that is to be measured.

`run` needs an idle core for each decider and one for the commons. `play` does not: it adds up each part's CPU
time, and lets a message arrive when its sender's time says that it was sent. Only the sockets are left out.
"""

import argparse
import cProfile
import gc
import os
import pstats
import time
from collections import Counter, deque
from collections.abc import Iterable
from multiprocessing import Pipe, Process
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple
from unittest import mock

import msgspec

from benchmarks.replay import logs
from galewatch.gate.dealer.arbiter_link import batch_for_deciders
from galewatch.gate.gate import Gate, blank_checkpoint
from galewatch.gate.messages import ArbiterBatch
from galewatch.gate.news import News
from galewatch.gate.parts import assembly, shard
from galewatch.gate.parts.arbiter import ArbiterPart
from galewatch.gate.parts.commons import CommonsPart
from galewatch.gate.pipeline.garbage import LockstepCollector
from galewatch.gate.transport import COMMONS, DEALER, Address, Layout, Send
from galewatch.native.arenas import use_huge_pages
from galewatch_lab.bench.usage import gauge

SHARD = Address("shard")
Letter = tuple[Address, Address, bytes]
"""A sender, a receiver and an encoded message."""


class Round(NamedTuple):
    is_storm: bool
    batches: list[bytes]
    """What the dealer sent the commons."""
    news: list[bytes]
    """A shard's, before it was divided."""


def record(log: Path) -> list[Round]:
    entries, receive, send_news = logs.read(log), CommonsPart.receive, shard.send_news
    storm, tape = logs.phases(entries)["storm"], [Round(False, [], [])]

    def taped_receive(part: CommonsPart, sender: Address, message: Any) -> None:
        if sender == DEALER:
            tape[-1].batches.append(assembly.encode(message))
        receive(part, sender, message)

    def taped_news(layout: Layout, send: Send, news: News) -> None:
        tape[-1].news.append(assembly.encode(news))
        send_news(layout, send, news)

    with (
        mock.patch.object(CommonsPart, "receive", taped_receive),
        mock.patch.object(shard, "send_news", taped_news),
    ):
        gate = Gate()
        for some in logs.rounds([entry for entry in entries if entry.time < storm.stop]):
            tape.append(Round(some[-1].time >= storm.start, [], []))
            gate.apply(some)
    return tape


def deal(taped: Round, layout: Layout) -> list[Letter]:
    """Returns what the dealer and the shard would send in this layout."""
    letters: list[Letter] = []
    for encoded in taped.news:
        news = assembly.decode(SHARD, COMMONS, encoded)
        shard.send_news(layout, lambda to, part: letters.append((SHARD, to, assembly.encode(part))), news)
    for encoded in taped.batches:
        message = assembly.decode(DEALER, COMMONS, encoded)
        own = assembly.encode(batch_for_deciders(message)) if type(message) is ArbiterBatch else encoded
        letters += [
            *((DEALER, decider, own) for decider in layout.separate_deciders),
            (DEALER, COMMONS, encoded),
        ]
    return letters


def phases(tape: list[Round], layout: Layout) -> list[list[list[Letter]]]:
    """Returns the rounds before the storm, and then those of the storm."""
    return [[deal(taped, layout) for taped in tape if taped.is_storm == storm] for storm in (False, True)]


def memory_of(part: Any) -> Any:
    return (part.commons if isinstance(part, ArbiterPart) else part).memory


class OneThread:
    """Runs all parts in turn, and keeps a clock for each as if it had a core to itself."""

    def __init__(self, layout: Layout) -> None:
        self.parts: dict[Address, Any] = {
            address: assembly.open_part(address, layout, None, self._post, blank_checkpoint)
            for address in (*layout.separate_deciders, COMMONS)
        }
        self.clocks: dict[Address, float] = dict.fromkeys(self.parts, 0.0)
        self.cpu_s: dict[Address, float] = dict.fromkeys(self.parts, 0.0)
        self.sent = Counter[str]()
        self._queue = deque[tuple[float, Letter]]()
        self._running, self._clock_offset = COMMONS, 0.0
        self._deciders, self._collector = layout.separate_deciders or [COMMONS], LockstepCollector()

    def _post(self, to: Address, message: Any) -> None:
        letter = self._running, to, assembly.encode(message)
        self.sent[type(message).__name__] += 1
        if to in self.parts:
            self._queue.append((time.thread_time() + self._clock_offset, letter))

    def play(self, rounds: Iterable[list[Letter]]) -> None:
        for letters in rounds:
            self._queue.extend((0.0, letter) for letter in letters)
            while self._queue:
                sent_at, (sender, self._running, content) = self._queue.popleft()
                to, began = self._running, time.thread_time()
                self._clock_offset = max(self.clocks[to], sent_at) - began
                self.parts[to].receive(sender, assembly.decode(sender, to, content))
                ended = time.thread_time()
                self.clocks[to] = ended + self._clock_offset
                self.cpu_s[to] += ended - began
            self._collect_garbage()

    def _collect_garbage(self) -> None:
        """Deciders collect theirs at the same time, so each is charged an equal share."""
        began = time.thread_time()
        self._collector.follow(self.parts[COMMONS].place[1])
        share = (time.thread_time() - began) / len(self._deciders)
        for decider in self._deciders:
            self.clocks[decider] += share
            self.cpu_s[decider] += share


def play(tape: list[Round], layout: Layout, profile: cProfile.Profile | None = None) -> None:
    (before, storm), thread = phases(tape, layout), OneThread(layout)
    thread.play(before)
    memory = memory_of(thread.parts[COMMONS])
    earlier, thread.sent = memory.totals.decisions, Counter()
    thread.clocks, thread.cpu_s = dict.fromkeys(thread.parts, 0.0), dict.fromkeys(thread.parts, 0.0)
    gc.freeze()
    profile.runcall(thread.play, storm) if profile else thread.play(storm)
    decisions, commons_s = memory.totals.decisions - earlier, thread.cpu_s.pop(COMMONS)
    print(
        f"{layout.deciders} deciders: {decisions / max(thread.clocks.values()):,.0f} decisions a second."
        f" Each of {decisions:,} takes {1e6 * sum(thread.cpu_s.values()) / decisions:.0f} us in separate"
        f" deciders and {1e6 * commons_s / decisions:.1f} in the commons' process. A round has"
        f" {decisions / len(storm):.0f}, and {thread.sent['Asking'] / layout.deciders / len(storm):.2f}"
        f" exchanges between processes. Digest {memory.digest}"
    )


def _serve(
    address: Address, layout: Layout, inputs: list[list[list[Letter]]], pipes: dict[Address, Connection]
) -> None:
    """Runs one part. Lockstep needs no polling: a part that waits reads once from each of its peers."""

    def send(to: Address, message: Any) -> None:
        content = assembly.encode(message)
        if to in pipes:
            pipes[to].send_bytes(content)

    part: Any = assembly.open_part(address, layout, None, send, blank_checkpoint)
    collector = None if address == COMMONS else LockstepCollector()
    for rounds in inputs:
        gc.freeze()
        began, earlier = time.monotonic(), memory_of(part).totals.decisions
        for letters in rounds:
            for sender, _, content in (letter for letter in letters if letter[1] == address):
                part.receive(sender, assembly.decode(sender, address, content))
            while part.is_waiting:
                for peer, pipe in pipes.items():
                    part.receive(peer, assembly.decode(peer, address, pipe.recv_bytes()))
                if collector:
                    collector.follow(part.place[1])
    if address == COMMONS:
        rate = (memory_of(part).totals.decisions - earlier) / (time.monotonic() - began)
        print(f"{layout.deciders} deciders: {rate:,.0f} decisions a second. Digest {memory_of(part).digest}")


def run(tape: list[Round], layout: Layout) -> None:
    inputs, pairs = phases(tape, layout), {decider: Pipe() for decider in layout.separate_deciders}
    pipes = {decider: {COMMONS: own} for decider, (own, _) in pairs.items()}
    pipes[COMMONS] = {decider: other for decider, (_, other) in pairs.items()}
    processes = [
        Process(target=_serve, args=(address, layout, inputs, own)) for address, own in pipes.items()
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    jobs = parser.add_subparsers(dest="job", required=True)
    recording, playing, running, profiling = map(jobs.add_parser, ("record", "play", "run", "profile"))
    recording.add_argument("log", type=Path)
    for job in recording, playing, running, profiling:
        job.add_argument("tape", type=Path)
    for job in playing, running:
        job.add_argument("deciders", type=int, nargs="+")
    options = parser.parse_args()
    use_huge_pages()
    gc.set_threshold(100_000, 20, 100)  # These two are as in the product.
    if options.job == "record":
        options.tape.write_bytes(assembly.encode(record(options.log)))
        return
    tape = msgspec.msgpack.decode(options.tape.read_bytes(), type=list[Round])
    if options.job == "profile":
        play(tape, Layout(), profile := cProfile.Profile())
        pstats.Stats(profile).sort_stats("cumulative").print_stats(120)
        return
    for deciders in options.deciders:
        (play if options.job == "play" else run)(tape, Layout(deciders=deciders))
    print(f"Gauge {1e3 * gauge():.0f} ms, load average {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main()
