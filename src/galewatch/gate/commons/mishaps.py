"""What the commons does when the log or a gate has had a mishap. It pages, and may stop all actions."""

from collections.abc import Callable, Iterable

from galewatch.gate import messages as commands
from galewatch.gate.commons.paging.pages import Pages
from galewatch.gate.state.memory import Memory
from galewatch.gate.state.page_keys import PageKey
from galewatch.gate.state.pages import PageRequest
from galewatch.policy.world import Need

FAILURES_TO_HALT, FAILURES_WITHIN_S = 3, 3600.0


class Mishaps:
    def __init__(self, memory: Memory, pages: Pages) -> None:
        self._clock, self._controls, self._totals = memory.clock, memory.controls, memory.totals
        self._pages = pages

    def note_absence(self, absence: commands.Absence) -> None:
        """Pages, since only a person can tell a power cut from members that were put back from snapshots."""
        self._totals.away_from, away_s = absence.began, absence.lasted_s
        if absence.is_paged:
            span = f"{away_s:.0f} seconds" if away_s < 120 else f"{away_s / 60:,.0f} minutes"
            summary = (
                f"The log has nothing from the {span} before position {self._clock.position}."
                " If its machines were only down, all is well. If they were put back from snapshots, every"
                " later stop, hold and action is forgotten: run `galewatch stop`, and check the fleet"
            )
            self._pages.notify(PageRequest(PageKey("away"), summary, {}))

    def set_aside(self, skip: commands.Skip, stop: Callable[[PageKey, str], None]) -> None:
        """Calls `stop` with a page's key and a reason, unless only one report is lost.

        A lost report costs its session. Anything else stops all actions, since nobody knows what was missed.
        So does a second failure, and a third halts the gate: the fault is then more likely in its state than
        in the entries. Nothing is decided here, because that may be what failed.
        """
        controls, now, key = (
            self._controls,
            self._clock.steady,
            PageKey("set aside", detail=str(skip.position)),
        )
        earlier = [then for then in controls.set_aside_at if now - then < FAILURES_WITHIN_S]
        controls.set_aside_at = (*earlier, now)[-FAILURES_TO_HALT:]
        cause = f"the entry at position {skip.position} could not be handled, and was set aside"
        if skip.has_lost_facts:
            cause += ". Any facts and deploy notices in it could not be read: send them again first"
        if skip.is_report and not earlier:
            self._pages.notify(PageRequest(key, f"A report was lost: {cause}", {}))
            return
        if controls.is_halted or len(controls.set_aside_at) == FAILURES_TO_HALT:
            controls.fails_while_halted, controls.is_halted = controls.is_halted, True
            cause += ". The gates keep failing, so they decide nothing. Undo any recent edit first"
        stop(key, cause)
        controls.unseen_stop = self._clock.index

    def page_for_unwatched(self, still_ailing: Iterable[Need]) -> None:
        """Pages for each symptom that outlasted a halt, since its veto may be for an earlier fault."""
        for kind, target in still_ailing:
            summary = (
                f"{kind} is vetoed on {target}, and the halted gates may have missed a recovery."
                f" If its symptom is a new one, run `galewatch release {target} --kind {kind}`"
            )
            self._pages.notify(PageRequest(PageKey("unwatched", kind, target), summary, {"target": target}))

    def page_for_upgrade(self) -> None:
        """Tells a person, once, of whatever an upgrade has left for people to do."""
        controls = self._controls
        if count := controls.inherited_vetoes:
            controls.inherited_vetoes = 0
            summary = (
                f"Vetoes from before the upgrade no longer end when their symptoms go, and there are {count}."
                " `galewatch status` lists them. Release those whose targets have been repaired"
            )
            self._pages.notify(PageRequest(PageKey("inherited_vetoes"), summary, {}))
        if names := controls.forgotten_members:
            controls.forgotten_members = ()
            summary = (
                f"An earlier release recovered this cluster from {', '.join(names)}, and did not record"
                " whether as a drill. They are no longer stopped from here. If this cluster replaces them,"
                " wipe them or change the actuator's credentials. If it is a drill, unset its actuators,"
                " pager and receivers"
            )
            self._pages.notify(PageRequest(PageKey("former_members"), summary, {}))
