"""What the gate hands to its process after folding some entries."""

from dataclasses import dataclass, field
from typing import NamedTuple

from galewatch.evidence.frames.samples import Samples
from galewatch.gate.decisions import Decision
from galewatch.gate.state.actions import Act
from galewatch.gate.state.memory import Retracted
from galewatch.policy.topology import ClosedEpoch, Touched
from galewatch.policy.world import Edit, Need


class Step(NamedTuple):
    """An entry that changed the lasting state."""

    index: int  # type: ignore[assignment]
    digest: str
    rows: bytes
    """Encoded `lasting.Rows`."""
    is_awaited: bool
    """It decided something or changed an action, so it is marked at once and held back until then."""


class Revision(NamedTuple):
    """A patch or a new policy, as those who name and number series must hear of it."""

    log_index: int
    catalog_version: int
    touched: Touched | None
    """None for a policy."""


@dataclass
class Output:
    """What applying some entries changed."""

    samples: list[Samples] = field(default_factory=list)
    decisions: list[tuple[Decision, bytes, str]] = field(default_factory=list)
    acts: dict[str, Act] = field(default_factory=dict)
    targets: set[str] = field(default_factory=set)
    needs: set[Need] = field(default_factory=set)
    steps: list[Step] = field(default_factory=list)
    edits: list[Edit] = field(default_factory=list)
    retractions: list[Retracted] = field(default_factory=list)
    revisions: list[Revision] = field(default_factory=list)
    closed_catalogs: list[ClosedEpoch] = field(default_factory=list)
    paged: bool = False
    ordered: bool = False
    """Whether the controls, the machines or the policy may have changed. A patch does not set it."""
