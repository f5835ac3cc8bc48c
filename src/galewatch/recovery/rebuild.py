"""Writes a salvaged log into the cluster's folder, as the start of a new generation.

The data folders that it came from are not changed. `cluster.json` is written last, and until then no machine
takes any notice of the rest, so a recovery that was interrupted can simply be run again.
"""

import contextlib
import shutil
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from galewatch.cluster.config import Cluster, Machine, token_digest
from galewatch.cluster.folder import copy_tree, sync, write_cluster, write_file
from galewatch.errors import Malformed
from galewatch.gate.history import files
from galewatch.gate.records import Grant, NewGeneration, Purpose, Record, Revoke, pack_record
from galewatch.log import records
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger import joined
from galewatch.log.ledger.generation import successor
from galewatch.log.ledger.ledger import Members
from galewatch.log.ledger.tokens import EVERY_RIGHT, FIRST_TOKEN, name_a_successor
from galewatch.log.settings import LogSettings
from galewatch.log.storage.expired import EXPIRED
from galewatch.log.storage.survey import PROMISES, SNAPSHOT, Promises, open_name
from galewatch.log.storage.tail import Tail
from galewatch.recovery.install import listing
from galewatch.recovery.salvage import Salvage

AUTHOR = "recover"


def rebuild(
    folder: Path,
    cluster: Cluster,
    found: Salvage,
    token: str,
    revoke_tokens: bool,
    named: Sequence[Machine] = (),
) -> Cluster:
    """`token` works afterwards. It must be new, or one that `operators_grant` finds.

    `named` are the members that the folder had until now.
    """
    terms = [entry.term for remains in found.sources for entry in remains.unsealed.values()]
    known = found.generation, cluster.generation, *(found.members.forebears if found.members else ())
    members = successor(
        Members(cluster.log_machines), known, max(time.time(), max(found.last.term, *terms, 0) + 1)
    )
    cluster = msgspec.structs.replace(cluster, generation=members.generation)
    recovered = cluster.recovered_in(folder)
    shutil.rmtree(recovered, ignore_errors=True)
    for part in "data/log", "pending":
        (recovered / part).mkdir(parents=True)
    _write_log(
        recovered / "data" / "log",
        cluster,
        members,
        found,
        _orders(cluster, found, token, revoke_tokens, named),
    )
    _copy_derived(recovered / "data", found)
    listed = listing(recovered / "data")
    for machine in cluster.machines:
        write_file(recovered / "pending" / machine.name, listed * machine.holds_log)
    for path in recovered / "pending", recovered / "data", recovered, recovered.parent, folder:
        sync(path)
    write_cluster(folder, cluster, token)
    for earlier in set(recovered.parent.iterdir()) - {recovered}:
        shutil.rmtree(earlier)
    return cluster


def _orders(
    cluster: Cluster, found: Salvage, token: str, revoke_tokens: bool, named: Sequence[Machine]
) -> list[Record]:
    cause = (
        f"it was recovered from {len(found.sources)} data folder(s), "
        f"for certain up to position {found.committed.last}"
    )
    purpose: Purpose = "drill" if cluster.drill else "take_over"
    former = [] if cluster.drill else left_behind(found, cluster.machines, named)
    held = operators_grant(token, cluster, found)
    # No grant can have the first token's name. So if that one is kept, the others are revoked one by one.
    revokes_all = revoke_tokens and not (held and held.name == FIRST_TOKEN)
    orders: list[Record] = [
        NewGeneration(
            cluster.generation, cause, cluster.machines, revokes_all, former, purpose, author=AUTHOR
        )
    ]
    if revoke_tokens and not revokes_all and (table := found.tokens):
        names = dict.fromkeys([*table.granted, *(login.name for login in table.logins.values())])
        orders += [Revoke(name, author=AUTHOR) for name in names]
    if revokes_all or held is None:
        name = held.name if held else name_a_successor()
        orders.append(
            Grant.of(name, token_digest(token), held.rights if held else EVERY_RIGHT, author=AUTHOR)
        )
    return orders


def left_behind(found: Salvage, machines: list[Machine], named: Sequence[Machine] = ()) -> list[Machine]:
    """The members whose addresses none of these machines has, if they are enough to go on as a cluster.

    The log and the folder each name members, and either may be the newer, so both count.
    """
    taken = {(machine.host, machine.port) for machine in machines}
    former: list[Machine] = []
    for members in filter(None, (found.members, Members(list(named)))):
        left = [member for member in members.machines if (member.host, member.port) not in taken]
        former += left if len(left) >= members.majority else []
    return list(dict.fromkeys(former))


def operators_grant(token: str, cluster: Cluster, found: Salvage) -> Grant | None:
    """The grant under which the recovered log shows that this token is an admin's, and has no expiry.

    One that the log does not hold may have been granted after its end, or revoked before. Neither is kept.
    """
    if (table := found.tokens) is None:
        return None
    first = [Grant.of(FIRST_TOKEN, cluster.first_token_digest, EVERY_RIGHT)] * (not table.is_first_revoked)
    grants = (one for one in (*first, *table.granted.values()) if one.digest == token_digest(token))
    return next((grant for grant in grants if grant.is_lasting_admin), None)


def _write_log(
    target: Path, cluster: Cluster, members: Members, found: Salvage, orders: list[Record]
) -> None:
    """The new entries' term is the generation's number, which is above any term of the lost history."""
    for sealed, path in found.sealed.items():
        if isinstance(path, Path):
            copy_tree(path, target / sealed.name)
        else:
            write_file(target / sealed.name, path.read_bytes())
    if found.ledger.last.index:
        write_file(target / SNAPSHOT, found.ledger.snapshot())
    if found.expired.index:
        write_file(target / EXPIRED, records.encode(found.expired))
    tail = Tail(found.ledger.last, LogSettings())
    for entry in found.tail:
        tail.append(entry)
    payloads = [(Kind.RECORD if number else Kind.STOP, pack_record(one)) for number, one in enumerate(orders)]
    for kind, payload in (*payloads, (Kind.MEMBERS, msgspec.msgpack.encode(members))):
        last = tail.last
        tail.append(
            Entry(
                last.index + 1,
                cluster.generation,
                last.last + 1,
                1,
                last.time,
                last.steady,
                kind,
                [],
                [],
                payload,
            )
        )
    for start, stop in zip(tail.segment_starts, [*tail.segment_starts[1:], tail.last.index + 1], strict=True):
        if entries := tail.between(start - 1, stop - 1):
            write_file(target / open_name(start), b"".join(map(records.encode, entries)))
    promises = Promises(cluster.lineage, cluster.generation)
    if found.ledger.may_join or any(map(joined.allows_joining, found.tail)):
        promises = promises.barring_earlier_releases()
    write_file(target / PROMISES, records.encode(promises))


def _copy_derived(target: Path, found: Salvage) -> None:
    """Seals are named by their content, so every folder's sound ones are pooled."""
    seals = target / files.FOLDER
    seals.mkdir()
    for path in (path for remains in found.sources for path in (remains.data / files.FOLDER).glob("*")):
        if not (seals / path.name).exists():
            with contextlib.suppress(Malformed):
                files.unpack(path.name, packed := path.read_bytes())
                write_file(seals / path.name, packed)
    if found.old_gate:
        copy_tree(found.old_gate, target / "gate")
