"""The demo's checked ending, short enough for one screen."""

from rich.console import Group
from rich.table import Table
from rich.text import Text

from galewatch_lab.bench.figures import Figures
from galewatch_lab.check.promises import Check
from galewatch_lab.check.verdict import Verdict

_PROMISES = {
    "P1": "Acknowledged evidence was neither lost nor reordered",
    "P2": "No decisions conflicted, and no action ran twice",
    "P3": "Every decision rested on fresh evidence",
    "P4": "Every machine told the same history",
    "P5": "Decisions kept coming",
    "P6": "The killed machine caught up before it answered",
}


def summary(verdict: Verdict, figures: Figures) -> Group:
    promises = Table.grid(padding=(0, 2))
    for promise, statement in _PROMISES.items():
        checks = {check.name for check in Check if check.promise == promise}
        judged = sum(verdict.judged.get(name, 0) for name in checks)
        broken = sum(verdict.broken.get(name, 0) for name in checks)
        result = (
            Text("BROKEN", "bold red") if broken else Text("kept", "green") if judged else Text("untried")
        )
        promises.add_row(result, statement, Text(f"{judged:,} cases", "dim"))
    decided = figures.decided
    lines = [
        f"{verdict.events:,} events. {decided.required} actions were required, and {decided.missed} missed.",
        f"It acted on {decided.wrong} of {decided.look_alikes} look-alikes, which it should leave alone.",
        f"The longest pause in acknowledgements was {figures.ingested.longest_gap_s:.2f} s.",
    ]
    if decided.time is not None:
        lines.append(
            f"Time to decision: {decided.time.p50:.2f} s at the median, {decided.time.max:.2f} s at most."
        )
    if late := verdict.broken.get(Check.NEED_MET.name):
        lines.append(f"{late} actions were not taken within 15 s. A busy host can cause that.")
    if decided.unscripted:
        lines.append(f"{decided.unscripted} actions had no cause.")
    evidence = [Text(f"{v.promise} {v.check}: {v.evidence}", "red") for v in verdict.violations]
    return Group(
        Text("Checked from what clients and the target saw:", "bold"), promises, "", *lines, *evidence
    )
