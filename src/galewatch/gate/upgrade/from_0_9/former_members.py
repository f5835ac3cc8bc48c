"""Up to 0.9.0, a recovery did not record whether it was a drill or a take-over.

A cluster that is acting through an actuator of its former members has taken their fleet over, since a drill
that did so stopped itself. It goes on shutting them out. One that has such an actuator, but is stopped or
does not use it, may be either. It must not stop an original, so it forgets them, and pages.
"""

from typing import Any

import msgspec

from galewatch.actuators.credentials import place_of
from galewatch.gate.state.controls import Controls
from galewatch.policy.world import World


def settle_former_members(state: dict[str, Any]) -> None:
    stored = state["memory"]["controls"]
    theirs = set(map(place_of, stored.pop("former_actuators", ())))
    used = set(map(place_of, stored.pop("taken_over", ())))  # By a person's action.
    if not stored.get("former_members"):
        return
    controls = msgspec.convert(stored, Controls)
    # The policy is the last seal's. A kind that was added since then has a mode.
    for kind in {*World.unpack(state["world"]).policy.actions, *controls.modes}:
        if controls.mode(kind) == "live":
            used.add(place_of(controls.actuator_for(kind) or ""))
    shared = theirs.intersection(map(place_of, controls.actuators))
    if controls.stops or not shared & used:
        del stored["former_members"]
        stored["forgotten_members"] = [member.name for member in controls.former_members if shared]
