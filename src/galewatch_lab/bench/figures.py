"""The benchmark's figures, from a record and the checker's verdict on it.

Rates and times cover the run proper, not the tail of traffic after it. Promises and wrong actions cover both.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise

import msgspec
import numpy as np

from galewatch.cluster.config import ZONES
from galewatch_lab.bench.causes import Score, score
from galewatch_lab.bench.producer import TICK_S, Flooder
from galewatch_lab.bench.run import Timing
from galewatch_lab.bench.scenarios import Plan
from galewatch_lab.bench.usage import Peak, Usage
from galewatch_lab.check.api import Action, Status
from galewatch_lab.check.record import (
    Answer,
    Batch,
    DecisionsRead,
    PagerCall,
    Patched,
    Record,
    Scripted,
    StatusRead,
)
from galewatch_lab.check.verdict import Need, Verdict
from galewatch_lab.fleet.blame import Blame
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.series import QUIET_PERIOD_S

LATE_S = 15.0
MISSES_NAMED = 5
FAST_PERIOD_S = 0.25
"""A fast series fires within half a second of its first bad sample, so reasoning early gains little."""


class Spread(msgspec.Struct, frozen=True):
    """Seconds. Each percentile is a value that was observed. JSON shows an infinite one as null."""

    count: int
    p50: float
    p99: float
    max: float


def spread(values: Iterable[float]) -> Spread | None:
    if not (ordered := sorted(values)):
        return None
    p50, p99 = (ordered[math.ceil(len(ordered) * percent / 100) - 1] for percent in (50, 99))
    return Spread(len(ordered), p50, p99, ordered[-1])


class Decided(msgspec.Struct, frozen=True):
    required: int
    missed: int
    """Required, and either never taken or escalated."""
    first_missed: list[str]
    excused: dict[str, int]
    """Those that were missed or late through the reasoner's own `error` or `latency`."""
    late_share: float | None
    time: Spread | None
    time_at_peak: Spread | None
    time_from_knowable: Spread | None
    """In a fleet with dependencies: for a rollback, from when guilt was knowable if that is later."""
    time_on_fast_series: Spread | None
    time_on_new_hosts: Spread | None
    time_by_kind: dict[str, Spread | None]
    look_alikes: int
    wrong: int
    wrong_share: float | None
    unscripted: int
    """Actions that the fleet's script does not call for. The checker plays no part."""
    unscripted_by_story: dict[str, int]
    scripted: int
    """Incidents that by the fleet's script call for an action."""
    scripted_and_right: int
    """Those of them in which the checker found it right. In the rest a rule blocked it throughout."""
    prefix_age: Spread | None


class Ingested(msgspec.Struct, frozen=True):
    events: int
    events_per_s: float
    ack: Spread | None
    longest_gap_s: float
    generator_lateness: Spread | None


class Cost(msgspec.Struct, frozen=True):
    events_per_cpu_s: float
    cpu_s_by_process: dict[str, float]
    peak_rss_bytes: int
    disk_bytes_per_event: float | None
    cores: float
    """CPU-seconds a second, over all machines."""
    busiest_thread_share: float
    busiest_thread: str
    gauge_s: float | None
    load_average: float
    peaks: dict[str, Peak]
    zone_rss_bytes: int
    """The largest sum of the peaks of one zone's machines."""


class Figures(msgspec.Struct, frozen=True):
    format: int
    plan: Plan
    broken: dict[str, int]
    decided: Decided
    ingested: Ingested
    reasoner_calls: int
    reasoner_calls_per_required: float | None
    leader_changes: int
    ready_share: float | None
    """Of the status answers during the run."""
    cost: Cost | None
    change_ack: Spread | None = None
    """From each change's scheduled send to its acknowledgement. One that got none is infinite."""
    causes: Score | None = None
    """In a fleet with dependencies."""
    change_lateness: Spread | None = None
    """How long after a change was due, and its lane free, it was sent."""
    watcher_lateness: Spread | None = None
    harness: Usage | None = None
    """The benchmark's own processes, which no other figure counts."""
    start_up_s: float | None = None

    @property
    def passed(self) -> bool:
        return not (self.broken or self.decided.unscripted)


class Unchecked(msgspec.Struct, frozen=True):
    """What a record shows without a verdict. Nothing says that its answers were right."""

    plan: Plan
    ingested: Ingested
    scripted: int
    """Incidents that by the fleet's script call for an action. A rule may rightly block some."""
    time: Spread | None
    """For those that got their action: from when the script makes the symptom plain."""
    time_at_peak: Spread | None
    unscripted: int
    cost: Cost | None
    harness: Usage | None


def unchecked(timing: Timing, record: Record, ingested: Ingested) -> Unchecked:
    workload = timing.plan.workload
    script, (intent,) = Script.of(workload), record.all(Scripted)
    first_seen = _actions_first_seen(record)
    seen_s: dict[tuple[str, str], list[float]] = defaultdict(list)
    for action, time in first_seen:
        seen_s[action.kind, action.target].append(time - timing.start)
    called_for = [
        each for each in script.incidents if each.answer == "act" and each.due_s <= workload.duration_s
    ]
    times_s, times_at_peak_s = [], []
    for incident in called_for:
        taken_s = seen_s[script.action(incident.subject), script.fleet.names[incident.subject]]
        if later_s := [time_s - incident.due_s for time_s in taken_s if time_s >= incident.start_s]:
            times_s.append(min(later_s))
            if any(burst.start_s <= incident.due_s <= burst.end_s for burst in workload.bursts):
                times_at_peak_s.append(min(later_s))
    return Unchecked(
        timing.plan,
        ingested,
        len(called_for),
        spread(times_s),
        spread(times_at_peak_s),
        sum(not intent.allows(action) for action, _ in first_seen),
        _cost(timing, ingested.events, 0),
        timing.harness.usage if timing.harness else None,
    )


def _actions_first_seen(record: Record) -> list[tuple[Action, float]]:
    by_number = {
        decision.number: (decision.action, read.returned)
        for read in sorted(record.all(DecisionsRead), key=lambda read: -read.returned)
        for decision in read.decisions
        if decision.outcome == "act" and decision.action is not None
    }
    return list(by_number.values())


def compute(timing: Timing, record: Record, verdict: Verdict, ingested: Ingested) -> Figures:
    start, end = timing.start, timing.start + timing.plan.workload.duration_s
    script = Script.of(timing.plan.workload)
    decided = _decided(timing, script, record, verdict)
    views: dict[str, list[Status]] = defaultdict(list)
    for read in sorted(record.all(StatusRead), key=lambda read: read.returned):
        if read.view is not None and start <= read.returned <= end:
            views[read.machine].append(read.view)
    every_view = [view for machine in views.values() for view in machine]
    calls = sum(_growth([view.reasoner_calls for view in machine]) for machine in views.values())
    reigns = {(view.term, view.leader) for view in every_view if view.ready and view.leader}
    return Figures(
        format=1,
        plan=timing.plan,
        broken=verdict.broken,
        decided=decided,
        ingested=ingested,
        reasoner_calls=calls,
        reasoner_calls_per_required=_share(calls, decided.required),
        leader_changes=max(0, len(reigns) - 1),
        ready_share=_share(sum(view.ready for view in every_view), len(every_view)),
        cost=_cost(timing, ingested.events, verdict.events),
        change_ack=spread(
            _acked(sent.answers) - sent.scheduled for sent in record.all(Patched) if sent.scheduled <= end
        ),
        causes=_causes(timing, script, record, verdict) if script.workload.dependencies else None,
        change_lateness=spread(change_lateness(record.all(Patched), end)),
        watcher_lateness=spread(timing.harness.watcher_delays_s) if timing.harness else None,
        harness=timing.harness.usage if timing.harness else None,
        start_up_s=timing.start_up_s,
    )


def change_lateness(changes: list[Patched], end: float) -> Iterator[float]:
    free_since: dict[str, float] = defaultdict(float)
    for change in sorted(changes, key=lambda change: change.seq):
        if change.answers and change.scheduled <= end:
            sent = min(answer.invoked for answer in change.answers)
            yield max(0, sent - max(change.scheduled, free_since[change.producer]))
        free_since[change.producer] = _acked(change.answers)


def _cost(timing: Timing, events: int, events_stored: int) -> Cost | None:
    if (usage := timing.usage) is None:
        return None
    zones = (timing.machines[zone::ZONES] for zone in range(ZONES))
    cpu_s = sum(usage.cpu_s.values())
    share, role = max(((peak.thread_share, role) for role, peak in usage.peaks.items()), default=(0, ""))
    return Cost(
        events_per_cpu_s=events / cpu_s,
        cpu_s_by_process=usage.cpu_s,
        peak_rss_bytes=usage.peak_rss_bytes,
        disk_bytes_per_event=None if usage.disk_bytes is None else _share(usage.disk_bytes, events_stored),
        cores=cpu_s / timing.plan.workload.duration_s,
        busiest_thread_share=share,
        busiest_thread=role,
        gauge_s=usage.gauge_s,
        load_average=usage.load_average,
        peaks=usage.peaks,
        zone_rss_bytes=max(sum(usage.rss_bytes.get(name, 0) for name in zone) for zone in zones),
    )


def _causes(timing: Timing, script: Script, record: Record, verdict: Verdict) -> Score:
    """The checker says which rollbacks were required: moves and rules change that from what was scripted."""
    reads = sorted(record.all(DecisionsRead), key=lambda read: -read.returned)
    rollbacks = {
        decision.action.target: read.returned - timing.start
        for read in reads
        for decision in read.decisions
        if decision.outcome == "act" and decision.action and decision.action.kind == "rollback_deploy"
    }
    pages = [
        (call.time - timing.start, f"{call.key} {call.summary}")
        for call in record.all(PagerCall)
        if call.taken
    ]
    required = [need for need in verdict.required if need.kind == "rollback_deploy"]
    return msgspec.structs.replace(
        score(script, rollbacks, pages, script.workload.end_s),
        guilty=Counter(need.kind for need in required),
        missed=Counter(need.kind for need in required if need.decision is None),
        times_s=[],
        knowable_times_s=[],
        examples=[],
    )


def _decided(timing: Timing, script: Script, record: Record, verdict: Verdict) -> Decided:
    workload = timing.plan.workload
    names, series = script.fleet.names, script.series
    required = [need for need in verdict.required if need.since <= timing.start + workload.duration_s]
    fast = {
        names[incident.subject]
        for incident in script.incidents
        if series.period[series.of(incident.subject)[0]] <= FAST_PERIOD_S
    }

    def at_peak(need: Need) -> bool:
        return any(burst.start_s <= need.since - timing.start <= burst.end_s for burst in workload.bursts)

    def times(needs: Iterable[Need]) -> Spread | None:
        return spread(need.time_to_decision for need in needs)

    guilty = Blame(script).guilty if workload.dependencies else []
    knowable = {names[each.service]: timing.start + each.knowable_s for each in guilty}

    def from_knowable(need: Need) -> float:
        wait_s = knowable.get(need.target, 0) - need.since
        return need.time_to_decision - (wait_s if 0 < wait_s <= QUIET_PERIOD_S else 0)

    (intent,) = record.all(Scripted)
    newcomers = intent.targets.difference(names)
    stories = {names[incident.subject]: incident.story for incident in script.incidents}
    unscripted = Counter(
        stories.get(each.target, "none") for each, _ in _actions_first_seen(record) if not intent.allows(each)
    )
    right = {(need.kind, need.target) for need in verdict.needs}
    called_for = [
        (script.action(incident.subject), names[incident.subject])
        for incident in script.incidents
        if incident.answer == "act" and incident.due_s <= workload.duration_s
    ]
    missed = [need for need in required if math.isinf(need.time_to_decision)]
    return Decided(
        required=len(required),
        missed=len(missed),
        first_missed=[
            f"{need.kind} {need.target}, right from position {need.position}"
            + (", escalated" * need.escalated)
            for need in missed[:MISSES_NAMED]
        ],
        excused=dict(verdict.excused),
        late_share=_share(sum(need.time_to_decision > LATE_S for need in required), len(required)),
        time=times(required),
        time_at_peak=times(filter(at_peak, required)),
        time_from_knowable=spread(map(from_knowable, required)) if workload.dependencies else None,
        time_on_fast_series=times(need for need in required if need.cause == "event" and need.target in fast),
        time_on_new_hosts=times(need for need in required if need.target in newcomers),
        time_by_kind={
            kind: times(need for need in required if need.kind == kind)
            for kind in sorted({need.kind for need in required})
        },
        look_alikes=verdict.look_alikes,
        wrong=len(verdict.wrong),
        wrong_share=_share(len(verdict.wrong), verdict.look_alikes),
        unscripted=unscripted.total(),
        unscripted_by_story=dict(unscripted),
        scripted=len(called_for),
        scripted_and_right=sum(action in right for action in called_for),
        prefix_age=spread(verdict.prefix_ages),
    )


def ingestion(batches: list[Batch], start: float, end: float) -> Ingested:
    by_producer: dict[str, list[Batch]] = defaultdict(list)
    for batch in sorted(batches, key=lambda batch: batch.seq):
        by_producer[batch.producer].append(batch)
    events = 0
    acks, waits, lateness = [start, end], list[float](), list[float]()
    for producer, own in by_producer.items():
        free_since = start
        for batch, next_scheduled in zip(own, [*(batch.scheduled for batch in own[1:]), end], strict=True):
            if batch.scheduled > end:
                break
            acked = _acked(batch.answers)
            if acked <= end:
                events += batch.count
                acks.append(acked)
            sent = min((answer.invoked for answer in batch.answers), default=free_since)
            lateness.append(max(0, sent - max(batch.scheduled, free_since)))
            free_since = acked
            waits.append(acked - batch.scheduled)
            if not producer.startswith(Flooder.kind):
                # A backlog stands for every tick in it. Counted once, a stall would hide in the percentiles.
                covered_until = min(next_scheduled - TICK_S / 2, sent if acked < math.inf else end)
                waits += (acked - np.arange(batch.scheduled + TICK_S, covered_until, TICK_S)).tolist()
    gap_s = max(later - earlier for earlier, later in pairwise(sorted(acks)))
    return Ingested(events, events / (end - start), spread(waits), gap_s, spread(lateness))


def _acked(answers: list[Answer]) -> float:
    return min((answer.returned for answer in answers if answer.status == 200), default=math.inf)


def _growth(readings: list[int | None]) -> int:
    """How much a counter rose, given that a restart sets it back to zero."""
    known = [reading for reading in readings if reading is not None]
    return sum(later - earlier if later >= earlier else later for earlier, later in pairwise(known))


def _share(part: float, whole: float) -> float | None:
    return part / whole if whole else None
