"""The stored evidence of some series."""

from collections import defaultdict

import msgspec

from galewatch.evidence.answers import Answers
from galewatch.evidence.conditions.labels import Kept
from galewatch.evidence.conditions.tables import StoredTable
from galewatch.evidence.deploys.releases import DeployNotice
from galewatch.evidence.deploys.storage.ledger import VersionLedger
from galewatch.evidence.deploys.storage.ledgers import CalmMoves
from galewatch.evidence.deploys.storage.unlisted import Gap, Newcomer
from galewatch.evidence.facts.absent import Absent
from galewatch.evidence.facts.early import Awaited, Dropped, partition_of_key
from galewatch.evidence.facts.facts import Facts
from galewatch.evidence.fleet import FleetView
from galewatch.evidence.rations import COMMON, Account
from galewatch.evidence.rosters import Roster

__all__ = ["COMMON", "OBSERVED_BULK", "Observed"]


class Observed(msgspec.Struct, frozen=True):
    """Series and slots have the fleet's numbers, and come in their order."""

    tables: list[StoredTable] = []
    records: memoryview = memoryview(b"")
    """The tables' own bytes."""
    facts: dict[int, Facts] = {}
    notices: dict[int, tuple[DeployNotice, ...]] = {}
    ledgers: dict[int, VersionLedger] = {}
    changes: memoryview = memoryview(b"")
    """Pairs of a series that has changed, and the position where it last did."""
    time: float = 0.0
    labels: dict[int, Kept] = {}
    clusters: dict[int, tuple[int, ...]] = {}
    """The marks of the clusters that each series has come from."""
    moves: dict[int, CalmMoves] = {}
    """They come on top of `ledgers`."""
    rosters: dict[int, Roster] = {}

    # What belongs to no series.
    awaited: list[Awaited] = []
    newcomers: list[Newcomer] = []
    gaps: list[Gap] = []
    dropped: list[Dropped] = []
    absent: list[Absent] = []
    accounts: list[Account] = []
    view: FleetView | None = None
    answers: Answers = {}

    def rooms(self) -> dict[int, "Observed"]:
        """What belongs to no series, by partition."""
        parts = defaultdict(
            lambda: Observed(time=self.time),
            {COMMON: Observed(time=self.time, view=self.view, answers=self.answers)},
        )
        for field in "awaited", "absent":
            for one in getattr(self, field):
                getattr(parts[partition_of_key(one.key)], field).append(one)
        for field in "newcomers", "gaps", "dropped", "accounts":
            for one in getattr(self, field):
                getattr(parts[one.partition], field).append(one)
        return dict(parts)

    def with_rooms(self, more: "Observed") -> "Observed":
        fields = "awaited", "absent", "newcomers", "gaps", "dropped", "accounts"
        both = {field: getattr(self, field) + getattr(more, field) for field in fields}
        return msgspec.structs.replace(
            self, view=more.view or self.view, answers=more.answers or self.answers, **both
        )


OBSERVED_BULK = (
    "records",
    "facts",
    "notices",
    "ledgers",
    "moves",
    "awaited",
    "absent",
    "changes",
    "newcomers",
    "labels",
    "clusters",
)
"""The fields that a capture may encode later."""
