"""`galewatch backup`, and `galewatch recover`: a working cluster from the data folders that are left."""

import contextlib
import secrets
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from typer import Argument, Option

from galewatch.actuators import credentials
from galewatch.cluster.config import ZONES, Chart, Cluster, Machine, load_cluster
from galewatch.cluster.folder import check_machines, client_token, parse_machines, prepare_certificates
from galewatch.errors import InvalidInput
from galewatch.executor.settings import credential_files
from galewatch.gate.state.sites import without_outlets
from galewatch.log.archive import archive
from galewatch.log.entries import Entry
from galewatch.log.ledger.ledger import Members
from galewatch.recovery.backup import back_up
from galewatch.recovery.lock import locked
from galewatch.recovery.logged import LoggedCluster, logged_in
from galewatch.recovery.rebuild import left_behind, operators_grant, rebuild
from galewatch.recovery.remains import Remains
from galewatch.recovery.salvage import Salvage, salvage

_LOST = """\
May be lost: whatever the cluster acknowledged after position {position}, of {when}.
  - Evidence and decisions. Their positions and numbers will be used again.
  - The record of actions that ran. The fleet may have drains and throttles that nobody will undo.
  - Holds, modes, settings, policies, inventories, and new or revoked tokens.
  - The record of pages. An incident that was opened at PagerDuty since then stays open: once you have
    resumed, resolve by hand each one whose page `galewatch status` does not list.
These folders do not show that any later entry was committed. Those that they hold are kept, but if
their members were cut off, the others may have given the same positions to other entries.
If these are the last disks of three members that were ready, and not backups, they lack nothing."""
_DRILL = """\
This is a drill: its actuators, pager, receivers and archive are unset, so it acts on nothing, pages nobody,
and only reads what the original has archived.
To replace the original, run the same command with --take-over."""
_FROM_A_DRILL = """\
These folders hold a drill's log, in which the actuators, pager, receivers and archive were unset, and they
stay so. To keep the original's, recover from its backup, or from the drill's DATA/before-* folders."""


def backup(
    data: Annotated[Path, Argument(metavar="DATA", help="A log member's data folder. It may be running.")],
    target: Annotated[Path, Argument(metavar="BACKUP", help="A folder that does not exist yet.")],
    folder: Annotated[
        Path | None,
        Option(
            "--cluster",
            "-c",
            envvar="GALEWATCH_CLUSTER",
            help="The machine's folder, which has its witness. By default, the one whose data/ holds DATA.",
        ),
    ] = None,
    accept_gaps: Annotated[
        bool, Option("--accept-gaps", help="Copy it although it lacks history that no member has any more.")
    ] = False,
) -> None:
    """Copy a log member's data as it is at one moment, for `recover`."""
    back_up(data, target.resolve(), [folder] if folder else [], accept_gaps)
    typer.echo(f"Wrote {target}. Copy the machine's secrets/ into it, if it has one.")


def recover(
    folder: Annotated[Path, Argument(metavar="DIR", help="The cluster's folder, which is rewritten.")],
    data: Annotated[
        list[Path],
        Option(
            exists=True, file_okay=False, help="A log member's data folder, or a backup of one. Give all."
        ),
    ],
    node: Annotated[
        list[str] | None,
        Option(metavar="NAME=HOST:PORT", help="Every machine, as for init. By default, those in DIR."),
    ] = None,
    revoke_tokens: Annotated[
        bool | None,
        Option(
            "--revoke-tokens/--keep-tokens",
            help="Whether all tokens end. With --yes alone, all do but the one in DIR's client.json, "
            "which a drill replaces too.",
        ),
    ] = None,
    take_over: Annotated[
        bool | None,
        Option(
            "--take-over/--drill",
            help="Whether it replaces the original, or is a drill, which has no actuator, pager or receiver. "
            "By default it is a drill if three or more log machines get new addresses, "
            "or the data is a drill's.",
        ),
    ] = None,
    yes: Annotated[bool, Option("--yes", help="Accept the loss without being asked.")] = False,
) -> None:
    """Make a working cluster from the disks that are left. Stop every machine first."""
    paths = list(dict.fromkeys(path.resolve() for path in data))
    with contextlib.ExitStack() as locks:
        for path in {*paths, *(path.resolve() for path in folder.glob("data/*/"))}:
            locks.enter_context(locked(path))
        remains = [Remains.read(path) for path in paths]
        old = _load(folder, remains)
        found = salvage(remains, taken_over=0 if old.drill else old.generation)
        logged = logged_in(found)
        machines = _machines(folder, old, node, logged, found)
        tls = old.tls or not all(machine.on_loopback for machine in machines)
        typer.echo(_report(found, machines, logged))
        # The record of a drill's purpose may have expired, or be only in its archive.
        was_drill = found.is_drill or (bool(old.drill) and found.generation >= old.generation)
        named = [] if old.drill else old.log_machines
        seems_drill = (
            was_drill or bool(old.drill and found.drills) or bool(left_behind(found, machines, named))
        )
        is_drill = seems_drill if take_over is None else not take_over
        if is_drill or was_drill:
            typer.echo(_DRILL if is_drill else _FROM_A_DRILL)
        if not yes:
            typer.confirm("Accept that loss, and rewrite the folder?", abort=True)
        if revoke_tokens is None and not yes:
            question = "A token that was revoked since then would work again. Revoke all, and make a new one?"
            revoke_tokens = typer.confirm(question, default=True)
        former = client_token(folder, old)
        # A drill may get an address that the original's clients still have, so by default it shares no token.
        may_keep = revoke_tokens is False or (revoke_tokens is None and (was_drill or not is_drill))
        is_kept = may_keep and operators_grant(former, old, found) is not None
        revoke_tokens = revoke_tokens if may_keep else True
        token = former if is_kept else secrets.token_urlsafe(32)
        chart = (Chart.of(machines) or msgspec.UNSET) if node else old.chart
        cluster = msgspec.structs.replace(old, machines=machines, tls=tls, chart=chart)
        cluster = _as_drill(cluster, found, logged) if is_drill else _as_take_over(cluster)
        new_authority = prepare_certificates(folder, cluster)
        cluster = rebuild(folder, cluster, found, token, revoke_tokens is not False, named)
    if is_drill:
        logged.settings = without_outlets(logged.settings)
    for complaint in _gather_credentials(folder, paths, logged):
        typer.echo(complaint)
    typer.echo(f"Rewrote {folder} as generation {cluster.generation}. Start all five log machines from it.")
    typer.echo("The cluster will be stopped. Compare it with the fleet, and then run `galewatch resume`.")
    if revoke_tokens:
        typer.echo("Every old token is revoked. client.json has a new one: make others with `token create`.")
    elif revoke_tokens is None:
        typer.echo("Every token is revoked but the one in client.json. Make others with `token create`.")
    else:
        typer.echo(
            "Tokens are as they were at that position: check `galewatch token list`, and revoke again."
        )
    if not (revoke_tokens or is_kept):
        typer.echo("client.json has a new token: the log does not show that its old one could still operate.")
    if new_authority:
        typer.echo("There is a new certificate authority: give every client the new ca.pem.")
    if is_drill:
        typer.echo(_DRILL)
    else:
        reach = "cannot reach the new ones" if new_authority else "stand down only if they reach a new one"
        typer.echo(f"Old machines {reach}. Keep them off, or change the actuator's credentials.")


def _as_drill(cluster: Cluster, found: Salvage, logged: LoggedCluster) -> Cluster:
    archives = found.ledger_at_end().archives
    addresses = {archives.current, *archives.former, cluster.archive, logged.settings.get("archive")}
    addresses.update(cluster.originals_archives or ())
    members = found.members or Members([])
    signs = {*(cluster.originals_signs or ()), *archive.signs_of(members)}
    return msgspec.structs.replace(
        cluster,
        drill=True,
        actuator=None,
        pager=None,
        originals_archives=sorted(filter(None, addresses)),
        originals_signs=sorted(signs),
    )


def _as_take_over(cluster: Cluster) -> Cluster:
    unset = msgspec.UNSET
    return msgspec.structs.replace(cluster, drill=unset, originals_archives=unset, originals_signs=unset)


def _load(folder: Path, remains: list[Remains]) -> Cluster:
    """If the folder is lost too, the log holds all of it but the secrets, which are made anew."""
    named = [one.cluster for one in remains if one.cluster]
    if named and not (folder / "cluster.json").exists():
        cluster = Cluster(1, named[0], [], secrets.token_urlsafe(32), secrets.token_urlsafe(32), tls=False)
    else:
        cluster = load_cluster(folder)
    for one in remains:
        if one.cluster not in (None, cluster.id):
            raise InvalidInput(f"{one.data} belongs to cluster {one.cluster}, not to {cluster.id}")
    return cluster


def _machines(
    folder: Path, old: Cluster, addresses: list[str] | None, logged: LoggedCluster, found: Salvage
) -> list[Machine]:
    """DIR is rewritten at every change, so it may be newer than a backup. A machine's copy of it is newer
    only if a recovery wrote it since."""
    if addresses:
        machines = parse_machines(addresses)
    elif (folder / "client.json").exists() and old.machines:
        machines = old.machines
    else:
        in_folder = {one.name: one for one in old.machines if old.generation > found.generation}
        listed = [in_folder.get(name, one) for name, one in logged.machines.items()]
        machines = listed or old.machines or (found.members.voters if found.members else [])
    check_machines(machines)
    if sum(machine.holds_log for machine in machines) != ZONES:
        raise InvalidInput(f"the folder does not list {ZONES} log machines: give --node for every machine")
    return machines


def _report(found: Salvage, machines: list[Machine], logged: LoggedCluster) -> str:
    lines = [f"Using {one.data}, which reaches position {one.latest().last.last}." for one in found.sources]
    lines += [
        f"Ignoring {one.data}, which is from before a later recovery or restore." for one in found.outdated
    ]
    lines += [f"Ignoring {one.data}, which is a drill's." for one in found.drills]
    lines += [
        f"Lost: positions {first} to {last}, of which no sound copy is here." for first, last in found.holes
    ]
    lines += [
        f"Lost, unless the archive has it: {chunk}, of which no sound copy is here."
        for chunk in found.lost_history
    ]
    lines += [
        f"Damaged: {path} goes on beyond the log's end, but cannot be read. Unless a power cut tore it, "
        "acknowledged entries are lost, whichever disks these are. Add another member's folder."
        for one in found.sources
        for path, index in one.damaged.items()
        if index >= found.last.index
    ]
    if found.ends_before_hand_over:
        lines.append(
            "Lost: all that came after the upgrade's hand-over, since these folders hold no seal from after "
            "it. To keep that, add the data folder or a backup of a member that was upgraded."
        )
    lines.append(f"The log ends at position {found.last.last}, on {_when(found.last)}.")
    lines.append(_LOST.format(position=(committed := found.committed).last, when=_when(committed)))
    lines.append("Machines: " + " ".join(f"{one.name}={one.host}:{one.port}" for one in machines))
    if dropped := logged.machines.keys() - {one.name for one in machines}:
        lines.append(f"Left out, although the log lists them: {' '.join(sorted(dropped))}")
    members = {name for name, one in logged.machines.items() if one.holds_log}
    if promoted := [one.name for one in machines if one.name in members and not one.holds_log]:
        lines.append(
            f"Workers, although the log lists them as members: {' '.join(promoted)}. If healing has replaced "
            "a member that is named above, give --node for every machine: the first start needs all five."
        )
    return "\n".join(lines)


def _when(entry: Entry) -> str:
    return f"{datetime.fromtimestamp(entry.time, UTC):%Y-%m-%d at %H:%M:%S} UTC"


def _gather_credentials(folder: Path, paths: list[Path], logged: LoggedCluster) -> list[str]:
    """Into DIR, from backups and from the folders that hold the data folders. It says which are missing."""
    places = [place for path in paths for place in (path, path.parent.parent)]
    complaints = []
    for name, setting in credential_files(logged.settings).items():
        for place in places:
            with contextlib.suppress(InvalidInput):
                credentials.keep(folder, credentials.read(place, name))
        if not (path := folder / "secrets" / name).exists():
            complaints.append(
                f"{path} is missing, so the {setting} cannot be reached. Copy it from a machine's secrets/ "
                f"before you make the bundles, or run `galewatch settings set {setting}` after the start."
            )
    return complaints
