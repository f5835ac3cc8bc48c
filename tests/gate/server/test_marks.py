"""The races between gates, on the real `Attested`, `Confirmer` and `GateFold`, round a gate that is a toy."""

import asyncio
import pickle
from types import SimpleNamespace

import msgspec
import pytest

from galewatch.gate import records
from galewatch.gate.history.cadence import Cadence, NewPeriod
from galewatch.gate.history.rows import History
from galewatch.gate.output import Output, StateStep
from galewatch.gate.server import confirmer, process
from galewatch.gate.server.confirmer import Confirmer, Diverged, StartOver
from galewatch.gate.server.fold import Failed
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.attestations import Attested, Failure, Mark, Seal, SealVote, Waiting
from galewatch.log.ledger.orders import FORMAT
from galewatch.watchdog import pulse
from tests.gate.fold import GateFold


def entry(index, kind=Kind.TICK, payload=b"", steady=0.0):
    return Entry(index, 1, index, int(kind is not Kind.MARK), 0.0, steady, kind, [], [], payload)


class Log:
    def __init__(self, ticks=0):
        self.entries, self.attested = [], Attested()
        self.tick(ticks)

    def append(self, kind, payload=b""):
        self.entries.append(entry(len(self.entries) + 1, kind, payload))
        self.attested.apply(self.entries[-1])

    def tick(self, count):
        for _ in range(count):
            self.append(Kind.TICK)

    def say(self, *statements):
        for statement in statements:
            self.append(Kind.MARK, msgspec.msgpack.encode(statement))
        return self.attested

    def copy_of_ledger(self):
        return msgspec.msgpack.decode(msgspec.msgpack.encode(self.attested), type=Attested)


class ToyGate:
    """A record's output is whatever `outcome` says: its digest, or None for an error."""

    def __init__(self):
        self.clock, self.digest, self.outcome = SimpleNamespace(index=0), "", "folded"

    has_waiting, round_index = False, property(lambda gate: gate.clock.index)
    view, is_awaited = property(lambda gate: gate), True

    def apply(self, entries, samples=None):
        output = Output()
        for one in entries:
            if one.kind is Kind.RECORD:
                self.digest += self.outcome
                output.steps.append(StateStep(one.index, self.digest, b"", self.is_awaited))
            self.clock.index = one.index
        return output

    def set_aside(self, one):
        self.clock.index, self.digest = one.index, self.digest + "set aside"
        return Output(steps=[StateStep(one.index, self.digest, b"", True)])


def start(name, log):
    return GateFold(name, log.copy_of_ledger(), ToyGate(), History(), 0, range(0))


class Scene:
    """Three gates and one doubtful record. Each may fail on it at any try, and one may get it wrong."""

    def __init__(self):
        self.log, self.wipes_left, self.released = Log(), 1, set()
        self.log.append(Kind.RECORD)
        self.folds = {name: start(name, self.log) for name in "abc"}
        self.failed_in = {}

    def moves(self):
        for name, fold in self.folds.items():
            if name in self.failed_in:
                yield "report_failure", name
                continue
            if fold.read_index == 0 and not fold.attested.set_aside:
                yield "read", name, None
                if name == "a":
                    yield "read", name, "wrong"
            if fold.read_index < len(self.log.entries):
                yield "read", name, "folded"
                yield "consult_ledger", name
            # A mark can be long on its way, so it may rest on an old reading. The driver awaits its entry.
            if fold.confirmer.mark() and not self.has_unread_statement(name):
                yield "mark", name
            if self.wipes_left and fold.read_index:
                yield "wipe", name

    def key(self):
        gates = [
            (
                fold.gate.digest,
                fold.confirmer.epoch,
                self.failed_in.get(name),
                bool(fold.confirmer.released),
                bool(fold.confirmer.mark()),
                self.has_unread_statement(name),
            )
            for name, fold in self.folds.items()
        ]
        return repr((gist(self.log.attested), gates, self.wipes_left, sorted(self.released)))

    def has_unread_statement(self, name):
        unread = self.log.entries[max(1, self.folds[name].attested.index) :]
        return any(msgspec.msgpack.decode(one.payload)[1] == name for one in unread)

    def read(self, name, outcome):
        fold = self.folds[name]
        fold.gate.outcome = outcome
        try:
            for one in fold.read(self.log.entries[fold.read_index :]):
                fold.apply(one)
        except Failed:
            self.failed_in[name] = fold.confirmer.epoch
        except StartOver:
            self.folds[name] = start(name, self.log)
        else:
            self.note_release(fold)

    def consult_ledger(self, name):
        fold = self.folds[name]
        try:
            fold.confirmer.learn(self.log.copy_of_ledger())
        except StartOver:
            self.folds[name] = start(name, self.log)
        else:
            self.note_release(fold)

    def note_release(self, fold):
        if fold.confirmer.released:
            self.released.add(fold.gate.digest)

    def mark(self, name):
        self.log.say(self.folds[name].confirmer.mark())

    def report_failure(self, name):
        self.log.say(Failure(name, self.failed_in.pop(name), 1, ""))
        self.folds[name] = start(name, self.log)

    def wipe(self, name):
        self.wipes_left -= 1
        self.folds[name] = start(name, self.log)

    def settle(self):
        """From here on nothing goes wrong."""
        for name in list(self.failed_in):
            self.report_failure(name)
        for _ in range(5):
            for name in self.folds:
                self.read(name, "folded")
                if self.folds[name].confirmer.mark():
                    self.mark(name)


def gist(attested):
    """The only output is at entry 1, so it does not matter how far beyond that a statement reaches."""
    marks = sorted((member, mark.digests[-1][1]) for member, mark in attested.marks.items())
    return attested.epoch, attested.digest, bool(attested.wanted), marks, sorted(attested.failures)


def explore():
    """Every state that can be reached, once each."""
    seen, waiting = set(), [pickle.dumps(Scene())]
    while waiting:
        saved = waiting.pop()
        scene = pickle.loads(saved)
        moves = list(scene.moves())
        yield scene
        for move, *arguments in moves:
            scene = pickle.loads(saved)
            getattr(scene, move)(*arguments)
            if (key := scene.key()) not in seen:
                seen.add(key)
                waiting.append(pickle.dumps(scene))


def outcomes():
    for scene in explore():
        scene.settle()
        assert all(fold.confirmer.released for fold in scene.folds.values()), "a gate is stuck"
        yield frozenset(scene.released)


def test_in_every_interleaving_the_gates_release_one_history_and_never_the_faulty_one():
    assert set(outcomes()) == {frozenset({"folded"}), frozenset({"set aside"})}


def test_that_search_finds_two_histories_if_a_confirmed_entry_can_be_set_aside(monkeypatch):
    on_failure = Attested._on_failure

    def forgetting(attested, failure):
        attested.confirmed = 0
        on_failure(attested, failure)

    monkeypatch.setattr(Attested, "_on_failure", forgetting)
    assert any(len(scene.released) > 1 for scene in explore())


def test_that_search_finds_the_faulty_history_if_output_is_not_held(monkeypatch):
    monkeypatch.setattr(Confirmer, "released", property(lambda confirmer: confirmer._index))
    assert any("wrong" in scene.released for scene in explore())


def mark(member, through, *digests, epoch=0):
    return Mark(member, epoch, through, through, [(0, ""), *digests])


def test_marks_that_end_at_different_entries_confirm_what_they_share():
    attested = Log(9).say(mark("a", 9, (3, "x"), (8, "y")), mark("b", 5, (3, "x")))
    assert (attested.confirmed, attested.digest) == (5, "x")


def test_a_member_cannot_second_itself():
    assert Log(9).say(mark("a", 5, (3, "x")), mark("a", 9, (3, "x"))).confirmed == 0


def test_a_second_pair_cannot_confirm_another_history_further_on():
    other = mark("c", 9, (3, "z")), mark("d", 9, (3, "z"))
    attested = Log(9).say(other[0], mark("a", 5, (3, "x")), mark("b", 5, (3, "x")), other[1], other[0])
    assert (attested.confirmed, attested.digest) == (5, "x")


def test_bytes_that_are_no_statement_change_nothing():
    log = Log()
    for payload in b"", b"\xc1", msgspec.msgpack.encode(["mark", 1]):
        log.append(Kind.MARK, payload)
    assert log.attested == Attested(index=3, term=1)


def test_a_gate_with_no_output_marks_only_when_another_waits_and_so_exposes_a_phantom():
    log = Log(5)
    faulty, *sound = (Confirmer(name, Attested(), 0, "") for name in "abc")
    faulty.folded(5, [StateStep(3, "phantom", b"", True)])
    for one in sound:
        one.folded(5, [])
        assert one.mark() is None
    log.say(faulty.mark())
    for one in sound:
        one.read(log.entries)
        log.say(one.mark())
    with pytest.raises(Diverged):
        faulty.read(log.entries)
    assert faulty.released == 2


@pytest.mark.parametrize("limit", [("DIGESTS_PER_MARK_MAX", 4), ("ROWS_PER_MARK_BYTES_MAX", 25)])
def test_a_long_backlog_is_confirmed_in_marks_of_bounded_size(monkeypatch, limit):
    monkeypatch.setattr(confirmer, *limit)
    log, both = Log(20), [Confirmer(name, Attested(), 0, "") for name in "ab"]
    for one in both:
        one.folded(20, [StateStep(index, str(index), bytes(10), True) for index in range(1, 21)])
    while marks := [made for one in both if (made := one.mark())]:
        assert max(len(made.digests) for made in marks) <= 4
        log.say(*marks)
        for one in both:
            one.read(log.entries)
    assert [one.released for one in both] == [20, 20]


def test_steps_that_nobody_awaits_hold_nothing_back_and_are_marked_once_they_are_many():
    one = Confirmer("a", Attested(), 0, "")
    for index in range(1, confirmer.UNMARKED_STEPS_MAX + 1):
        assert one.mark() is None
        one.folded(index, [StateStep(index, str(index), b"", False)])
        assert one.released == index
    assert one.mark().through == confirmer.UNMARKED_STEPS_MAX


def test_passes_are_cut_where_a_seal_may_be_due_and_round_entries_that_need_care():
    fold = GateFold("a", Attested(index=9, set_aside=[3]), ToyGate(), History(), 0, range(8, 9))
    cut = fold.read([entry(index, steady=2.0 * index) for index in range(1, 10)])
    assert [(list(one.indexes), one.period and one.period.number) for one in cut] == [
        ([1, 2], None),
        ([3], None),
        ([4, 5], 1),
        ([6, 7], None),
        ([8], None),
        ([9], None),
    ]


def test_a_backlog_is_folded_in_short_passes():
    reports = [entry(index, Kind.RECORD) for index in range(1, 41)]
    frames = [
        msgspec.structs.replace(entry(41 + n, Kind.EVENTS), first=41 + 30_000 * n, count=30_000)
        for n in range(5)
    ]
    cut = start("a", Log()).read(reports + frames)
    assert [len(one.entries) for one in cut] == [16, 16, 10, 2, 1]


def test_a_busy_log_is_sealed_more_often_and_at_the_same_entries_whichever_seal_a_gate_starts_from():
    def due(entries, period, fleet_series=0):
        cadence = Cadence(period)
        fold = GateFold("a", Attested(index=99), ToyGate(), History(), period, range(0))
        due = (one for one in fold.read(entries) if one.period and cadence.is_due(one.period, fleet_series))
        return [(one.indexes[-1], one.period.number) for one in due]

    storm = range(17, 23)
    entries = [entry(n, Kind.RECORD, bytes(4_000_000 if n in storm else 10), 5.0 * n) for n in range(1, 37)]
    from_the_start = due(entries, 0)
    assert [period for _, period in from_the_start] == [3, 6, 9, 10, 11, 14, 17]
    for at, (index, period) in enumerate(from_the_start, 1):
        assert due(entries[index:], period) == from_the_start[at:]
    assert [period for _, period in due(entries, 0, fleet_series=3_000_000)] == [3, 6, 9, 12, 15, 18]


@pytest.mark.parametrize(
    ("millions", "sealed"),
    [
        ([6] * 9, [3, 6, 9]),
        ([6, 6, 40, 25, 6, 6, 6, 6], [5, 8]),
        ([6, 6, 6, 90, 6, 6, 6, 6], [3, 5, 8]),
        ([6, *[60] * 11], [6, 9, 12]),
        ([0, 1, 6, 6, 6, 6], [3, 6]),
    ],
    ids=["ordinary", "when one is due", "just after one", "without end", "a rise that leaves time to spare"],
)
def test_a_storm_puts_off_a_seal_but_not_for_ever(millions, sealed):
    def due(after):
        cadence, periods = Cadence(after), list(enumerate(millions, 1))[after:]
        return [
            n for n, its in periods if cadence.is_due(NewPeriod(n, 3 * its * 10**6, its * 10**6), 3 * 10**6)
        ]

    for at, period in enumerate([0, *sealed]):
        assert due(period) == sealed[at:]


@pytest.mark.parametrize(
    ("entries_a_second", "loading_s", "skips"),
    [(100, 11, False), (100, 1, True), (20, 11, True), (0, 11, True), (1000, 0, False)],
)
def test_a_gate_skips_to_a_seal_only_if_that_is_quicker(monkeypatch, entries_a_second, loading_s, skips):
    folded = [0]

    async def fold_for(seconds):
        folded.append(folded[-1] + entries_a_second * seconds)

    monkeypatch.setattr(process.asyncio, "sleep", fold_for)
    assert asyncio.run(process.is_far_behind(lambda: folded[-1], 1000, loading_s)) == skips


def test_a_gate_that_was_paused_while_it_loaded_does_not_sleep_so_long_that_it_seems_to_hang(monkeypatch):
    async def sleep(seconds):
        assert seconds < pulse.ASLEEP_S_MAX

    monkeypatch.setattr(process.asyncio, "sleep", sleep)
    assert asyncio.run(process.is_far_behind(lambda: 0, 1000, loading_s=3600))


# Seals


def seal(index, snapshot="s", rules=5, hands_over=False):
    return Seal(index, index, index, "", snapshot, rules, hands_over)


def votes(voted, members, epoch=0):
    return [SealVote(member, epoch, voted) for member in members]


def test_a_seal_takes_three_members_with_the_same_snapshot():
    log = Log(5)
    assert not log.say(*votes(seal(4), "abb"), *votes(seal(4, "other state"), "cd")).seals
    assert log.say(*votes(seal(4), "e")).seals == [seal(4)]


def test_nothing_before_a_seal_is_set_aside():
    assert not Log(5).say(*votes(seal(4), "abc"), Failure("d", 0, 2, ""), Failure("e", 0, 2, "")).set_aside


def test_few_seals_are_kept_and_a_log_shares_one_with_a_disk_that_is_hours_newer():
    log, kept = Log(), {}
    for number in range(1, 9000):
        kept[number] = set(log.say(*votes(seal(number), "abc")).seals)
    assert max(map(len, kept.values())) <= 8
    for newer_by in 1, 10, 200, 4000:
        for number in range(1, 9000 - newer_by, 7):
            shared = kept[number] & kept[number + newer_by]
            assert number - max(one.number for one in shared) <= 32 * newer_by


# Changing the rules


def fenced():
    log = Log(9)
    log.say(*votes(seal(4), "abc"), mark("d", 6), mark("e", 6), Waiting("a", 0, 6), Waiting("b", 0, 6))
    assert not log.attested.is_fenced
    assert log.say(Waiting("c", 0, 6)).is_fenced
    return log


def offers(offered, members):
    return [Waiting(member, 0, offered.rules, offered) for member in members]


def test_after_the_fence_nothing_is_confirmed_sealed_or_set_aside():
    log = fenced()
    attested = log.say(
        mark("d", 9), mark("e", 9), *votes(seal(6), "cde"), Failure("d", 0, 8, ""), Failure("e", 0, 8, "")
    )
    assert (attested.confirmed, attested.sealed, attested.set_aside) == (6, 4, [])


def test_the_rules_change_only_at_the_last_confirmed_entry_and_when_three_hold_the_same_state():
    log, right = fenced(), seal(6, rules=6, hands_over=True)
    for wrong in seal(5, rules=6, hands_over=True), seal(7, rules=6, hands_over=True):
        assert log.say(*offers(wrong, "abc")).rules == 5
    assert log.say(*offers(right, "ab"), *offers(seal(6, "other", 6, True), "c")).rules == 5
    attested = log.say(*offers(right, "c"))
    assert (attested.seals, attested.epoch, attested.is_fenced) == ([right], 1, False)
    assert attested.taken_over_at == len(log.entries)


def test_marks_under_other_rules_than_the_logs_count_for_nothing():
    log = fenced()
    log.say(*offers(seal(6, rules=6, hands_over=True), "abc"))
    assert log.say(mark("d", 9, epoch=1), mark("e", 9, epoch=1)).confirmed == 6


@pytest.mark.parametrize(("kind", "is_marked"), [("change", True), ("report", False)])
def test_a_gate_marks_a_patch_without_being_asked_for_its_answer(kind, is_marked):
    log = Log()
    log.append(Kind.RECORD, FORMAT + msgspec.msgpack.encode({"type": kind}))
    log.tick(1)
    fold = start("a", log)
    fold.gate.is_awaited = False
    for one in fold.read(log.entries):
        fold.apply(one)
    assert bool(fold.confirmer.mark()) == is_marked


def test_the_first_marks_say_under_which_rules_a_log_began():
    later = [msgspec.structs.replace(mark(member, 3), rules=8) for member in "ab"]
    assert Log(3).say(later[0], mark("c", 3)).confirmed == 0
    assert Log(3).say(*later).rules == 8


def test_the_old_rules_go_on_if_a_member_goes_back_before_the_hand_over():
    log = fenced()
    log.say(Waiting("a", 0, 5))
    assert log.say(mark("d", 9), mark("e", 9)).confirmed == 9


def test_an_abandoned_upgrade_leaves_no_trace_after_the_next_election():
    log, untouched = fenced(), Log(9)
    log.say(*offers(seal(6, rules=6, hands_over=True), "ab"))
    untouched.say(*votes(seal(4), "abc"), mark("d", 6), mark("e", 6))
    for one in log, untouched:
        one.attested.apply(msgspec.structs.replace(entry(99), term=2))
    assert log.attested == untouched.attested


def test_a_second_mark_may_follow_a_small_one_that_is_on_its_way():
    log = Log()
    fold = start("a", log)

    def decide():
        log.append(Kind.RECORD)
        for one in fold.read(log.entries[-1:]):
            fold.apply(one)
        return fold.confirmer.mark()

    assert not fold.confirmer.may_mark_beside([])
    first = decide()
    assert fold.confirmer.may_mark_beside([])
    assert not fold.confirmer.may_mark_beside([first])
    second = decide()
    assert fold.confirmer.may_mark_beside([first])
    large = msgspec.structs.replace(first, rows=bytes(confirmer.REPEATED_ROWS_BYTES_MAX + 1))
    assert not fold.confirmer.may_mark_beside([large])
    decide()
    assert not fold.confirmer.may_mark_beside([first, second])


def test_a_patch_is_marked_although_every_pass_ends_in_mid_round(monkeypatch):
    monkeypatch.setattr(ToyGate, "has_waiting", True)
    monkeypatch.setattr(ToyGate, "is_awaited", False)
    monkeypatch.setattr(ToyGate, "round_index", property(lambda gate: gate.clock.index - 1))
    log = Log(ticks=1)
    fold = start("a", log)
    log.append(Kind.RECORD, records.pack_record(records.Change(b"", None, 0)))
    log.tick(1)
    log.append(Kind.RECORD)
    for one in *fold.read(log.entries[:2]), *fold.read(log.entries[2:]):
        fold.apply(one)
    assert fold.confirmer.wanted == 3


def test_a_reserve_times_each_output_from_its_own_fold():
    log = Log()
    folds, marks = [start(member, log) for member in "abc"], []
    for now in 10, 20, 30:
        log.append(Kind.RECORD)
        for fold in folds:
            for one in fold.read(log.entries[-1:]):
                fold.apply(one)
        marks.append([fold.confirmer.mark() for fold in folds[:2]])
        assert folds[2].confirmer.oldest_want(now) == (1, 10)
    for pair, expected in zip(marks, [(2, 20), (3, 30), (0, 40)], strict=True):
        log.say(*pair)
        folds[2].note(log.entries[-2:])
        assert folds[2].confirmer.oldest_want(40) == expected


def test_a_large_fleet_is_sealed_half_as_often_and_still_waits_out_a_storm():
    def sealed(series, surges=()):
        cadence = Cadence(0)
        events = [series * (10 if number in surges else 2) for number in range(19)]
        return [n for n in range(1, 19) if cadence.is_due(NewPeriod(n, events[n], events[n]), series)]

    assert sealed(3_000_000) == [3, 6, 9, 12, 15, 18]
    assert sealed(30_000_000) == [6, 12, 18]
    assert sealed(30_000_000, surges=range(5, 12)) == [9, 15]
