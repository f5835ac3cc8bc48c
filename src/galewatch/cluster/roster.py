"""The machines that the log lists, in a file for the processes that do not read the log."""

import msgspec

from galewatch.cluster.config import Machine, Site
from galewatch.cluster.folder import write_json


class Roster(msgspec.Struct, frozen=True):
    index: int
    """Of a log entry at which this was the whole list. 0 if it is only the folder's."""
    machines: list[Machine]
    unmet: list[Machine] = []
    """Those that were added and have never answered as this cluster's. A copy may still be at the address."""
    retired: list[Machine] = []
    """Entries of this machine's folder that the log has listed, and no longer does. `write` fills it in."""


def read(site: Site) -> Roster:
    try:
        return msgspec.json.decode(site.roster.read_bytes(), type=Roster)
    except (OSError, msgspec.DecodeError):
        return Roster(0, site.cluster.machines)


def write(site: Site, roster: Roster) -> None:
    last = read(site)
    known = {*last.machines, *last.retired} if last.index else set()
    gone = known.difference(roster.machines)
    retired = [one for one in site.cluster.machines if one in gone]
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
