"""A verdict, for a person."""

from collections.abc import Mapping

from rich.console import Group
from rich.table import Table
from rich.text import Text

from galewatch_lab.check.promises import Check
from galewatch_lab.check.verdict import Verdict


def render(verdict: Verdict) -> Group:
    checks = Table(box=None, pad_edge=False)
    checks.add_column("")
    checks.add_column("check")
    checks.add_column("cases", justify="right")
    checks.add_column("result")
    for check in Check:
        judged, broken = verdict.judged.get(check.name, 0), verdict.broken.get(check.name, 0)
        result = Text("kept", "green") if judged else Text("did not arise", "dim")
        checks.add_row(
            check.promise,
            check.statement,
            f"{judged:,}",
            Text(f"{broken:,} BROKEN", "bold red") if broken else result,
        )

    required = verdict.required
    totals = Table.grid(padding=(0, 2))
    for name, value in {
        "log": f"{verdict.entries:,} entries, {verdict.events:,} events"
        + (f", of which {verdict.events_read:,} were read back" if verdict.events_read is not None else ""),
        "decisions": _counts(verdict.outcomes),
        "actions": _counts(verdict.action_states),
        "required actions": f"{len(required):,}: {len(verdict.missed):,} missed, "
        f"{sum(need.escalated for need in required):,} escalated",
        "  put down to the reasoner": _counts(verdict.excused),
        "look-alikes": f"{verdict.look_alikes:,}: {len(verdict.wrong):,} acted on",
        "faults": _counts(verdict.faults),
    }.items():
        totals.add_row(Text(name, "bold"), Text(value))

    evidence = [Text(f"{v.promise} {v.check}: {v.evidence}", "red") for v in verdict.violations]
    names = ", ".join(f"{Check[name].promise} {name}" for name in sorted(verdict.broken))
    conclusion = (
        Text("No promise was broken.", "bold green")
        if verdict.kept
        else Text(f"Broken: {names}.", "bold red")
    )
    return Group(checks, "", totals, "", *evidence, conclusion)


def _counts(counts: Mapping[str, int]) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in sorted(counts.items())) or "none"
