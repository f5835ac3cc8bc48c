"""Brings a checkpoint from any released layout to today's, one format at a time.

Each step works on plain MessagePack data, so it needs none of the earlier release's code. It also drops the
working state, such as votes and statuses, whose layout is free to change.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import Any

from galewatch.actuators import kubernetes
from galewatch.actuators.credentials import address_of
from galewatch.errors import Malformed
from galewatch.evidence.premises import AGENT
from galewatch.gate import checkpoint
from galewatch.gate.state.controls import Controls
from galewatch.gate.timers import NEVER
from galewatch.policy.slots import by_subject
from galewatch.policy.world import Need, World, split_key
from galewatch_compat.from_0_5.evidence import observed_from_0_5_0
from galewatch_compat.from_0_5.memory import memory_from_0_5_0
from galewatch_compat.from_0_5.world import world_from_0_5_0
from galewatch_compat.from_0_6.debts import debts_from_0_6_0
from galewatch_compat.from_0_7 import move_traces
from galewatch_compat.from_0_8.holds import separate_holds
from galewatch_compat.from_0_9.arbiter import divide_the_arbiter
from galewatch_compat.from_0_9.former_members import set_former_actuators_aside
from galewatch_compat.from_0_9.heirs import add_tables_for_heirs
from galewatch_compat.from_0_9.incidents import keep_open_incidents
from galewatch_compat.from_0_9.page_keys import type_page_keys
from galewatch_compat.from_0_9.restraints import upgrade_restraints
from galewatch_compat.from_0_9.rows import forget_inferences
from galewatch_compat.from_0_9.sources import give_source_to_unnamed_site
from galewatch_compat.from_0_9.surveys import name_surveyed_targets
from galewatch_compat.from_0_9.undated_notices import make_holes_of_undated_notices
from galewatch_compat.from_0_10.severities import note_severities_told
from galewatch_compat.notices import notices_from_0_5_0, notices_from_0_6_0

Plain = dict[str, Any]


def upgrade(state: Plain) -> None:
    while (found := state["format"]) != checkpoint.FORMAT:
        if found not in STEPS:
            raise Malformed(
                f"a snapshot has format {found}, and this release reads up to {checkpoint.FORMAT}"
            )
        STEPS[found](state)
        state["format"] = found + 1


def drop_working_state(state: Plain) -> None:
    """Of format 3 or later, or of one that has been brought that far."""
    for section, its in state.items():
        if section.startswith("partition"):
            state[section] = {name: its[name] for name in ("observed", "dismissals") if name in its}
    checkpoint.gather_deciders(state)
    for name in "silent_hosts", "silent_series":
        state.get("commons", {}).pop(name, None)
        state["arbiter"].pop(name, None)  # Up to 0.9.0, they were there.
    for case in state["arbiter"]["cases"].values():
        for name in "level", "slot", "awaits", "wake_at":
            case.pop(name, None)
        if (its := case.get("state")) and its["type"] == "Open":
            case["state"] = {"type": "Interrupted", "after": its.get("after")}


def _from_0_5_0(state: Plain) -> None:
    state["partition"]["dismissals"] = {
        need: {"count": poll["dismissals"], "review_at": poll.get("review_at", NEVER)}
        for need, poll in state["partition"]["polls"].items()
        if poll.get("dismissals")
    }
    drop_working_state(state)
    state["world"] = world_from_0_5_0(state["world"])
    partition, world = state["partition"], World.unpack(state["world"])
    partition["observed"] = observed_from_0_5_0(partition["observed"], world)
    partition["observed"]["notices"] = notices_from_0_5_0(partition["observed"]["notices"], world)
    state["memory"] = memory_from_0_5_0(state["memory"])


def _from_0_6_0(state: Plain) -> None:
    drop_working_state(state)
    observed, world = state["partition"]["observed"], World.unpack(state["world"])
    notices_from_0_6_0(observed, world)
    targets = state["arbiter"]["targets"].items()
    in_force = (Need(kind, split_key(key)[1]) for key, its in targets for kind in its.get("in_force", ()))
    debts_from_0_6_0(observed, world, in_force)
    name_actuators(state)


def _from_0_7_0(state: Plain) -> None:
    drop_working_state(state)
    ledgers = state["partition"]["observed"].get("ledgers", {}).values()
    if instance_periods := [
        instance_period
        for ledger in ledgers
        for instance_period in ledger.get("departed", ())
        if instance_period.get("rows")
    ]:
        policy = World.unpack(state["world"]).policy
        for instance_period in instance_periods:
            move_traces(instance_period, policy)
    cases = state["arbiter"]["cases"]
    cases.update({need: {"state": _state_of_case(case)} for need, case in cases.items()})
    for effect in state.get("noted", {}).get("effects", {}).values():
        if "freed" in (numbering := effect.get("numbering") or {}):
            numbering["freed"] = by_subject(numbering["freed"])
    controls = state["memory"]["controls"]
    controls["reused"] = dict.fromkeys([*controls.pop("renewed", ()), *controls.pop("lifted", ())])
    # Where a generation began was not noted. A stop of the agent's own may be the one that it began with.
    generation = controls.get("generation", 0)
    if generation and (controls.get("stop") or {}).get("author") == AGENT:
        controls["generation_at"] = controls.get("set_at", {}).get("stop", 0)
    # Nor were absences, and snapshots from before an upgrade are the likeliest to be put back. So the log
    # counts as having been away since its generation began, and a refused fence is heeded.
    state["memory"]["totals"]["away_from"] = generation + 0.5


def _from_0_8_0(state: Plain) -> None:
    """From here on, evidence is in every section whose name begins with `partition`."""
    drop_working_state(state)
    separate_holds(state)
    for target in state["arbiter"]["targets"].values():
        if undone := target.pop("undone", None):
            target["undone"] = [undone]


def _from_0_9_0(state: Plain) -> None:
    drop_working_state(state)
    make_holes_of_undated_notices(state)
    forget_inferences(state)
    name_surveyed_targets(state)
    add_tables_for_heirs(state)
    upgrade_restraints(state)
    keep_open_incidents(state["memory"])
    set_former_actuators_aside(state)
    give_source_to_unnamed_site(state["memory"]["controls"])
    type_page_keys(state)
    divide_the_arbiter(state)


def _from_0_10_0(state: Plain) -> None:
    drop_working_state(state)
    note_severities_told(state["memory"])


def _state_of_case(case: Plain) -> Plain:
    """Up to 0.7.0 a case had the fields of every state."""
    count = case.get("escalations", 0)
    escalated = {"type": "Escalated", "count": count, "review_at": case.get("review_at", 0)}
    match case.get("rests"):
        case "blocked":
            names = "rule", "queue", "ticket", "is_ahead", "was_backed", "parked"
            kept = {name: case[name] for name in names if name in case}
            return {"type": "Blocked", "since": case.get("blocked_since", NEVER), **kept}
        case "look_alike":
            return {"type": "LookAlike"}
        case "dismissed":
            return {"type": "Dismissed", "since": case.get("dismissed_since", NEVER)}
        case "escalated":
            return escalated
    return {"type": "Interrupted", "after": escalated} if count else {"type": "Idle"}


def name_actuators(state: Plain) -> None:
    """An action in force did not record its actuator. It is the present one, unless there was another."""
    controls = state["memory"]["controls"]
    present = controls["settings"].get("actuator", {}).get("value")
    if present and address_of(controls["founded_with"].get("actuator") or present) == address_of(present):
        for target in state["arbiter"]["targets"].values():
            for active_effect in target.get("in_force", {}).values():
                active_effect["actuator"] = address_of(present)


def note_merged_holds(controls: Controls, world: World) -> None:
    """Up to 0.6.0, a list of scrape targets gave one service for a name that several namespaces had."""
    source = controls.setting("inventory")
    if not source or source.startswith(kubernetes.PREFIX):
        return
    qualified = defaultdict[str, list[str]](list)
    for service in sorted(world.targets["service"]):
        qualified[service.partition("/")[2]].append(service)
    for hold in controls.all_holds:
        if hold.of == "service" and "/" not in hold.target and hold.until != "deploy":
            controls.merged[hold.name] = tuple(qualified[hold.target])


STEPS: dict[int, Callable[[Plain], None]] = {
    2: _from_0_5_0,
    3: _from_0_6_0,
    4: _from_0_7_0,
    5: _from_0_8_0,
    6: _from_0_9_0,
    7: _from_0_10_0,
}
"""By the format that each starts from."""
