"""The machines that the log lists, in a file for the processes that do not read the log."""

import msgspec

from galewatch.cluster.config import Machine, Site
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


def read(site: Site) -> RosterFile:
    try:
        return msgspec.json.decode(site.roster.read_bytes(), type=RosterFile)
    except (OSError, msgspec.DecodeError):
        return RosterFile(0, site.cluster.machines)


def write(site: Site, roster: RosterFile) -> None:
    last = read(site)
    known = [*roster.retired, *last.retired, *last.machines] if last.index else roster.retired
    listed, in_folder = set(roster.machines), set(site.cluster.machines)
    gone = [one for one in dict.fromkeys(known) if one not in listed]
    retired = [one for one in gone[:-_RETIRED_MAX] if one in in_folder] + gone[-_RETIRED_MAX:]
    write_json(site.roster, msgspec.structs.replace(roster, retired=retired))


def locate(site: Site, machine: Machine) -> Machine:
    """As `Site.locate`, unless the log has retired the folder's entry, and has a worker of that name again.

    A copy of the cluster starts with the original's list, which has this machine at another address.
    """
    in_folder = site.locate(machine)
    if in_folder == machine or machine.holds_log:
        return in_folder
    listed = read(site)
    return machine if in_folder in listed.retired and site.machine in listed.machines else in_folder
