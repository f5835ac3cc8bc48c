"""The checker's entry point."""

from collections import Counter

from galewatch_lab.check.checks.fresh import check_fresh, prefix_age
from galewatch_lab.check.checks.live import check_live
from galewatch_lab.check.checks.misses import Answers, check_misses, pages_for_misses
from galewatch_lab.check.checks.obeyed import check_obeyed
from galewatch_lab.check.checks.once import check_once, check_scripted
from galewatch_lab.check.checks.one_history import check_one_history
from galewatch_lab.check.checks.paged import check_paged
from galewatch_lab.check.checks.saved import check_saved
from galewatch_lab.check.checks.sites import check_sites
from galewatch_lab.check.checks.votes import check_votes
from galewatch_lab.check.promises import Findings
from galewatch_lab.check.reading.history import History
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.reading.outages import Outages
from galewatch_lab.check.reading.restores import surviving
from galewatch_lab.check.reading.stamps import read_stamps
from galewatch_lab.check.record import Excuse, Record, uncollected
from galewatch_lab.check.replay.replay import Replay
from galewatch_lab.check.replay.shares import replayed_in_shares
from galewatch_lab.check.slices.replaying import replayed_in_slices
from galewatch_lab.check.verdict import Verdict


@uncollected()
def judge(record: Record, workers: int = 1) -> Verdict:
    """Judges a run on a new cluster. `workers` processes read the log, and then replay it."""
    findings, record = Findings(), surviving(record)
    log = Log(record, workers, findings)
    history = History(record, log, findings)
    stamps = read_stamps(record, log, history)
    outages = Outages(record, stamps)

    def check_what_needs_no_replay() -> None:
        check_saved(record, log, history, findings)
        check_fresh(log, history, stamps, outages, findings)
        check_one_history(record, log, history, outages, findings)
        check_obeyed(record, log, history, outages, findings)
        check_scripted(record, history, findings)
        check_sites(record, log, history, findings)

    if record.run.log == "outline":
        found = replayed_in_slices(record, log, history, workers, meanwhile=check_what_needs_no_replay)
    else:
        replay = Replay(log, history, outages, record.all(Excuse), record.run.target == "shadow")
        found = replayed_in_shares(replay.run, log, workers, meanwhile=check_what_needs_no_replay)
    findings.add(found.findings)
    check_once(record, log, history, found.taken, findings)
    check_votes(log, history, found.episodes, findings)
    answers = Answers(log, history)
    for need in found.needs:
        need.declined |= answers.was_dismissed_beforehand(need)
    check_live(record, log, history, found.needs, outages, findings)
    check_misses(log, history, found.needs, answers, outages, findings)
    owed = [*found.owed, *pages_for_misses(log, found.needs)]
    check_paged(record, log, history, owed, found.episodes, outages, findings)
    return Verdict(
        violations=sorted(findings.violations, key=lambda violation: (violation.promise, violation.check)),
        broken=dict(findings.broken),
        judged=dict(findings.judged),
        entries=log.head,
        events=log.head - len(log.contents.records),
        outcomes=dict(Counter(decision.outcome for decision in history.decisions)),
        action_states=dict(Counter(view.state for view in history.states.values())),
        faults=dict(Counter(fault.kind for fault in outages.faults)),
        prefix_ages=[prefix_age(log, decision) for decision in history.decisions if decision.supporters],
        needs=found.needs,
        look_alikes=found.look_alikes,
        wrong=sorted(found.wrong),
        events_read=log.contents.events_read if record.run.log == "outline" else None,
    )
