"""The machines that the log lists, in a file for the processes that do not read the log."""

from pathlib import Path

import msgspec

from galewatch.cluster.config import ROSTER, LocalMachine, Machine
from galewatch.cluster.folder import write_json

_RETIRED_MAX = 256
"""Besides the entries of this machine's folder. They are kept for peers, whose folders may be older."""


class RosterFile(msgspec.Struct, frozen=True):
    index: int
    """Of a log entry at which this was the whole list. 0 if it is only the folder's."""
    machines: list[Machine]
    unmet: list[Machine] = []
    """Those that were added and have never answered as this cluster's. A copy may still be at the address."""
    retired: list[Machine] = []
    """Entries that the log has listed and no longer does, the oldest first. `write` adds to them."""

    @property
    def departed(self) -> set[str]:
        """The machines that were removed or replaced, and have not been added again."""
        return {one.name for one in self.retired} - {one.name for one in self.machines}

    @property
    def retired_names(self) -> set[str]:
        """Those that are gone, and former members whose names now belong to workers."""
        members = {one.name for one in self.machines if one.holds_log}
        return self.departed | ({one.name for one in self.retired if one.holds_log} - members)


def read(local_machine: LocalMachine) -> RosterFile:
    return _in_file(local_machine.roster) or RosterFile(0, local_machine.cluster.machines)


def in_data(data: Path) -> RosterFile | None:
    return _in_file(data / ROSTER)


def _in_file(path: Path) -> RosterFile | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=RosterFile)
    except (OSError, msgspec.DecodeError):
        return None


def has_departed(local_machine: LocalMachine) -> bool:
    listed = in_data(local_machine.data)
    return listed is not None and local_machine.machine.name in listed.departed


def write(local_machine: LocalMachine, roster: RosterFile) -> None:
    last = read(local_machine)
    known = [*roster.retired, *last.retired, *last.machines] if last.index else roster.retired
    listed, in_folder = set(roster.machines), set(local_machine.cluster.machines)
    gone = [one for one in dict.fromkeys(known) if one not in listed]
    retired = [one for one in gone[:-_RETIRED_MAX] if one in in_folder] + gone[-_RETIRED_MAX:]
    write_json(local_machine.roster, msgspec.structs.replace(roster, retired=retired))


def members(local_machine: LocalMachine, listed: RosterFile | None = None) -> list[Machine]:
    """Returns the members that this machine knows of without asking the log. Its folder may be outdated."""
    listed, own = listed or read(local_machine), local_machine.machine
    retired = listed.retired_names
    known = [member for member in local_machine.cluster.log_machines if member.name not in retired]
    known += [locate(local_machine, one, listed) for one in (*listed.machines, own) if one.holds_log]
    return list({member.name: member for member in known}.values())


def locate(local_machine: LocalMachine, machine: Machine, listed: RosterFile | None = None) -> Machine:
    """Returns where to dial a machine that the log names. Every process goes by this, for every role.

    A folder may know it at another address, such as a proxy's. That counts until the log has retired it.
    """
    in_folder = next((one for one in local_machine.cluster.machines if one.name == machine.name), machine)
    in_folder = msgspec.structs.replace(in_folder, holds_log=machine.holds_log)
    if in_folder == machine or is_outdated(local_machine, in_folder, listed or read(local_machine)):
        return machine
    return in_folder


def is_outdated(local_machine: LocalMachine, in_folder: Machine, listed: RosterFile) -> bool:
    """Whether the log has had the folder's entry, in either role, and no longer has.

    A copy of the cluster starts with the original's list, which has this machine at another address.
    """

    def is_among(machine: Machine, entries: list[Machine]) -> bool:
        return machine.as_worker() in entries or machine.as_member() in entries

    is_retired = is_among(in_folder, listed.retired) and not is_among(in_folder, listed.machines)
    return is_retired and is_among(local_machine.machine, listed.machines)


def successors(local_machine: LocalMachine, listed: RosterFile) -> list[str]:
    """Returns the listed members that are none in the folder. A list that has any shows that a log exists."""
    founders = {member.name for member in local_machine.cluster.log_machines}
    return [one.name for one in listed.machines if one.holds_log and one.name not in founders]
