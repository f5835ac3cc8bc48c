"""What a feeder and each of its workers cost on a recorded log, beside one worker that has the whole fleet.

    python -m benchmarks.beliefs.zone LOG [--workers 8] [--no-whole] [--profile feeder|whole|w0|w]

`python -m benchmarks.replay --help` says how to record a log. All take turns in one thread, so a busy host
slows them alike. Each is charged for the summaries that it offers too. Sockets and event loops are left out,
and the workers' votes do not reach the gate. Groups are placed as the roster would, by the events of the
first seconds.
"""

import argparse
import contextlib
import gc
import os
import time
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.beliefs.replay import Player
from benchmarks.replay import logs
from benchmarks.replay.stopwatch import Profile, Stopwatch
from galewatch.backtest import zone as zones
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import api
from galewatch.gate.dealer.opening import opening
from galewatch.gate.gate import Gate
from galewatch.gate.state import roster
from galewatch.gate.view.feed import Feed, Feeds
from galewatch.replica.causes.surroundings import FETCHED_EVERY_S
from galewatch.replica.server.feeder import PASS_GAP_S
from galewatch.replica.server.peers import FETCH_GAP_S
from galewatch.replica.voting.stances import Stances

WARM_UP_S = 6


class Bill:
    """Charges the thread's CPU time to whoever has the turn."""

    def __init__(self, profiled):
        """`profiled` is a phase, and the start of the names of the payers to profile."""
        self.spent, self.phase, self._profiled, self._watch = Counter(), None, profiled, Stopwatch()
        self.profile, self._payer, self._since = Profile(self._watch), None, 0.0
        self.profile.switch(bool(profiled[1]))

    def _switch(self, payer):
        self.spent[self.phase, self._payer] += time.thread_time() - self._since
        self._payer, self._since = payer, time.thread_time()
        phase, prefix = self._profiled
        self._watch.is_running = self.phase == phase and bool(payer and payer.startswith(prefix))

    @contextlib.contextmanager
    def to(self, payer):
        before = self._payer
        self._switch(payer)
        yield
        self._switch(before)


def seats(world, entries, count):
    events, loads = np.bincount(Samples.read(entries).series, minlength=world.catalog.size), 0
    for series, groups in world.readers():
        loads += np.bincount(groups, events[series], len(world.groups))
    weights = roster.Roster(loads=dict(zip(world.groups, map(int, loads), strict=True)))._weights(
        world.groups
    )
    placed = roster._balance([roster.RosterWorker(None) for _ in range(count)], weights)
    return {f"w{number}": api.WorkerSeat("s", list(groups)) for number, groups in enumerate(placed)}


def passes(rounds, gap_s):
    waiting, due = [], 0.0
    for some in rounds:
        if waiting and some[-1].time > due:
            yield waiting
            waiting, due = [], max(due, waiting[-1].time) + gap_s
        waiting += some


def play(options):
    entries, gate, bill = logs.read(options.log), Gate(), Bill((options.phase, options.profile))
    phases, rounds, feeds = logs.phases(entries), logs.rounds(entries), Feeds(gate.view)
    while gate.clock.time < min(span.start for span in phases.values()) - WARM_UP_S or not gate.world.groups:
        gate.apply(next(rounds))
    Feed.closed, bill.phase = False, "opening"  # The recorded sessions are not these workers'.
    start = opening(gate, feed := feeds.open("n1", "", remote=True))
    weighed = [entry for entry in entries if int(entry.time) in phases["ordinary"][:2]]
    with bill.to("feeder"):
        zone = zones.Zone(gate, replace(start.update, seats=seats(gate.world, weighed, options.workers)), 0)
    players, fetched_at, offers = {}, Counter(), zones._offers
    for name in (f"w{number}" for number in range(options.workers)):
        with bill.to(name):
            players[name] = Player(zone.start(name))
    if not options.no_whole:
        players["whole"] = Player(Stances(0))
        players["whole"].stances.start_from(
            replace(start, groups=gate.world.groups, update=replace(start.update, groups=None))
        )
    del start
    names = {stances: name for name, stances in zone.workers.items()}

    def charged_offers(peers, wanted):
        found = []
        for peer in peers:
            with bill.to(names[peer]):
                found += offers([peer], wanted)
        return found

    zones._offers, decode = charged_offers, msgspec.msgpack.Decoder(api.FeedUpdate).decode
    gc.freeze()
    gc.set_threshold(100_000, 20, 100)
    for some in passes(rounds, options.gap):
        if (now := some[-1].time) >= phases["storm"].stop:
            break
        bill.phase = next((name for name, span in phases.items() if int(now) in span), None)
        feeds.publish(gate.apply(some))
        sent = msgspec.msgpack.encode(replace(feed.take(), seats={}, groups=None))
        with bill.to("feeder"):
            zone.deal(decode(sent), some)
        for name, player in players.items():
            with bill.to(name):
                player.end_calls(now)
                player.stances.absorb(
                    decode(sent), [Samples.read(some)]
                ) if name == "whole" else zone.deliver(name)
        for name, player in players.items():
            with bill.to(name):
                gap_s = FETCH_GAP_S if player.stances.presses_for_summaries else FETCHED_EVERY_S
                if player.stances.beliefs.surroundings.wants_summaries and now >= fetched_at[name] + gap_s:
                    fetched_at[name] = now
                    player.counts["fetches"] += 1
                    zones.fetch_witnesses(player.stances, list(names))
                player.end_pass(now)
    if options.profile:
        bill.profile.switch(False)
        bill.profile.print_tree()
    for name in "feeder", *players:
        costs = (
            f"{phase} {1e3 * bill.spent[phase, name] / len(span):4.0f} ms/s" for phase, span in phases.items()
        )
        counts = {**players[name].counts, "votes": len(players[name].votes)} if name in players else ""
        print(f"{name:7}", *costs, f"opening {bill.spent['opening', name]:.2f} s", counts, sep=" | ")
    print(f"load average {os.getloadavg()[0]:.0f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("log", type=Path)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--gap", type=float, default=PASS_GAP_S, help="the least seconds between passes")
    parser.add_argument("--no-whole", action="store_true")
    parser.add_argument("--profile", default="")
    parser.add_argument(
        "--phase", default="storm", choices=["storm", "ordinary", "opening"], help="to profile"
    )
    play(parser.parse_args())


if __name__ == "__main__":
    main()
