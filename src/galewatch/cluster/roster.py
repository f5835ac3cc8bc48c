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


def read(site: Site) -> Roster:
    try:
        return msgspec.json.decode(site.roster.read_bytes(), type=Roster)
    except (OSError, msgspec.DecodeError):
        return Roster(0, site.cluster.machines)


def write(site: Site, roster: Roster) -> None:
    write_json(site.roster, roster)
