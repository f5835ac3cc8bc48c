"""What executors ask of a gate."""

import msgspec

from galewatch.gate.records import SettingName, TroubleIncident, role_of
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.leftovers import Leftover
from galewatch.gate.state.page import Page
from galewatch.gate.state.pages import ActionNotice
from galewatch.gate.state.sites import Site
from galewatch.policy.sites.names import site_of
from galewatch.wire.rpc import Method


class WorkWanted(msgspec.Struct, frozen=True):
    machine: str
    after: int
    held: list[str]
    """The unfinished actions that this executor already follows."""
    through: int = 0
    """Unless 0, the gate answers as soon as it has applied this entry, though it may have no news."""


class ExecutorWork(msgspec.Struct, frozen=True):
    index: int
    position: int
    whole: bool
    """Whether `acts` is all of its unfinished actions, and not only the changes."""
    acts: list[ActionRecord]
    settings: dict[SettingName, str]
    paged_index: int
    """When its pages last changed."""
    zones: list[int]
    """Those whose executors can be expected to take their turns."""
    machines: int
    named_actuators: dict[str, SettingName] = {}
    """By kind."""
    time: float = 0.0
    """The log's, at `index`."""
    sites: dict[str, Site] | None = None
    """The named ones. None if they have not changed since the executor last asked."""

    @property
    def actuators(self) -> dict[SettingName, str]:
        return {name: value for name, value in self.settings.items() if role_of(name) == "actuator"}

    def actuator_for(self, kind: str, target: str = "") -> str:
        """As `Controls.actuator_for`, but empty if there is none."""
        sites = self.sites if kind not in self.named_actuators else None
        named = sites.get(site_of(target, sites)) if sites else None
        if named and (named.actuator or not named.is_set):
            return named.actuator or ""
        return self.settings.get(self.named_actuators.get(kind, "actuator"), "")


class PagesWanted(msgspec.Struct, frozen=True):
    machine: str
    index: int
    """How far the gate must have applied first."""
    keys: list[str] = []
    """Pages to list as its own, even if another machine now looks after them."""


class ReceiverEdit(msgspec.Struct, frozen=True):
    """A receiver's setting, or the pager's, and the position at which it was last set."""

    position: int
    setting: str


class ExecutorPages(msgspec.Struct, frozen=True):
    index: int
    own: list[Page]
    others: list[int]
    """The numbers of the pages that stand, and that other machines of its zone look after."""
    has_pager: bool = False
    is_reserve: bool = False
    """It is a log member whose zone has workers, and the workers of every zone have their turns first."""
    notices: dict[SettingName, list[ActionNotice]] = {}
    """The oldest that wait for each receiver that this machine looks after."""
    console: str | None = None
    edits: dict[SettingName, ReceiverEdit] = {}
    leftovers: dict[int, Leftover] = {}
    copied_in: int | None = None
    """As in `Controls`."""
    is_enlisted: bool = False
    troubles: list[TroubleIncident] = []
    """The logged incidents of this machine's troubles, and those of machines that have left the cluster."""


WORK: Method[WorkWanted, ExecutorWork] = Method("work", WorkWanted, ExecutorWork)
PAGES: Method[PagesWanted, ExecutorPages] = Method("pages", PagesWanted, ExecutorPages)
