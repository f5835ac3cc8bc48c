"""What a partition tells the arbiter: what is true, and never what to do. Nothing flows the other way."""

import msgspec

from galewatch_compat.release_0_5_0.evidence.premises import Symptoms
from galewatch_compat.release_0_5_0.evidence.redeploys import Repeat
from galewatch_compat.release_0_5_0.evidence.releases import Notice
from galewatch_compat.release_0_5_0.gate.support import Tally
from galewatch_compat.release_0_5_0.policy.world import Need


class Level(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """All that the evidence and the votes say of one need. The default is that of a healthy target."""

    symptoms: Symptoms | None = None
    has_gone: bool = True
    """Its symptom is absent from every series. If not, it may still show on too few, or be unknown."""
    went_at: int = 0
    """The position of the last event that showed it gone. It may have come back before the next step."""
    is_blind: bool = False
    look_alike: str | None = None
    """Why a declared fact explains the symptom."""
    changed_at: int = 0
    """Where such a fact last changed, or a patch of the inventory may have made the premises hold."""
    notices: tuple[Notice, ...] = ()
    """For a rollback: the service's deploys."""
    repeats: tuple[Repeat, ...] = ()
    """The symptoms are void if one of these notices follows a rollback, which makes it a deploy."""
    tally: Tally | None = None
    """Left out while the votes agree and are merely too few."""

    @property
    def is_quiet(self) -> bool:
        """Neither side remembers such a level."""
        return self.has_gone and self.symptoms is None


QUIET = Level()


class Silence(msgspec.Struct, frozen=True):
    by_signal: dict[str, tuple[int, int]]
    """How many series have fallen silent, and how many were ever heard."""
    while_firing: list[tuple[str, str]]
    """The signal and subject of each series that fell silent while it fired."""


class Batch(msgspec.Struct):
    """What has changed since the last step."""

    levels: dict[Need, Level] = {}
    silent_hosts: dict[str, bool] = {}
    silence: Silence | None = None
