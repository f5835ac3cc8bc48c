"""Keeps each service's timeline up to date, as notices, patches, late samples and retractions come.

Each of those is only recorded. The timeline is then derived afresh (`timeline.py`), and at the next step each
version that was lately replaced is judged afresh (`verdicts.py`). So their order makes no difference.
`rollouts.py` records what a patch says.
"""

import math
from collections.abc import Callable, Iterator
from itertools import pairwise

from msgspec.structs import replace

from galewatch.evidence.changes import Changes
from galewatch.evidence.deploys.census import NARROW_SERIES_MAX, listing, presumed_census
from galewatch.evidence.deploys.judging.unanimous import Review
from galewatch.evidence.deploys.releases import (
    DeployNotice,
    History,
    Verdict,
    bounded,
    changes,
    failures,
    is_mere_repeat,
    resets,
)
from galewatch.evidence.deploys.storage.histories import longest_window_s, rollback_symptoms
from galewatch.evidence.deploys.storage.holes import Hole, with_hole
from galewatch.evidence.deploys.storage.ledger import (
    BLANK,
    EMPTY,
    KEPT_S,
    RULE_WINDOW_S,
    ResidualErrors,
    VersionLedger,
)
from galewatch.evidence.deploys.traces import LATE_S, Trace, traces_at
from galewatch.evidence.deploys.updates import repeats, timeline
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import Origin, origin_of
from galewatch.evidence.readings import Readings
from galewatch.evidence.retraction import Retraction
from galewatch.policy.topology import Census

POLL_S, IDLE_POLL_S = 1.0, 10.0
"""Healthy samples are not announced, so a verdict that awaits some is retaken: sooner if anything fires."""
REST_S_PER_INSTANCE = 0.0005
"""Which keeps the judging of a wide service to about a tenth of the time."""
URGENTLY = 0.0
"""A time for a review that puts it ahead of the others."""
RETRACTIONS_KEPT = 256
PRUNE_EVERY_S = 60.0


class Deploys:
    def __init__(self, observations: Readings, changes: Changes) -> None:
        self._changes = changes
        self._observations, self._histories, self._world = (
            observations,
            observations.histories,
            observations.world,
        )
        policy = observations.world.policy
        self.is_unseen: Callable[[int], bool] = lambda series: False
        """Whether this fold gets no samples of a service, by its series of deploys. That is never judged."""
        self.is_noting_a_repeat = False
        """True while the watcher is told of a notice that can matter only if it follows a rollback."""
        self.shares = rollback_symptoms(policy)
        self.pasts = observations.histories.pasts
        self._symptom_signals = {policy.conditions[name].signal for name in self.shares}
        self.signals = [
            name
            for name, one in policy.signals.items()
            if one.role == "sample" and one.of in ("instance", "service")
        ]
        """Those whose samples speak of a version."""
        self.instance_signals = [name for name in self.signals if policy.signals[name].of == "instance"]
        self._service_signals = [name for name in self.signals if policy.signals[name].of == "service"]
        self._instance_tables = [
            table for signal, _, table in observations.tables if policy.signals[signal].of == "instance"
        ]
        self.tables_with_heirs: dict[str, list[str]] = {}
        """The names of the tables in which a failure passes to a successor, by signal."""
        for signal, name, _ in observations.tables:
            is_of_instances = policy.signals[signal].of == "instance"
            if (
                is_of_instances
                and name in observations.tables.with_heirs
                and name not in observations.tables.without_heirs
            ):
                self.tables_with_heirs.setdefault(signal, []).append(name)
        self.window_s = longest_window_s(policy)

    # The timeline

    def notice(self, series: int, new: DeployNotice, position: int) -> None:
        """Takes a notice when the log is at `position`."""
        old = self._histories.of(service := self._world.subject_name(series, "service"))
        ledger = self._histories.ledgers.get(series, BLANK)
        if (history := timeline.with_notice(old, new)) is not old:
            if echoes := self._echoes_in_place(service, new) if new.version != old[-1].version else []:
                ledger = ledger.with_echoes([*ledger.echoes, *echoes], self._observations.time)
            self.derive(series, old, history, ledger, position)

    def take_if_idle(self, series: int, new: DeployNotice, position: int) -> bool:
        """Takes a notice that only repeats the last, if nothing has happened since. Says if it did."""
        shares = None if self.is_unseen(series) else self.shares
        if history := repeats.with_idle_repeat(series, new, self._observations, shares):
            self._histories.by_series[series] = history
            self.is_noting_a_repeat = True
            try:
                self._changes.note(series, position)
            finally:
                self.is_noting_a_repeat = False
        return bool(history)

    def hole(self, series: int, new: Hole, position: int) -> None:
        """Takes the news that an unknown version ran, when the log is at `position`."""
        old = self._histories.of(self._world.subject_name(series, "service"))
        ledger = self._histories.ledgers.get(series, BLANK)
        self.derive(series, old, old, replace(ledger, holes=with_hole(ledger.holes, new)), position)

    def append_hole(self, numbers: list[int], new: Hole) -> None:
        """For an entry that is set aside, whose hole is newer than all else. No timeline is derived: that may
        be what failed, and for the whole fleet it would stall the gate."""
        histories, entry = self._histories, new.entry
        for series in numbers:
            ledger = histories.ledgers.get(series, BLANK)
            ledger = replace(ledger, holes=with_hole(ledger.holes, new))
            # A service with no timeline has nothing to roll back. Its first deploy brings the hole in.
            if history := histories.by_series.get(series):
                ledger = ledger.due_by(self._observations.time)
                self._store(series, (*history, entry), new.position)
            histories.put(series, ledger)

    def _echoes_in_place(self, service: str, notice: DeployNotice) -> list[ResidualErrors]:
        """Entries of `hosts` keep their series through a deploy, unless telemetry names their pods."""
        topology = self._world.topology
        if not self.shares or topology.lists_instances(slot := topology.targets["service"][service]):
            return []
        if not self.any_fires(slots := topology.instances["service"].list_of(slot)):
            return []
        fired: dict[str, list[tuple[float, int]]] = {}
        for slot in slots:
            for name, trace in self.fired_by_a_rule(slot):
                if trace.pod <= 0 and trace.fired_ts < notice.ts:
                    fired.setdefault(name, []).append((trace.fired_ts, slot))
        return [
            ResidualErrors("", min(its)[0], notice.ts + self.lingers_s(name), True, name, share)
            for name, its in fired.items()
            if (share := len({slot for _, slot in its}) / len(slots)) > min(self.shares[name])
        ]

    def any_fires(self, instances: list[int]) -> bool:
        for table in self._instance_tables:  # noqa: SIM110 A generator takes twice as long.
            if any(map(table.firing.item, instances)):
                return True
        return False

    def lingers_s(self, condition: str) -> float:
        """For how long its values may go on showing errors that have stopped. A meter's errors are dated when
        they came (`metered.py`), so they need only be later than the instance that was replaced."""
        return 0.0 if self._observations.tables.with_heirs[condition].rule.window_s else RULE_WINDOW_S

    def fired_by_a_rule(self, slot: int) -> Iterator[tuple[str, Trace]]:
        """Those in which a recording rule or a meter shows an instance failing, each with its condition."""
        for name, table, _ in self.pasts.judged["instance"]:
            for trace in traces_at(table, [slot])[0] if table.firing.item(slot) else ():
                looks_back = origin_of(trace.variant) == Origin.RULE or table.rule.window_s
                if looks_back and trace.fired_ts < math.inf:
                    yield name, trace

    def derive(
        self, series: int, old: History, history: History, ledger: VersionLedger, position: int
    ) -> None:
        """Stores the timeline that follows from the notices of `history`, and from a ledger."""
        service, topology = self._world.subject_name(series, "service"), self._world.topology
        census = topology.census(slot := topology.targets["service"][service])
        history, ledger = timeline.arranged(history, ledger)
        listed = presumed_census(topology, slot) if topology.lists_instances(slot) else None
        history = timeline.with_rollouts(history, ledger, listed, self.window_s)
        history, is_unjudged = _with_standing_verdicts(history)
        self._histories.put(series, ledger.due_by(self._observations.time) if is_unjudged else ledger)
        if history == old and (series in self._histories.by_series or not ledger.shown):
            return
        self._histories.by_series[series] = history
        self._changes.note(series, position)
        signals = self.signals if None in census else self._service_signals
        if not signals:
            return
        moments, old_moments = set(resets(history)), set(resets(old))
        # A late notice can make a repeat of what was a deploy. One that is merely forgotten keeps its reset.
        for moment in sorted(gone for gone in old_moments - moments if gone[0] > history[0].ts):
            for signal in signals:
                of_service = self._world.series_about(signal, "service", service)
                self._changes.withdraw_reset(of_service, moment, position)
        for moment in sorted(moments - old_moments):
            for signal in signals:
                self.reset(self._world.series_about(signal, "service", service), moment, position)

    def reset(self, series: list[int], moment: tuple[float, int], position: int) -> None:
        """Gives a deploy to one service's series of a signal. Their conditions know if it resets them.

        An instance with a listed version is left out, since no notice changes what it runs.
        """
        if series and not listing(series[0], self._world)[1]:
            self._changes.reset(series, moment, position)
        elif unversioned := [one for one in series if listing(one, self._world)[0] is None]:
            self._changes.reset(unversioned, moment, position, spares_named=True)

    # What can change a verdict

    def questioned_by(self, series: int, ts: float) -> int | None:
        """A sample with this `ts` has changed how a series stands, or stood. If that may change a verdict,
        this is its service's series of deploys."""
        if self._world.signal_of(series) in self._symptom_signals:
            for one in self._histories.by_series.get(deploys := self._world.deploy_series_of(series), ())[1:]:
                if ts < one.ts or not (one.before and one.before.heard) or one.before.settles_at > -math.inf:
                    return deploys
        return None

    def latecomer(
        self, series: int, variant: int, ts: float, value: float, position: int, time: float
    ) -> bool:
        """Takes a sample of an instance that has left. False if no more of that series are of any use."""
        if self._world.signal_of(series) not in self._symptom_signals:
            return False
        ledgers, deploys = self._histories.ledgers, self._world.deploy_series_of(series)
        (slot,) = self._observations.fleet_instances([self._world.instance_of(series)])
        at, period = ledgers.last_period(deploys, slot)
        if period is None or time > period.left + LATE_S:
            return False
        if time - self._world.policy.unknown_after_s <= ts <= period.left and not math.isnan(value):
            ledger, history = ledgers.outline(deploys), self._histories.by_series.get(deploys)
            is_news = history and (ts <= history[-1].ts or not is_settled(history, time))
            if history and is_news and not self._can_wait_for_a_poll(deploys, history, time):
                ledger = ledger.due_by(self._observations.time)
            self._histories.put(deploys, ledger)
            sample = self._observations.numbers.fleet_number(series), variant, ts, value, position
            ledgers.replace_period(deploys, at, self.pasts.with_late_sample(period, sample))
        return True

    def _can_wait_for_a_poll(self, series: int, history: History, time: float) -> bool:
        """Whether its open verdicts all await samples, and nothing fires that would need them.

        Such verdicts are taken again as soon as anything fires. So a rollout that has overtaken its old
        instances' samples does not cost a verdict for each of those.
        """
        verdicts = [one.before for one in history[1:] if _is_open(one.before, time)]
        if not all(one and one.settles_at > -math.inf for one in verdicts):
            return False
        service = self._world.subject_name(series, "service")
        width = self._world.topology.instances["service"].counts.item(self._world.targets["service"][service])
        return width <= NARROW_SERIES_MAX and not any(map(self._observations.firing, self._symptoms(service)))

    def file_late_samples(self) -> None:
        """Before a new policy, whose tables may read them otherwise."""
        for series in list(written := self._histories.ledgers.completed()):
            if any(period.late for period in written.peek(series).departed):
                ledger = self._histories.ledgers[series]
                filed = (self.pasts.opened(one).packed() if one.late else one for one in ledger.departed)
                self._histories.put(series, replace(ledger, departed=tuple(filed)))

    def strays(self, samples: Samples, start: int, stop: int) -> None:
        """Keeps those among some rows that may be of instances which are about to be listed."""
        self._histories.unlisted.hear(samples, start, stop, self._symptom_signals, self._world)

    def retract(self, retraction: Retraction, position: int) -> None:
        world, histories = self._world, self._histories
        histories.unlisted.retract(retraction)
        by_service, in_fleet = dict[int, set[int]](), self._observations.numbers.fleet_number
        for one in self._observations.own_series(retraction.series):
            if world.signal_of(one) in self._symptom_signals:
                by_service.setdefault(world.deploy_series_of(one), set()).add(in_fleet(one))
        for deploys in sorted(by_service, key=in_fleet):
            if not world.present[deploys]:
                continue
            ledger, taken = histories.ledgers.get(deploys, BLANK), by_service[deploys]
            its = replace(retraction, series=sorted(taken))
            retractions = (*ledger.retractions, its)[-RETRACTIONS_KEPT:]
            histories.put(deploys, replace(ledger, retractions=retractions).due_by(URGENTLY))
            old = histories.by_series.get(deploys, ())
            self._store(deploys, tuple(self._without(one, retraction, taken) for one in old), position)

    def _without(self, notice: DeployNotice, retraction: Retraction, taken: set[int]) -> DeployNotice:
        """The traces behind an old verdict are gone, but it keeps its proofs."""
        if (verdict := notice.before) is None:
            return notice
        proofs = tuple(
            one
            for one in verdict.proofs
            if not (one.series in taken and retraction.undermines(one.positions, one.dated))
        )
        if proofs == verdict.proofs:
            return notice
        failing = tuple(failures(proofs, verdict.headcounts, self.shares))
        # Those that lose their proofs have not shown that they were well. Traces that are left may yet.
        may_tell = not verdict.is_final and self._observations.time <= verdict.end + KEPT_S
        fallen = tuple(one for one in verdict.failing if one not in failing) if proofs or may_tell else ()
        return replace(
            notice, before=replace(verdict, failing=failing, doubted=verdict.doubted + fallen, proofs=proofs)
        )

    def _store(self, series: int, history: History, position: int | None) -> None:
        if history != self._histories.by_series.get(series, ()):
            self._histories.by_series[series] = history
            if position is not None:
                self._changes.note(series, position)

    # Judging

    def review(self, time: float, position: int | None) -> None:
        """With no position it takes all, and tells nobody. That is for an edit: all is read afresh then."""
        histories = self._histories
        for series, (service, ledger) in histories.take_due(time, is_rationed=position is not None).items():
            is_urgent = ledger.review_at <= max(URGENTLY, ledger.rests_until)
            histories.ledgers[series] = ledger = replace(ledger, review_at=math.inf)
            history = histories.by_series.peek(series)
            if history and not is_closed(history, time) and not self.is_unseen(series):
                history, ledger = self._judged(series, history, ledger, time, is_urgent)
                self._store(series, history, position)
            histories.put(series, self._pruned(service, history, ledger, time))

    def _judged(
        self, series: int, history: History, ledger: VersionLedger, time: float, is_urgent: bool
    ) -> tuple[History, VersionLedger]:
        """`is_urgent` if samples or a retraction may have changed the past."""
        slot = self._world.targets["service"][service := self._world.subject_name(series, "service")]
        review = Review(self._observations, slot, ledger, time)
        has_repeats = len(changes(history)) < len(history) - 1
        has_ailed = has_repeats and bool(
            ledger.departed
            or any(any(map(self._observations.changed_at, its)) for its in self._symptoms(service))
        )
        # A scraped service has a dozen stand-ins, and each instance that comes or goes brings a review.
        is_well = (
            has_ailed
            and not is_urgent
            and is_mere_repeat(history)
            and not repeats.has_fired_since(
                (time - KEPT_S - LATE_S, 0), service, ledger, self._observations, self.shares
            )
        )
        # Only late samples, a retraction or a change of instances can alter what earlier repeats showed.
        only_repeats = not (is_urgent or ledger.departed or ledger.joined) and is_mere_repeat(history)
        judged = [history[0]]
        for previous, (first, notice) in zip(history, _periods(history), strict=False):
            calm = Verdict(first.version, first.ts, notice.ts)
            is_unquestioned = notice.before is None or (notice.before == calm and not is_urgent)
            if (
                notice.version == previous.version
                and is_unquestioned
                and (not has_ailed or (is_well and notice.before))
            ):
                # It could only follow a rollback, and nothing has failed.
                notice = replace(notice, before=calm)
            elif _is_stale(first, notice) or (
                _is_open(notice.before, time)
                and not (only_repeats and notice.version == previous.version and _is_plain(notice.before))
            ):
                verdict = review.verdict(first, notice, judged)
                notice = replace(notice, before=_better(notice.before, verdict, time))
            judged.append(notice)
        if review.reported is not None:
            width = len(self._world.topology.instances_of("service", slot)) + len(ledger.departed)
            rests_until = time + width * REST_S_PER_INSTANCE if width > NARROW_SERIES_MAX else -math.inf
            ledger = replace(ledger, reported=review.reported, rests_until=rests_until)
        if awaited := [its for one in judged if one.before and (its := one.before.settles_at) > time]:
            poll_s = POLL_S if any(map(self._observations.firing, self._symptoms(service))) else IDLE_POLL_S
            ledger = replace(ledger, review_at=max(ledger.rests_until, min(time + poll_s, *awaited)))
        return tuple(judged), ledger

    def _symptoms(self, service: str) -> list[list[int]]:
        """Its series of each signal that a rollback rests on."""
        return [self._world.series_about(signal, "service", service) for signal in self._symptom_signals]

    def _pruned(self, service: str, history: History, ledger: VersionLedger, time: float) -> VersionLedger:
        """Forgets the instances that came or went long ago, and sets the review that will forget the rest."""
        if not (ledger.departed or ledger.joined):
            return ledger
        topology, history = self._world.topology, history or self._histories.of(service)
        lists_instances = topology.lists_instances(slot := topology.targets["service"][service])
        last_left = _last_of_unreplaced(history, ledger, topology.census(slot), time)
        departed = tuple(
            [
                period
                for period in ledger.departed
                if period.left + KEPT_S > last_left.get(period.version, time)
            ]
        )
        unjudged = [] if lists_instances or len(history) == 1 else _unjudged(history, time)
        joined, early, lapses = {}, EMPTY, [period.left for period in departed]
        for instance, since in ledger.joined.items():
            if since + KEPT_S > time or (
                unjudged and any(at <= since <= at + self.window_s for at in unjudged)
            ):
                joined[instance] = since
                lapses.append(since)
        if ledger.early:
            early = {instance: traces for instance, traces in ledger.early.items() if instance in joined}
        newest, soonest = history[-1].ts, math.inf
        for moved in lapses:
            if time < (lapse := max(moved, newest) + KEPT_S) < soonest:
                soonest = lapse
        # A review also takes recent verdicts again, which is not worth the memory that it would free.
        rest_s = KEPT_S if newest + KEPT_S > time else PRUNE_EVERY_S
        review_at = min(ledger.review_at, max(soonest, time + rest_s))
        return replace(
            ledger, departed=departed, joined=joined or EMPTY, early=early or EMPTY, review_at=review_at
        )


def _last_of_unreplaced(
    history: History, ledger: VersionLedger, census: Census, time: float
) -> dict[str | None, float]:
    """Finds when the last instance left of each version that is gone, but that no dated notice has long
    replaced. Those instances are kept until one has."""
    last_left = {period.version: period.left for period in ledger.departed}
    for listed in census:
        last_left.pop(listed and bounded(listed), None)
    if not last_left:
        return last_left
    dated = max((at for at, notice in enumerate(history) if notice.sent_ts is not None), default=0)
    unreplaced = {None, *(notice.version for notice in history if notice.ts > time - KEPT_S)}
    unreplaced |= {notice.version for notice, later in pairwise(history) if later.ts > time - KEPT_S}
    unreplaced |= {notice.version for notice in history[dated:]}
    return {version: left for version, left in last_left.items() if version in unreplaced}


def is_closed(history: History, time: float) -> bool:
    """Tells whether no review would take any of its verdicts again."""
    return not any(_is_open(notice.before, time) for notice in history[1:]) and _awaits_no_verdict(history)


def is_settled(history: History, time: float) -> bool:
    """Whether only a retraction, or samples from before its newest notice, could change a verdict."""
    return all(
        one.before and (one.before.is_unanimous or not _is_open(one.before, time)) for one in history[1:]
    )


def _awaits_no_verdict(history: History) -> bool:
    """Tells whether each of its periods has been judged as it now stands."""
    first = history[0]
    for notice in history[1:]:
        verdict = notice.before
        if verdict is None or (verdict.version, verdict.start, verdict.end) != (
            first.version,
            first.ts,
            notice.ts,
        ):
            return False
        first = first if notice.version == first.version else notice
    return True


def _periods(history: History) -> list[tuple[DeployNotice, DeployNotice]]:
    """Each notice but the first, after the one that began the stint before it."""
    periods, first = [], history[0]
    for notice in history[1:]:
        periods.append((first, notice))
        first = first if notice.version == first.version else notice
    return periods


def _unjudged(history: History, time: float) -> list[float]:
    """When the current stint began, and each whose verdict may still be taken again."""
    deploys = changes(history)
    return [
        one.ts for one, later in pairwise([*deploys, None]) if one and (not later or later.ts + KEPT_S > time)
    ]


def _is_plain(verdict: Verdict | None) -> bool:
    return bool(verdict and verdict.heard and verdict.settles_at == -math.inf and not verdict.doubted)


def _is_stale(first: DeployNotice, notice: DeployNotice) -> bool:
    return notice.before is None or notice.before.start != first.ts


def _is_open(verdict: Verdict | None, time: float) -> bool:
    """One that was waiting is settled however late the next step comes."""
    if verdict is None:
        return True
    return verdict.settles_at > -math.inf or (time <= verdict.end + KEPT_S and not verdict.is_final)


def _with_standing_verdicts(history: History) -> tuple[History, bool]:
    """A verdict is void once its period ends otherwise, or is another version's. Says if any is wanted."""
    kept, is_unjudged = [history[0]], False
    for first, one in _periods(history):
        is_void = one.before and (one.before.version, one.before.end) != (first.version, one.ts)
        kept.append(replace(one, before=None) if is_void else one)
        is_unjudged = is_unjudged or _is_stale(first, kept[-1])
    return tuple(kept), is_unjudged


def _better(old: Verdict | None, new: Verdict, time: float) -> Verdict:
    """Traces blur and instances are forgotten, which is no reason to doubt what was once plain."""
    has_lost_samples = old and any(ts < old.calm_to.get(name, math.inf) for name, ts in new.calm_to.items())
    if old and old.only_waits and has_lost_samples and new.only_silenced and new.settles_at == -math.inf:
        return replace(new, doubted=(), unwell=(), heard=old.heard, calm_to=old.calm_to)
    if old is None or old.doubted or not old.heard:
        is_forgotten = new.heard is False and time > new.end + KEPT_S and not (old and old.heard is False)
        return replace(new, heard=None) if is_forgotten else new
    has_faded = (new.doubted and new.settles_at < time) or not new.heard
    is_closed = old.is_final or time > new.end + KEPT_S
    if not (has_faded or is_closed):
        return new
    known = {(one.condition, one.version, one.share) for one in old.failing}
    found = tuple(one for one in new.failing if (one.condition, one.version, one.share) not in known)
    if found and not is_closed:  # A doubt of some instances hides no failure of others.
        proofs = tuple(dict.fromkeys(old.proofs + new.proofs))
        return replace(new, failing=old.failing + found, doubted=(), heard=old.heard, proofs=proofs)
    return replace(old, start=new.start)
