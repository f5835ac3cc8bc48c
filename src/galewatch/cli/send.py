"""`send`: events from a file."""

import asyncio
import hashlib
import shutil
import sys
import tempfile
from collections.abc import Iterable
from io import BufferedRandom
from pathlib import Path
from typing import IO, Annotated, Literal, cast
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import msgspec
import typer
from rich.console import Console
from rich.progress import Progress
from typer import Argument, Option

from galewatch.cli.connection import HERE, ClusterOption, SiteOption, TokenOption, connect
from galewatch.client import Client, Producer, Rejected
from galewatch.client.producer import BATCH_BYTES
from galewatch.errors import InvalidInput, Unavailable
from galewatch.evidence.event import Event
from galewatch.ingest.cells import Spelling
from galewatch.ingest.files import read_events

PATIENCE_S = 60.0

_Missing = Annotated[str | None, Option(help="For CSV rows that name none.")]


def send(
    file: Annotated[
        Path, Argument(exists=True, dir_okay=False, allow_dash=True, help="- is standard input.")
    ],
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    site: SiteOption = None,
    signal: _Missing = None,
    service: _Missing = None,
    host: _Missing = None,
    tenant: _Missing = None,
    columns: Annotated[
        str | None,
        Option(help="For a wide CSV: what each header row names, such as host or host,signal."),
    ] = None,
    timezone: Annotated[str | None, Option(help="Of CSV times that have no offset, such as UTC.")] = None,
    day_first: Annotated[
        bool | None, Option("--day-first/--month-first", help="In dates like 01/02/2027.")
    ] = None,
    decimal: Annotated[Literal[".", ","] | None, Option(help="The mark in numbers like 1,234.")] = None,
    encoding: str = "utf-8",
    again: Annotated[
        bool, Option("--again", help="Store the events though this file was sent before.")
    ] = False,
    dry_run: Annotated[bool, Option("--dry-run", help="Print the events, and send nothing.")] = False,
) -> None:
    """Store the events in a JSON Lines or CSV file. The whole file is checked first."""
    try:
        spelling = Spelling(decimal, day_first, ZoneInfo(timezone) if timezone else None)
    except (ZoneInfoNotFoundError, ValueError, OSError):
        raise InvalidInput(f"--timezone: {timezone!r} is not a name such as UTC or Europe/Oslo") from None
    given = {"signal": signal, "service": service, "host": host, "tenant": tenant}
    defaults = {name: value for name, value in given.items() if value}
    headings = [name.strip() for name in columns.split(",")] if columns else []
    client = None if dry_run else connect(cluster, token, PATIENCE_S)

    with tempfile.TemporaryFile() as checked:
        console = Console(stderr=True)
        with Progress(console=console, transient=True, disable=not console.is_terminal) as progress:
            try:
                with open(0 if str(file) == "-" else file, encoding=encoding, newline="") as lines:
                    events = progress.track(
                        read_events(lines, spelling, defaults, headings, file.suffix), description="Checking"
                    )
                    total = _spool(events, checked)
            except (UnicodeError, LookupError) as error:
                raise InvalidInput(f"{file}: {error}: pass --encoding, such as utf-16 or cp1252") from None
            except InvalidInput as error:
                raise InvalidInput(f"{file}: {error}") from None
            if client:
                earlier = asyncio.run(_deliver(checked, total, client, progress, again, site))
        if client:
            note = f" An earlier run had stored {earlier:,} of them, and those were not stored again."
            typer.echo(f"Stored {total:,} event{'' if total == 1 else 's'}.{note * bool(earlier)}")
        else:
            shutil.copyfileobj(checked, sys.stdout.buffer)


def _spool(events: Iterable[Event], checked: IO[bytes]) -> int:
    """Writes the events as JSON Lines, rewinds, and returns how many there are."""
    encoder, count = msgspec.json.Encoder(), 0
    for count, event in enumerate(events, 1):
        if checked.write(encoder.encode(event) + b"\n") > BATCH_BYTES:
            raise InvalidInput(f"event {count:,} is over the limit of {BATCH_BYTES >> 20} MiB")
    if not count:
        raise InvalidInput("the file holds no event")
    checked.seek(0)
    return count


async def _deliver(
    checked: IO[bytes], total: int, client: Client, progress: Progress, again: bool, site: str | None
) -> int:
    """Returns how many events were there already. The producer is named after them, so the log can tell."""
    task, stored, earlier = progress.add_task("Sending", total=total), 0, 0
    digest = hashlib.file_digest(cast(BufferedRandom, checked), "sha256").hexdigest()
    name = None if again else f"file-{digest[:32]}" + (f"-{site}" if site else "")
    checked.seek(0)
    async with client:
        if site:  # A numbered batch that is refused for its site stays refused, even once the site is set.
            await client.request("POST", "/v1/series", query={"site": site}, body=b"[]", repeatable=True)
        producer, head = Producer(client, name, site=site), (await client.call("GET", "/v1/status"))["head"]
        while lines := checked.readlines(BATCH_BYTES):
            try:
                earlier += len(lines) * await _was_stored(producer, b"".join(lines), head)
            except (Unavailable, Rejected) as error:
                done = f"The first {stored:,} of {total:,} events are stored"
                if isinstance(error, Rejected) and not error.may_be_forgotten:
                    raise InvalidInput(f"{error}. {done}, and no others") from None
                raise Unavailable(f"{error}. {done}, and the next {len(lines):,} may be") from None
            stored += len(lines)
            progress.update(task, completed=stored)
    return earlier


async def _was_stored(producer: Producer, batch: bytes, head: int) -> bool:
    """Stores a batch, and says whether that had been done before the log's head was `head`."""
    try:
        return (await producer.send_lines(batch)).first <= head
    except Rejected as error:
        if error.code != "too_old":
            raise
        return True
