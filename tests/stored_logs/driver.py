"""Drives the gate through a stored log. Only this file needs porting when the gate's structure changes."""

import contextlib
from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from galewatch.capture import sections_in
from galewatch.evidence import rations
from galewatch.evidence.deploys.storage import instance_periods, unlisted
from galewatch.evidence.deploys.updates import timeline
from galewatch.gate.commons import hold_orders, incidents
from galewatch.gate.commons.paging import listing, notices, pages
from galewatch.gate.dealer import summarize_inventory
from galewatch.gate.decider import fences
from galewatch.gate.gate import Gate
from galewatch.gateway.api.decisions import ActionState
from galewatch.gateway.api.overview import PageView
from galewatch.log.ledger.rounds import ends_round
from galewatch.policy import slots
from tests.stored_logs.storage import StoredLog

_LIMITS = {
    "services for each ration": (vars(rations), "SERVICES_PER_LIMIT"),
    "samples of an unlisted instance": (vars(unlisted), "SAMPLES_MAX"),
    "fenced targets": (vars(fences), "TARGETS_MAX"),
    "unfiled stays": (vars(instance_periods), "UNFILED_MAX"),
    "repeats of a deploy": (vars(timeline), "REPEATS_MAX"),
    "holds with selectors": (vars(hold_orders), "SELECTORS_MAX"),
    "waiting notices": (vars(notices), "WAITING_MAX"),
    "targets in a piece of the outline": (vars(summarize_inventory), "TARGETS_PER_PIECE"),
    "failing hosts that open an incident": (vars(incidents), "OPENS_AT_HOSTS"),
    "standing pages": (vars(pages), "STANDING_MAX"),
    "resolved pages": (vars(listing), "RESOLVED_MAX"),
    **{f"spare {subject} slots": (slots.SPARE_MIN, subject) for subject in slots.SPARE_MIN},
}
_RATION_FIELDS = "burst", "per_s", "slack"


def present_limits() -> dict[str, float]:
    return {name: table[key] for name, (table, key) in _LIMITS.items()} | {
        f"ration {name} {field}": getattr(ration, field)
        for name, ration in rations.RATIONS.items()
        for field in _RATION_FIELDS
    }


@contextlib.contextmanager
def limits_of(log: StoredLog) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for name, value in log.limits.items():
            if name.startswith("ration "):
                _, key, field = name.split()
                table, value = rations.RATIONS, rations.RATIONS[key]._replace(**{field: value})
            else:
                table, key = _LIMITS[name]
            stack.callback(table.__setitem__, key, table[key])
            table[key] = value
        yield


def round_ends(log: StoredLog) -> list[int]:
    """Returns the indexes at which a gate may decide, and may be sealed."""
    return [
        entry.index
        for entry in log.entries
        if ends_round(entry, log.stepwise) or entry.index in log.set_aside
    ]


class Changes(NamedTuple):
    """What a client could have seen change, in the API's own shapes."""

    decisions: list[dict]
    actions: list[dict]
    outcomes: list[tuple[int, str]]
    """Each follows the number of its action's decision."""
    refusals: dict[int, tuple[str, str]]
    """The code and message for each order that was refused, by the order's position."""


class Replay:
    """A gate on its way through a log. With no `shards` it is one process. Use it within `limits_of`."""

    def __init__(self, log: StoredLog, shards: int = 0, deciders: int = 1) -> None:
        self._log, self._shards, self._deciders = log, shards, deciders
        self.marks: list[tuple[int, str]] = []
        """The index and digest of each step that the gate's marks would vouch for."""
        self.restore(None)

    def restore(self, seal: dict[str, bytes] | None) -> None:
        """Replaces the gate with one that has only this seal, or with a blank one."""
        self._gate = Gate(seal, shards=self._shards, deciders=self._deciders)
        self._gate.stepwise = self._log.stepwise

    def advance(self, index: int) -> Changes:
        """Folds the entries up to this one, in as few passes as the entries that are set aside allow."""
        gate, entries, outputs = self._gate, self._log.entries, []
        first_position = gate.clock.position + 1
        while (done := gate.clock.index) < index:
            stop = min([index, *(aside - 1 for aside in self._log.set_aside if aside > done)])
            outputs.append(gate.apply(entries[done:stop]) if stop > done else gate.set_aside(entries[done]))
        self.marks += [(step.index, step.digest) for output in outputs for step in output.steps]
        answers = ((at, gate.view.answers.get(at)) for at in range(first_position, gate.clock.position + 1))
        return Changes(
            [msgspec.json.decode(line) for output in outputs for _, line, _ in output.decided],
            [_shown(act, ActionState) for output in outputs for act in output.acts.values()],
            [judged for output in outputs for judged in output.judged],
            {at: (answer.error, answer.message) for at, answer in answers if answer and answer.error},
        )

    def pages(self) -> dict[str, dict]:
        """Returns the listed pages by key, each with the receivers that it is for."""
        return {
            page.key: msgspec.to_builtins(PageView.of(page)) | {"receivers": list(page.receivers)}
            for page in self._gate.view.memory.pages.listed.values()
        }

    def seal(self) -> dict[str, bytes]:
        """Returns the sections that a seal would have now."""
        return {name: bytes(content) for name, content in sections_in(self._gate.checkpoint()).items()}


def _shown(internal: object, view: type) -> dict:
    return msgspec.to_builtins(msgspec.convert(internal, view, from_attributes=True))
