"""How a gate takes over a log that was folded under other rules, which it does not have.

From the release before: once three members wait with the new rules, the log ends the old ones at that entry.
The two old gates fold up to there and vote for a seal. A waiting member copies its files and votes too.

From a release without seals: a converter calls `write_first_seal` on any member, whose gate then votes for
it. The others copy it, or have made the same themselves.

Either way three members hold the snapshot before it counts, and nothing before it is ever folded again.
"""

import asyncio
import contextlib
from collections.abc import Iterable
from pathlib import Path

import msgspec

from galewatch.errors import Malformed, Unavailable
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.history import snapshot
from galewatch.gate.history.files import FOLDER, Files
from galewatch.gate.history.repair import Repair
from galewatch.gate.history.rows import History, Row
from galewatch.log import records as log_records
from galewatch.log.attestations import Attestation, Attested, Release, Seal, Vote
from galewatch.log.disk import Folder, replace_file

_FIRST_SEAL = "first-seal"
_SEAL = msgspec.msgpack.Decoder(Seal)


def write_first_seal(data: Path, gate: Gate, decisions: Iterable[Row], actions: Iterable[Row]) -> Seal:
    """Makes `gate` the start of a log that has no seal, once three members hold it. Safe to call again.

    `gate` stands at the last entry that this release must not fold. `decisions` are all that were made up to
    there, by number from 1, and `actions` those that had ended, as the JSON of an `Act` with its `number`.
    It blocks. Call it before the member's gate starts, or while that waits with no seal.
    """
    files, history = Files(data, draft="first"), History()
    for rows, given in (history.decisions, decisions), (history.actions, actions):
        for row in given:
            if rows is history.decisions and row.number != history.total + 1:
                raise Malformed(f"decision {history.total + 1} is missing, and {row.number} is in its place")
            rows.recent.append(row)
            history.write_full_chunks(files)
    name = snapshot.write(files, gate.clock.index, history, gate.capture())
    seal = Seal(0, gate.clock.index, gate.clock.position, gate.digest, name, records.RULES, hands_over=True)
    with contextlib.closing(Folder(data / FOLDER)) as folder:
        replace_file(folder, _FIRST_SEAL, log_records.encode(seal))
    return seal


async def next_statement(
    member: str, attested: Attested, data: Path, files: Files, repair: Repair
) -> Attestation | None:
    """What a member that cannot fold the log should append now, to bring the hand-over closer."""
    if attested.rules is not None and attested.releases.get(member) != records.RULES:
        return Release(member, attested.epoch, records.RULES)
    own = None if attested.seals else _own_first_seal(data)
    if own and own.snapshot not in files:
        await asyncio.to_thread(files.look_again)  # Another process wrote it.
    for seal in filter(None, (*_proposed(attested), own)):
        if attested.votes.get(member) == seal:
            break
        with contextlib.suppress(Unavailable):  # Its only holder may have died since it voted.
            history, _ = await asyncio.to_thread(snapshot.parse, await repair.content(seal.snapshot))
            if await repair.fetch_all(history.chunk_names) and seal.snapshot in files:
                return Vote(member, attested.epoch, seal)
    return None


def _proposed(attested: Attested) -> list[Seal]:
    """Old gates must agree with each other. Of first seals, the earliest that can be fetched wins."""
    votes = [seal for seal in attested.votes.values() if seal.hands_over and seal.rules == records.RULES]
    return [seal for seal in votes if not attested.seals or votes.count(seal) > 1]


def _own_first_seal(data: Path) -> Seal | None:
    try:
        return log_records.decode(_SEAL, (data / FOLDER / _FIRST_SEAL).read_bytes())[0]
    except (FileNotFoundError, Malformed):
        return None
