"""`galewatch simulate`."""

import os
from typing import Annotated

import msgspec
import typer

from galewatch_lab.simulation.campaign import Summary, run_seeds
from galewatch_lab.simulation.run import Scope


def simulate(
    scope: Annotated[
        Scope,
        typer.Argument(
            help="The log alone; or every process, also while machines change, after a disaster, across an"
            " upgrade or following a source; or gates that are restored at random entries."
        ),
    ],
    first: Annotated[int, typer.Option(min=0, help="The first seed.")] = 0,
    seeds: Annotated[int, typer.Option(min=1, max=10_000_000, help="How many to run.")] = 1,
    workers: Annotated[int, typer.Option(min=1, help="Processes.")] = os.cpu_count() or 1,
    stop: Annotated[bool, typer.Option("--stop", help="Stop at the first seed that fails.")] = False,
    trace: Annotated[bool, typer.Option("--trace", help="Tell each run's story, on one core.")] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print the summary as JSON.")] = False,
) -> None:
    """Run the real code on a simulated network, disk and clock. Exits with 1 if a seed fails."""
    summary, chosen = Summary(scope), range(first, first + seeds)
    runs = run_seeds(scope, chosen, min(workers, seeds), typer.echo if trace else None)
    for outcome, cpu_s in runs:
        summary.add(outcome, cpu_s)
        if outcome.failure is not None:
            typer.echo(
                f"seed {outcome.seed} fails at {outcome.simulated_s:.3f} s: {outcome.failure}", err=True
            )
            if stop:
                break
    runs.close()
    typer.echo(msgspec.json.encode(summary) if as_json else _describe(summary))
    if summary.failures:
        raise typer.Exit(1)


def _describe(summary: Summary) -> str:
    lines = [f"{'times':>12} {'seeds':>8}"]
    lines += [
        f"{summary.marks[mark]:12,} {seeds:8,}  {mark}" for mark, seeds in sorted(summary.seeds_with.items())
    ]
    lines.append(
        f"{summary.seeds:,} {summary.scope} seeds, {len(summary.failures):,} failed: "
        f"{summary.entries:,} entries in {summary.simulated_s:,.0f} simulated s, {summary.cpu_s:,.1f} CPU-s"
    )
    return "\n".join(lines)
