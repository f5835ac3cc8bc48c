"""The stored evidence of some series."""

import msgspec

from galewatch.evidence.allowance import Allowance
from galewatch.evidence.conditions.tables import StoredTable
from galewatch.evidence.deploys import backlog
from galewatch.evidence.deploys.ledger import Ledger
from galewatch.evidence.deploys.releases import Notice
from galewatch.evidence.deploys.unlisted import Gap, Newcomer, Rations
from galewatch.evidence.facts.absent import Absent
from galewatch.evidence.facts.early import Awaited, Dropped
from galewatch.evidence.facts.facts import Facts

COMMON = -1
"""In place of a partition, for what every shard holds alike."""


class Observed(msgspec.Struct, frozen=True):
    """Series and slots have the fleet's numbers, and come in their order."""

    tables: list[StoredTable] = []
    records: memoryview = memoryview(b"")
    """The tables' own bytes."""
    facts: dict[int, Facts] = {}
    notices: dict[int, tuple[Notice, ...]] = {}
    ledgers: dict[int, Ledger] = {}
    changes: memoryview = memoryview(b"")
    """Pairs of a series that has changed, and the position where it last did."""
    time: float = 0.0

    # What belongs to no series.
    awaited: list[Awaited] = []
    newcomers: list[Newcomer] = []
    verdict_turns: Allowance = msgspec.field(default_factory=backlog.new_turns)
    gaps: list[Gap] = []
    rations: Rations = msgspec.field(default_factory=Rations)
    dropped: list[Dropped] = []
    absent: list[Absent] = []


OBSERVED_BULK = "records", "facts", "notices", "ledgers", "awaited", "absent", "changes", "newcomers"
"""The fields that a capture may encode later."""
