"""Up to 0.9.0, a recovery did not record whether it was a drill or a take-over.

A cluster that is acting through an actuator of its former members has taken their fleet over, since a drill
that did so stopped itself. It goes on shutting them out. One that has such an actuator, but is stopped or
does not use it, may be either. It must not stop an original, so it forgets them, and pages.
"""

from typing import Any, NamedTuple

from galewatch.actuators.credentials import place_of
from galewatch.gate.state.controls import Controls
from galewatch.policy.schema import Policy


class FormerActuators(NamedTuple):
    """The places of the actuators that the former members had."""

    all: set[str]
    used_by_people: set[str]


def set_former_actuators_aside(state: dict[str, Any]) -> None:
    """They wait for `settle_former_members`, since the policy in `state` is only that of the last seal."""
    controls = state["memory"]["controls"]
    places = (set(map(place_of, controls.pop(name, ()))) for name in ("former_actuators", "taken_over"))
    state["former_actuators"] = FormerActuators(*places)


def settle_former_members(controls: Controls, former: FormerActuators, policy: Policy) -> None:
    live = (controls.actuator_for(kind) or "" for kind in policy.actions if controls.mode(kind) == "live")
    shared = former.all.intersection(map(place_of, controls.actuators))
    if controls.stops or shared.isdisjoint({*former.used_by_people, *map(place_of, live)}):
        controls.forgotten_members = tuple(member.name for member in controls.former_members if shared)
        controls.former_members = ()
