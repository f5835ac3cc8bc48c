"""What a decider sends the commons at the end of a round, and what it is told about outages in return.

A `Result` holds changes only. The coordinator joins the results of all deciders in an order that does not
depend on how the targets are shared among them, so no list here needs to be in any order across targets.
"""

from typing import NamedTuple

import msgspec

from galewatch.evidence.causes import Culprit
from galewatch.evidence.deploys.doubts.losses import Loss
from galewatch.gate.decisions import Decided
from galewatch.gate.state.incidents import FailureChanges
from galewatch.gate.state.page_keys import Source
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.state_diff import EncodedRows
from galewatch.gate.view_changes import ViewChanges
from galewatch.policy.schema import Target
from galewatch.policy.world import Need


class PageChange(NamedTuple):
    """All that one source now has to tell a person. For an event there is no source."""

    source: Source | None
    requests: list[PageRequest]


class FinishedAction(NamedTuple):
    """An action that is done or has failed, for the receivers that get notices."""

    number: int
    id: str
    kind: str
    of: Target
    target: str
    state: str
    summary: str


class Excused(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An excuse that stands: the replicas blame `culprit` for the errors of a service's deploy."""

    culprit: Culprit
    kind: str
    """The kind of rollback that it holds back."""
    version: str = ""
    """The version that was deployed, if that is known."""


class OutageNews(msgspec.Struct, frozen=True, omit_defaults=True):
    """What every decider is told about outages, once a round."""

    recovered: list[tuple[Culprit, float]] = []
    """The culprits that are well again, and since when. Their excuses end."""
    has_real_outages: bool = False
    """Whether any outage holds back a real rollback. Without one, no service is covered."""
    covered: dict[Need, bool] = {}
    """For each of the last round's `Result.about_to_page`: whether an outage's page covers its service."""
    asked: list[Culprit] = []
    """The hosts and services that are about to page, unless this round's results say they are remedied."""


class Result(msgspec.Struct, omit_defaults=True, gc=False):
    """All that came of one round in one decider."""

    position: int
    decisions: list[Decided] = []
    rows: EncodedRows | None = None
    """The lasting rows that have changed, and the actions that have ended."""
    has_changed_actions: bool = False
    judged: list[tuple[int, str]] = []
    """Actions' outcomes, each after the number of its decision."""
    pages: list[PageChange] = []
    finished: list[FinishedAction] = []
    excuses: dict[str, Excused | None] = {}
    """By service, with None for an excuse that has ended."""
    remedied: list[Culprit] = []
    """Those of `OutageNews.asked` on which an action is being decided, is under way, or has just ended."""
    about_to_page: list[Need] = []
    """The bad deploys that will page, unless the next `OutageNews` says that they are covered."""
    losses: list[Loss] = []
    """Those of this round's `SilenceNews.while_firing` that are its own, and that no rollback explains."""
    failures: FailureChanges = {}
    open_slots: int = 0
    blocked: int = 0
    """These two count all of the decider's needs."""
    view_changes: ViewChanges | None = None


class SentResult(Result):
    """A result as the commons decodes it. The view's changes are only encoded again, so they stay raw."""

    view_changes: msgspec.Raw = msgspec.Raw()  # type: ignore[assignment]
