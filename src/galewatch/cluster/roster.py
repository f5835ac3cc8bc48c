"""The machines that the log lists, in a file for the processes that do not read the log."""

import msgspec

from galewatch.cluster.config import LocalMachine, Machine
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
    def retired_names(self) -> set[str]:
        return {machine.name for machine in self.retired} - {machine.name for machine in self.machines}


def read(local_machine: LocalMachine) -> RosterFile:
    try:
        return msgspec.json.decode(local_machine.roster.read_bytes(), type=RosterFile)
    except (OSError, msgspec.DecodeError):
        return RosterFile(0, local_machine.cluster.machines)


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
    known += [local_machine.locate(machine) for machine in (*listed.machines, own) if machine.holds_log]
    return list(dict.fromkeys(known))


def locate(local_machine: LocalMachine, machine: Machine) -> Machine:
    """As `LocalMachine.locate`, unless the log retired the folder's entry and has that worker again.

    A copy of the cluster starts with the original's list, which has this machine at another address.
    """
    in_folder = local_machine.locate(machine)
    if in_folder == machine or machine.holds_log:
        return in_folder
    listed = read(local_machine)
    return machine if in_folder in listed.retired and local_machine.machine in listed.machines else in_folder
