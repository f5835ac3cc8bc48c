"""What the gate hands to its process after folding some entries."""

from dataclasses import dataclass, field
from typing import NamedTuple

from galewatch.evidence.samples import Samples
from galewatch.gate.actions import Act
from galewatch.gate.decisions import Decision
from galewatch.policy.catalog import Naming
from galewatch.policy.topology import ClosedEpoch
from galewatch.policy.world import Edit, Need


class Step(NamedTuple):
    """An entry that changed the lasting state."""

    index: int  # type: ignore[assignment]
    digest: str
    rows: bytes
    """Encoded `lasting.Rows`."""
    is_awaited: bool
    """It decided something or changed an action, so it is marked at once and held back until then."""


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
    named: list[tuple[int, list[Naming]]] = field(default_factory=list)
    """Each new version of the catalog that named slots, with those names."""
    catalog_reshaped: bool = False
    """It has grown, begun an epoch or met a new policy, so `named` is not all that happened to it."""
    closed_catalogs: list[ClosedEpoch] = field(default_factory=list)
    paged: bool = False
    ordered: bool = False
    """Whether the controls, the machines or the policy may have changed. A patch does not set it."""
