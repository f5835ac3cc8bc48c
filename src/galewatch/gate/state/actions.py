"""An action, from its commit to its end. `decider/lifecycle.py` moves it along."""

from typing import Literal

import msgspec

from galewatch.policy.items import WHOLE, Item
from galewatch.policy.schema import Params, Target
from galewatch.policy.world import Need, target_key

State = Literal["pending", "claimed", "done", "failed", "cancelled", "unknown", "shadow"]
Judgement = Literal["helped", "did_not_help", "unknown"]
"""An action's `outcome`."""

ATTEMPTS_MAX = 100
"""So that a log which has lost entries can settle every attempt that they may have held."""


def number_of(action: str) -> int:
    """Of the decision that an action's id ends in, or 0 if it is no such id."""
    number = action.rpartition("-")[2]
    return int(number) if number.isascii() and number.isdigit() and len(number) < 19 else 0


class ActionRecord(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    id: str
    number: int
    """Of its decision."""
    kind: str
    of: Target
    target: str
    params: Params
    by: str
    fence: int
    """Rises from each action on a target to the next. Once sent, only a namesake's action changes it."""
    position: int
    """Of its commit."""
    item: Item = WHOLE
    reverts: int | None = None
    """The position of the deploy that it rolls back."""
    known_bad: tuple[str, ...] = ()
    """The versions that it goes back past, all of which were seen to fail."""
    templates: dict[str, str] = {}
    """For a rollback, the service's `templates`, by which an actuator tells its versions apart."""
    cluster: str = ""
    """The Kubernetes cluster in which its target was discovered, if it was."""
    verb: str = ""
    """As the policy had it at the commit, so that an edit changes no attempt."""
    undoes: str = ""
    """The kind whose effect it takes back, if it is an undo."""
    undone: str = ""
    undone_params: Params = {}
    """The id and parameters of that kind's action, if one is in force."""
    ailed_ts: float = 0.0
    """If the agent took it for an item: of the last bad sample that it knew of. Otherwise 0."""
    decided_at: float = 0.0
    """The log time of its commit. 0 in one from a release up to 0.8.0."""
    state: State = "pending"
    attempt: int = 1
    releases: int = 0
    """How often a claimant gave its claim back, having sent nothing."""
    claimant: str | None = None
    actuator: str = ""
    """Where the present attempt was claimed for. No other may settle it."""
    started: bool = False
    """The target has said that it began."""
    reported_position: int = 0
    """Of an executor's latest word about it, which tells the others that somebody is at work."""
    abort: str = ""
    """Why it should go no further. If it turns out not to have run, it is cancelled."""
    blocked_since: float | None = None
    """Since when its note has said the same of something that holds it up."""
    settling: bool = False
    """Someone other than the claimant may have asked the target to void the attempt."""
    off_limits: bool = False
    """It comes from a restored log, so it may be another cluster's. Nobody may call its target about it."""
    ends_generation: int | None = None
    """Its target's refusal showed that this generation has lost entries. Executors ask for a new one."""
    never_ran: Literal["refused", "unsent"] | None = None
    is_turned_away: bool = False
    """The target answered 409 for good. It is settled only to learn whether a copy of that call had run."""
    approve_by: float | None = None
    awaits_from: int = 0
    """The position at which it began to await approval."""
    approved: bool = False
    waiting_since: float = 0
    """The log time of its commit, its approval or its first claim. Its wait for a start counts from here."""
    claimed_at: float = 0.0
    """The log time of its latest claim. Its deadline counts from here."""
    claimed_position: int | None = None
    """Where its latest claim was granted: at the end of the claim's round."""
    note: str = ""
    finished: float | None = None
    finished_position: int | None = None

    @property
    def key(self) -> str:
        return target_key(self.of, self.target)

    @property
    def may_hide_attempts(self) -> bool:
        """Whether lost entries may hold a later attempt. A new generation leaves it with no claimant."""
        return self.state in ("claimed", "unknown") and self.claimant is None and not self.started

    def may_run_despite(self, outcome: str, attempt: int) -> bool:
        """Whether news that one attempt did not run leaves open that a hidden one did."""
        is_of_one = outcome in ("refused", "unsent") or (outcome == "void" and attempt < ATTEMPTS_MAX)
        return is_of_one and self.may_hide_attempts

    @property
    def need(self) -> Need:
        return Need(self.kind, self.target)
