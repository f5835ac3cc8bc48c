"""What a test on real processes demands of the checker's verdict."""

import json
from dataclasses import replace

from galewatch_lab.check.checks.live import DECIDE_S
from galewatch_lab.check.judge import judge
from galewatch_lab.check.reading.history import acknowledgements
from galewatch_lab.check.record import Batch, Fault


def kept(run, restarted=None):
    """The verdict, in which every check must hold. `restarted` is the record of a run with `restart all`.

    That fault ends as the machines are launched, and they need some 25 core-seconds to start. On a busy host
    that uses up an action's 15 s, so there the start has 15 s, and the action has 15 s from its end.
    """
    assert run.stdout, run.stderr
    verdict = json.loads(run.stdout)
    violations = verdict["violations"]
    if restarted and violations and "NEED_MET" not in judge(_with_starts(restarted)).broken:
        violations = [one for one in violations if one["check"] != "NEED_MET"]
    assert (violations, run.returncode) == ([], int(bool(verdict["broken"]))), (violations, run.stderr)
    assert "The cluster failed" not in run.stderr, run.stderr
    return verdict


def _with_starts(record):
    """The cluster is up at its first acknowledgement."""
    acknowledged = [answer.returned for batch in record.all(Batch) for answer in acknowledgements(batch)]
    starts = []
    for fault in record.all(Fault):
        if fault.kind == "restart all":
            in_time = [time for time in acknowledged if fault.end < time <= fault.end + DECIDE_S]
            starts.append(Fault("start", fault.end, min(in_time, default=fault.end), fault.machines))
    return replace(record, seen=[*record.seen, *starts])
