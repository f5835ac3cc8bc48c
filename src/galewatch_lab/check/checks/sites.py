"""P2: nothing crosses from one site to another.

Evidence needs no check of its own here. The replay files each event under its whole id, and refuses a patch
that links two sites, so an action that only another site's evidence calls for is not admissible.
"""

from collections import defaultdict

from galewatch_lab.check.api import Claim, Steps
from galewatch_lab.check.promises import Check, Findings
from galewatch_lab.check.reading.history import History
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.record import Execute, Record


def check_sites(record: Record, log: Log, history: History, findings: Findings) -> None:
    if not (sites := log.edits.sites).are_named:
        return
    claims: dict[tuple[str, int], list[tuple[int, str]]] = defaultdict(list)
    for position, note in log.notes:
        for step in note.steps if isinstance(note, Steps) else [note]:
            if isinstance(step, Claim) and not step.to_settle:
                claims[step.action, step.attempt].append((position, step.actuator))
    for call in record.all(Execute):
        tries = claims[call.id, call.attempt]
        is_served = any(
            actuator == sites.actuator_for(call.target, at) and not sites.why_unserved(call.target, at)
            for at, actuator in tries
        )
        findings.expect(
            Check.OWN_SITE,
            call.site == sites.of(call.target) and (is_served or not tries),
            lambda: f"the target got {call}, which was claimed for these actuators: {tries}",
        )
    for decision in history.decisions:
        if (cause := decision.cause) and decision.about:
            findings.expect(
                Check.OWN_SITE,
                (cause.name if cause.kind == "fleet" else sites.of(cause.name)) == sites.of(decision.about),
                lambda: f"{decision.label} blames {cause}, which is at another site",
            )
