"""Up to 0.8.0 a kind had one hold or veto on a target, and a veto's items were listed with the target."""

from typing import Any

import msgspec

from galewatch.gate.records import Hold
from galewatch.policy.items import labels_in
from galewatch.policy.world import target_key

Plain = dict[str, Any]


def separate_holds(state: Plain) -> None:
    controls, clock = state["memory"]["controls"], state["memory"]["clock"]
    items = {key: its.pop("vetoed", ()) for key, its in state["arbiter"]["targets"].items()}
    beneath, vetoed_at = controls.pop("under_vetoes", {}), controls.pop("vetoed_at", {})
    for name, hold in controls.get("holds", {}).items():
        own = [hold]
        if hold.get("until", "release") != "release":
            vetoed = items.get(target_key(hold["of"], hold["target"]), ())
            own = [hold | {"labels": labels_in(item)} for kind, item in vetoed if kind == hold["kind"]] or own
        if name in beneath:
            own.append(beneath[name])
        when = {
            "position": controls.get("set_at", {}).get(name, 0),
            "since": vetoed_at.get(name, clock["time"]),
        }
        controls["holds"][name] = [{"hold": one, **when} for one in own]
    controls["ended_vetoes"] = {name: [one] for name, one in controls.get("ended_vetoes", {}).items()}
    _rename_selectors(controls)


def _rename_selectors(controls: Plain) -> None:
    """A selector's name is its canonical text, whose quoting has changed. Two may now have the same."""
    holds, set_at = controls.get("holds", {}), controls.setdefault("set_at", {})
    for old in [name for name, its in holds.items() if its[0]["hold"].get("select")]:
        if (new := msgspec.convert(holds[old][0]["hold"], Hold).name) != old:
            holds[new] = sorted([*holds.get(new, ()), *holds.pop(old)], key=lambda one: one["position"])
            set_at[new] = max(set_at.get(new, 0), set_at.pop(old, 0))
            if old in controls.get("reused", ()):
                controls["reused"][new] = None
