"""Up to 0.9.0 there was one stop, and the lasting state did not say who had left the inventory under a veto.

Any inherited veto or action may have had such a departure, so each is taken to have had one.
"""

from typing import Any

import msgspec

from galewatch.gate.records import Hold
from galewatch.gate.state.controls import for_a_person

Plain = dict[str, Any]


def upgrade_restraints(state: Plain) -> None:
    controls = state["memory"]["controls"]
    position = controls.get("set_at", {}).pop("stop", 0)
    if stop := controls.pop("stop", None):
        controls["stops"] = [stop | {"prefix": position}]
    standing = [placed["hold"] for holds in controls.get("holds", {}).values() for placed in holds]
    controls["inherited_vetoes"] = sum(map(_leave_to_a_person, standing))
    for vetoes in controls.get("ended_vetoes", {}).values():
        for ended in vetoes:
            _leave_to_a_person(ended["veto"])
    for target in state["arbiter"]["targets"].values():
        names = set(target.get("in_force", ()))
        if act := target.get("unfinished"):
            names.add(act["kind"] + act.get("item", ""))
        target["deserted"] = sorted(names)


def _leave_to_a_person(hold: Plain) -> bool:
    """Changes a veto that a recovery would end, and tells whether it was one."""
    before = msgspec.convert(hold, Hold)
    hold["until"] = for_a_person(before).until
    return bool(hold["until"] != before.until)
