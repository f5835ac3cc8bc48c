"""An action, from its commit to its end. `arbiter/lifecycle.py` moves it along."""

from typing import Literal

import msgspec

from galewatch_compat.release_0_5_0.policy.schema import Params, Target
from galewatch_compat.release_0_5_0.policy.world import Need, target_key

State = Literal["pending", "claimed", "done", "failed", "cancelled", "unknown", "shadow"]


class Act(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    id: str
    number: int
    """Of its decision."""
    kind: str
    of: Target
    target: str
    params: Params
    by: str
    fence: int
    """Rises from each action to the next."""
    position: int
    """Of its commit."""
    reverts: int | None = None
    """The position of the deploy that it rolls back."""
    known_bad: tuple[str, ...] = ()
    """The versions that it goes back past, all of which were seen to fail."""
    state: State = "pending"
    attempt: int = 1
    releases: int = 0
    """How often a claimant gave its claim back, having sent nothing."""
    claimant: str | None = None
    actuator: str = ""
    """Where the present attempt was claimed for. No other may settle it."""
    started: bool = False
    """The target has said that it began."""
    abort: str = ""
    """Why it should go no further. If it turns out not to have run, it is cancelled."""
    settling: bool = False
    """Someone other than the claimant may have asked the target to void the attempt."""
    never_ran: Literal["refused", "unsent"] | None = None
    approve_by: float | None = None
    approved: bool = False
    waiting_since: float = 0
    """The log time of its commit, its approval or its first claim. Its deadline counts from here."""
    note: str = ""
    finished: float | None = None
    finished_position: int | None = None

    @property
    def key(self) -> str:
        return target_key(self.of, self.target)

    @property
    def need(self) -> Need:
        return Need(self.kind, self.target)
