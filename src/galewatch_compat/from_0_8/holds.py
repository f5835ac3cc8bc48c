"""Up to 0.8.0 a kind had one hold or veto on a target, and a veto's items were listed with the target."""

from typing import Any

import msgspec
from msgspec.structs import replace

from galewatch.gate.records import Hold
from galewatch.gate.state.controls import Controls
from galewatch.matchers import Matcher, canonical, compiled
from galewatch.policy.items import labels_in
from galewatch.policy.topology import Topology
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


def keep_what_selectors_held(controls: Controls, topology: Topology) -> None:
    """To 0.8.0, single quotes and backticks were part of a value. A selector is now read without them, unless
    that would free a target. Then it keeps its meaning, which double quotes around them spell."""
    for name, its in list(controls.holds.items()):
        for one in its:
            if (select := _as_0_8_0_read(one.hold)) and _frees_any(one.hold, select, topology):
                kept = replace(one, hold=replace(one.hold, select=select))
                new, set_at = kept.hold.name, controls.set_at.get(name, one.position)
                controls.holds[name] = tuple(other for other in controls.holds[name] if other is not one)
                controls.holds[new] = (*controls.holds.get(new, ()), kept)
                controls.set_at[new] = max(set_at, controls.set_at.get(new, 0))
                if name in controls.reused:
                    controls.reused[new] = None
        if not controls.holds[name]:
            del controls.holds[name]
            controls.set_at.pop(name, None)


def _as_0_8_0_read(hold: Hold) -> tuple[str, ...] | None:
    """None if that makes no difference."""
    texts = tuple(map(_with_its_quotes, hold.select or ()))
    return canonical(compiled(texts)) if hold.select and texts != hold.select else None


def _with_its_quotes(text: str) -> str:
    """0.8.0 stored each matcher with no spaces around its operator."""
    read = Matcher(text)
    value = text.removeprefix(start := read.label + read.operator)
    return f'{start}"{value}"' if value != read.value and value.startswith(("'", "`")) else text


def _frees_any(hold: Hold, select: tuple[str, ...], topology: Topology) -> bool:
    old, new = compiled(select), compiled(hold.select or ())
    every = (topology.labels_of(hold.of, target) for target in topology.targets[hold.of])
    return any(old.match(labels) and not new.match(labels) for labels in every)
