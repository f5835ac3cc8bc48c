"""`galewatch test`: runs runbooks' unit tests."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from galewatch.backtest.runbook_tests.play import Miss, play
from galewatch.backtest.runbook_tests.story import find_tests, read_story
from galewatch.cli.connection import JsonOption
from galewatch.cli.output import say, say_json
from galewatch.errors import InvalidInput, Unavailable


class Verdict(msgspec.Struct):
    file: str
    result: str
    """`passed`, `missed` or `bad_file`."""
    misses: list[Miss] = []
    error: str | None = None


def run_tests(
    paths: Annotated[list[Path], typer.Argument(exists=True, help="Tests, or folders of *.test.yaml files.")],
    json: JsonOption = False,
) -> None:
    """Play each test's series under its policy, and check the actions and pages. This needs no cluster.

    It exits with 0 if all pass, with 1 on a miss, and with 2 on a bad file.
    """
    verdicts = []
    for file in dict.fromkeys(file for path in paths for file in find_tests(path)):
        verdicts.append(verdict := _run(file))
        if not json:
            _say_verdict(verdict)
    results = [verdict.result for verdict in verdicts]
    if json:
        say_json(verdicts)
    else:
        say(f"{results.count('passed')} of {len(results)} passed.")
    raise typer.Exit(2 if "bad_file" in results else int("missed" in results))


def _run(file: Path) -> Verdict:
    try:
        misses = play(read_story(file))
    except (InvalidInput, Unavailable, OSError) as error:
        return Verdict(str(file), "bad_file", error=str(error))
    return Verdict(str(file), "missed" if misses else "passed", misses)


def _say_verdict(verdict: Verdict) -> None:
    if verdict.error:
        typer.echo(f"galewatch: {verdict.file}: {verdict.error}", err=True)
        return
    say(f"{verdict.result}: {verdict.file}", style="red" if verdict.misses else "green")
    for miss in verdict.misses:
        say(f"  At {miss.at}, the {' and the '.join(miss.wrong)} differ.")
        if "actions" in miss.wrong:
            started = [f"{start.action} at {_elapsed(start.at_s)}" for start in miss.actions]
            _say_list("Expected actions", miss.expected_actions or [])
            _say_list("Started", started)
            _say_list("Why", miss.why)
        if "pages" in miss.wrong:
            _say_list("Expected pages", miss.expected_pages or [])
        _say_list("Standing pages", [f"{key}: {summary}" for key, summary in miss.pages.items()])


def _say_list(title: str, lines: list[str]) -> None:
    say(f"    {title}:{'' if lines else ' none'}")
    for line in lines:
        say(f"      {line}")


def _elapsed(seconds: float) -> str:
    minutes, seconds = divmod(int(seconds), 60)
    return f"{minutes}m{seconds}s" if seconds else f"{minutes}m"
