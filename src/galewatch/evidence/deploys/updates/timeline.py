"""Puts a service's notices and its inventory's versions into one order, whichever of them came first.

A *stint* is a period on one version: a notice of it, and the repeats that follow. Each notice explains one
change of the inventory to its version, early or late. A change that none explains is a deploy with no date.
"""

import math
from collections.abc import Sequence
from itertools import groupby, pairwise
from operator import attrgetter

from msgspec.structs import replace

from galewatch.evidence.deploys.releases import (
    INVENTORY_LAG_S_MAX,
    DeployNotice,
    History,
    Verdict,
    Wait,
    Waits,
    bounded,
    longest,
)
from galewatch.evidence.deploys.storage import holes
from galewatch.evidence.deploys.storage.ledger import NO_ROLLOUT, Shown, VersionLedger, VersionRollout
from galewatch.evidence.deploys.traces import LATE_S
from galewatch.policy.topology import Census

STINTS_MAX = 16
REPEATS_MAX = 12
"""Beyond so many, the closest are merged. None is dropped, since any may be a deploy after a rollback."""
UNREADY_S = 30.0
"""A version whose instances have been unready for this long has crashed, and is not merely being replaced."""
_SENT_TS, _NEVER_READY = attrgetter("sent_ts"), attrgetter("never_ready")


def with_notice(history: History, new: DeployNotice) -> History:
    """The same history, if the notice says nothing new or is older than all."""
    place = sum(one.ts <= new.ts for one in history)
    if not place or any((one.sent_ts, one.version) == (new.sent_ts, new.version) for one in history):
        return history
    before = history[place - 1]
    if before.until < new.ts:
        return (*history[:place], new, *history[place:])
    if before.version == new.version:
        return history
    # It falls among merged repeats of another version, so that one came back at some time after it.
    again = DeployNotice(before.version, before.until, before.last_position, before.until)
    return (*history[: place - 1], replace(before, until=-math.inf), new, again, *history[place:])


def arranged(history: History, ledger: VersionLedger) -> tuple[History, VersionLedger]:
    """The history with its holes and the deploys that only the inventory tells of. And the ledger with only
    the changes and holes that still matter."""
    is_plain = not (ledger.shown or ledger.holes) and len(history) <= min(STINTS_MAX, REPEATS_MAX)
    if is_plain and None not in map(_SENT_TS, history[1:]):
        return history, ledger
    shown: Sequence[Shown] = ledger.shown
    open_holes = holes.still_open(ledger.holes, history)
    dated = [history[0], *(one for one in history[1:] if one.sent_ts is not None)]
    undated = {one.position: one for one in history if one.sent_ts is None}
    found, explained = list(dated), _explanations(dated, shown)
    for at, place in explained.items():
        if shown[at].position < found[place].first_known:
            found[place] = replace(found[place], known_at=shown[at].position)
        if (early := undated.get(shown[at].position)) and not found[place].before:
            found[place] = _with_final_verdict(found[place], early.before)
    # The inventory keeps its order however it lags, so a change came before whatever explains a later one.
    latest = len(dated)
    added: list[tuple[int, DeployNotice]] = []
    for at, change in reversed(list(enumerate(shown))):
        if at in explained:
            latest = explained[at]
        elif not (change.by_label and any(one.sent_ts and one.ts <= change.time for one in dated)):
            place = min(latest, sum(one.ts <= change.time for one in dated))
            ts = min(change.time, dated[place].ts) if place < len(dated) else change.time
            known = undated.get(change.position) or DeployNotice(change.version, ts, change.position)
            added.append((place, replace(known, ts=ts, is_unnamed=False)))
    for place, notice in added:
        found.insert(max(place, 1), notice)
    found = holes.placed(found, open_holes, undated)
    starts = [at for at, one in enumerate(found) if not at or one.version != found[at - 1].version]
    if len(starts) > STINTS_MAX:
        found = found[starts[-STINTS_MAX] :]
        kept = {one.position for one in found[1:]}
        places = (dated[explained[at]] if at in explained else one for at, one in enumerate(shown))
        shown = [one for one, its in zip(shown, places, strict=True) if its.position in kept]
    return with_fewer_repeats(found), replace(ledger, shown=tuple(shown[-2 * STINTS_MAX :]), holes=open_holes)


def _with_final_verdict(notice: DeployNotice, verdict: Verdict | None) -> DeployNotice:
    """Of the undated deploy that it dates. No trace can give that again, so what it found of pods that ran
    the old version stands. An entry of `hosts` may have been failing on the new one already."""
    if not (verdict and verdict.is_final):
        return notice
    if not (failing := tuple(one for one in verdict.failing if one.version or one.came_by <= notice.ts)):
        return notice
    return replace(notice, before=replace(verdict, end=notice.ts, failing=failing))


def _explanations(dated: Sequence[DeployNotice], shown: Sequence[Shown]) -> dict[int, int]:
    """For each change of the inventory that a notice explains: the place of that notice."""
    explained, reached, had = {}, 0, dated[0].version
    for at, change in enumerate(shown):
        passed = sum(one.ts <= change.time for one in dated)
        while reached + 1 < passed and dated[reached + 1].version == had:
            reached += 1
        lagged = (
            place
            for place in range(reached + 1, passed)
            if dated[place].version == change.version
            and (
                dated[place].ts >= change.time - INVENTORY_LAG_S_MAX
                or all(one.version == change.version for one in dated[place:passed])
            )
        )
        place, had = next(lagged, 0), change.version
        if not place and reached < passed < len(dated) and dated[passed].version == change.version:
            place = passed * all(one.time >= dated[passed].ts for one in shown[at + 1 : at + 2])
        if place:
            explained[at] = reached = place
    return explained


def with_fewer_repeats(notices: list[DeployNotice]) -> History:
    """A redeploy follows a pause, so short pauses go first, and those of long ago."""
    repeats, at, least, newest = 0, 0, math.inf, notices[-1].ts
    for place in range(1, len(notices)) if len(notices) > REPEATS_MAX else ():
        if (later := notices[place]).version == (one := notices[place - 1]).version:
            repeats += 1
            if place > 1 and notices[place - 2].version == one.version and one.sent_ts and later.sent_ts:
                pause_s = later.ts - (one.until if one.until > one.ts else one.ts)
                if (worth := pause_s / (newest - later.ts + INVENTORY_LAG_S_MAX)) < least:
                    at, least = place - 1, worth
    if repeats > REPEATS_MAX and at:
        first, second = notices[at : at + 2]
        pauses = (one.pause_s for one in (first, second) if one.until > one.ts)
        notices[at : at + 2] = [
            replace(
                first,
                until=second.last_ts,
                pause_s=max([second.ts - first.last_ts, *pauses]),
                last_position=second.last_position or second.position,
                known_at=min(first.first_known, second.first_known),
            )
        ]
    return tuple(notices)


def is_mostly_ready(census: Census, version: str | None) -> bool:
    """Instances with no listed version count for any."""
    ready = total = 0
    for its, count in census.items():
        total += count.total
        if not its or bounded(its) == version:
            ready += count.ready
    return 2 * ready > total


def with_rollouts(history: History, ledger: VersionLedger, census: Census | None, window_s: float) -> History:
    """Gives each notice what became of its version's instances. `census` is None if they are not listed."""
    if census is None and not (ledger.rollouts or ledger.echoes):
        was_listed = any(map(_NEVER_READY, history))
        return tuple(replace(one, never_ready=False) for one in history) if was_listed else history
    stints = [list(its) for _, its in groupby(history, attrgetter("version"))]
    newest, found = {stint[0].version: stint for stint in stints}, []
    for stint, end in zip(stints, [*(its[0].ts for its in stints[1:]), math.inf], strict=True):
        if newest[version := stint[0].version] is not stint:
            found += stint  # The ledger now speaks of a later deploy of this version.
            continue
        rollout, start = ledger.rollouts.get(version, NO_ROLLOUT), stint[0].ts
        is_ready = census is None or is_mostly_ready(census, version)
        ready_until = max(rollout.ready_until, ledger.unversioned_ready_until)
        # Instances with no listed version speak only for the current one, so an earlier one goes by how they
        # were in its time. That is unless the inventory has only now come to it.
        is_past = end < math.inf and (None in (census or ()) or ledger.unversioned_ready_until > -math.inf)
        if is_past and census is not None:
            is_shown_late = any(one.version == version and one.time > end for one in ledger.shown[-1:])
            is_ready, ready_until = (version in census or is_shown_late) and is_ready, rollout.ready_until
        unready_since, cut_short_since = rollout.unready_since, rollout.cut_short_since
        if unready_since < math.inf or cut_short_since < math.inf:
            dated = [one.last_ts for one in stint if one.sent_ts is not None]
            fresh_until = max(*dated, rollout.progress) + window_s if dated else -math.inf
            unready_since, cut_short_since = (
                since if start <= since <= fresh_until else math.inf
                for since in (unready_since, cut_short_since)
            )
        unready_until = min(end, rollout.unready_until)
        has_crashed = unready_since + UNREADY_S <= unready_until < math.inf and end <= unready_until + LATE_S
        counts_from = _counts_from(rollout, ledger, start) if rollout.counts_from or ledger.echoes else ()
        for one in stint:
            # If instances were listed with the version, the ledger has recorded whether it served.
            is_recorded = not is_past or version in (census or ()) or rollout.listed_until > one.ts
            may_be_unready = is_recorded or one.never_ready or _was_unready(one, end, ledger)
            found.append(
                replace(
                    one,
                    progress=rollout.progress,
                    never_ready=not is_ready and ready_until <= one.ts and may_be_unready,
                    unready_since=unready_since if rollout.unready_until == math.inf else math.inf,
                    crashed_at=unready_since if has_crashed else math.inf,
                    cut_short_since=cut_short_since,
                    counts_from=counts_from,
                )
            )
    return tuple(found)


def _was_unready(notice: DeployNotice, end: float, ledger: VersionLedger) -> bool:
    """From its date until `end`. An inventory that came to its version only after that was lagging, and may
    have shown its instances ready until it went on to the next."""
    if not (untils := [until for since, until in ledger.unready if since <= notice.ts and end <= until]):
        return False
    for change, later in pairwise([*ledger.shown, None]):
        if change and change.version == notice.version and change.time > end:
            return untils[-1] >= (later.time if later else math.inf)
    return True


def _counts_from(rollout: VersionRollout, ledger: VersionLedger, start: float) -> Waits:
    echoes = [
        Wait(one.condition, one.until, one.share)
        for one in ledger.echoes
        if one.has_returned and one.fired_ts < start
    ]
    return longest([*rollout.counts_from, *echoes])
