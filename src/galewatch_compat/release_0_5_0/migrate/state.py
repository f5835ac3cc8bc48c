"""From 0.4.0's gate at the hand-over to today's."""

import msgspec
from msgspec.structs import replace

from galewatch_compat.release_0_5_0.gate.arbiter.arbiter import ArbiterState
from galewatch_compat.release_0_5_0.gate.arbiter.cases import Case
from galewatch_compat.release_0_5_0.gate.arbiter.sequence import Totals
from galewatch_compat.release_0_5_0.gate.controls import Controls
from galewatch_compat.release_0_5_0.gate.gate import Checkpoint, Gate
from galewatch_compat.release_0_5_0.gate.memory import Memory
from galewatch_compat.release_0_5_0.gate.pages import Cause, PageState
from galewatch_compat.release_0_5_0.gate.partition.partition import PartitionState
from galewatch_compat.release_0_5_0.gate.records import Setting
from galewatch_compat.release_0_5_0.migrate import evidence
from galewatch_compat.release_0_5_0.migrate.bounds import Bounded, within_bounds
from galewatch_compat.release_0_5_0.migrate.old_gate.gate import OldGate
from galewatch_compat.release_0_5_0.migrate.replay import Replayed
from galewatch_compat.release_0_5_0.migrate.settings import Settings
from galewatch_compat.release_0_5_0.migrate.targets import TargetConverter
from galewatch_compat.release_0_5_0.policy.world import split_key

AUTHOR = "the upgrade"
NOWHERE = "unknown"
"""In place of an actuator, so that no executor asks one about the action."""
_PLACES_SHOWN = 5


def convert(replayed: Replayed, recovered: evidence.Recovered) -> Gate:
    """Votes and open slots are not kept: the replicas vote again.

    It decides nothing. Every target is due at the first step, when the arbiter has heard the evidence.
    """
    old = replayed.gate
    bounded, clock = within_bounds(old.world, old.memory.policy_text), old.clock
    world, converter = bounded.world, TargetConverter(replayed, bounded.world)
    memory = _memory(old, bounded.policy_text)
    for hold, position in converter.vetoes():
        memory.controls.hold(hold, position)
    targets = {key: converter.state(key, dossier) for key, dossier in old.memory.dossiers.items()}
    # A need that is still blocked has had its decision, and does not get another.
    cases = {
        need: Case(rests="blocked", wake_at=clock.time)
        for need, case in old.slots.cases.items()
        if case.rests == "blocked"
    }
    due = {need for series, _ in old.seen.cells for need in world.needs_reading(series)}
    due.update(need for key in targets for need in world.needs_on(*split_key(key)))
    observed = evidence.convert(world, old.seen.save(), clock.time, recovered)
    partition = PartitionState(observed, due=sorted(due), time=clock.time)
    saved = Checkpoint(2, world.pack(), memory, partition, ArbiterState(targets, cases))
    gate = Gate(msgspec.msgpack.encode(saved))
    _report(gate, old, bounded)
    return gate


def _memory(old: OldGate, policy_text: str) -> Memory:
    was, totals = old.memory, old.memory.totals
    was.roster.end_sessions()
    return Memory(
        cluster=was.cluster,
        digest=totals.digest,
        policy_text=policy_text,
        clock=was.clock,
        roster=was.roster,
        controls=msgspec.convert(was.controls, Controls, from_attributes=True),
        totals=Totals(totals.slots, totals.decisions, totals.digest, fence=totals.decisions),
        pages=_pages(old),
        requests=was.requests,
        retractions=was.retractions,
        chores_steady=was.chores_steady,
    )


def _pages(old: OldGate) -> PageState:
    """A page about an unfinished action stands until that ends. Any other is listed for its hour."""
    state, clock = PageState(), old.clock
    for key, page in old.memory.totals.pages.items():
        state.raised += 1
        page = replace(page, number=state.raised, time=clock.time - (clock.steady - page.steady))
        if key.startswith(("approve ", "unknown ", "overdue ")):
            if act := old.actions.live.get(page.details.get("action", "")):
                state.sources.setdefault(f"target {act.key}", []).append(key)
            else:
                page = replace(page, resolved=True)
        state.listed[key] = page
    return state


def take_settings(gate: Gate, settings: Settings) -> None:
    """0.4.0 did not log where a claim was sent. That is known only if its machine had the usual actuator."""
    for name, value in settings.values.items():
        gate.arbiter.orders.obey(Setting(name, value, author=AUTHOR))
        if value:
            gate.memory.controls.founded_with[name] = value
    for act in list(gate.arbiter.targets.live.values()):
        if act.state != "pending":
            claimant = (act.claimant or "").rsplit("/", 2)[0]
            actuator = settings.only_actuator if claimant in settings.compared else None
            note = "nobody knows which actuator it was sent to"
            lost = replace(act, state="unknown", actuator=NOWHERE, note=note)
            gate.arbiter.targets.put_act(replace(act, actuator=actuator) if actuator else lost)
    for name, who in settings.disputes.items():
        _stop(
            gate,
            f"the machines' cluster.json files disagree about the {name} ({who}). See `galewatch settings`",
        )


def _report(gate: Gate, old: OldGate, bounded: Bounded) -> None:
    if bounded.lowered:
        summary = f"The upgrade cut these down to their limits: {_some(bounded.lowered)}. Check the policy"
        gate.arbiter.pages.notify(Cause("upgrade limits", summary, {}))
    if bounded.dropped:
        _stop(gate, f"the policy has lost what is beyond this release's limits: {_some(bounded.dropped)}")
    if old.failed_at:
        _stop(gate, f"0.4.0's gate fails on the entry at position {old.failed_at[0]}")


def _stop(gate: Gate, cause: str) -> None:
    """The reason of a stop that already stands is kept."""
    earlier = gate.memory.controls.stop
    also = f". It was also stopped by {earlier.author}: {earlier.reason}" if earlier else ""
    gate.arbiter.orders.stop_unasked("upgrade", f"at the upgrade, {cause}{also}")


def _some(places: list[str]) -> str:
    more = f" and {len(places) - _PLACES_SHOWN} more" if len(places) > _PLACES_SHOWN else ""
    return ", ".join(place[:100] for place in places[:_PLACES_SHOWN]) + more
