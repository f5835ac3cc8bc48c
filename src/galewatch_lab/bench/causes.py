"""How well rollbacks told guilty deploys from innocent ones, by the fleet's script."""

import math
import re
from collections import Counter

import msgspec

from galewatch_lab.fleet.blame import LEAD_S_MAX, Blame
from galewatch_lab.fleet.script import Script

LATE_S = 15.0


class Score(msgspec.Struct):
    """Counts, so that the scores of several runs add up."""

    innocent: Counter[str] = msgspec.field(default_factory=Counter)
    """Deploys that failed only because of an outage, by its shape. So is the next."""
    wronged: Counter[str] = msgspec.field(default_factory=Counter)
    guilty: Counter[str] = msgspec.field(default_factory=Counter)
    """Bad deploys whose rollback was required, by their story. So is the next."""
    missed: Counter[str] = msgspec.field(default_factory=Counter)
    rollbacks: int = 0
    wrong_rollbacks: int = 0
    """Of any deploy that was to blame for nothing."""
    times_s: list[float] = []
    """By the main job's clock, for bad deploys outside outages. A miss is infinite."""
    knowable_times_s: list[float] = []
    """The same, from when guilt was knowable if that was later."""
    pages: list[int] = []
    """For each outage in which a deploy failed and that no action fits, how many pages named its cause."""
    pages_by_kind: Counter[str] = msgspec.field(default_factory=Counter)
    """All pages, by the first word of their key."""
    calls: int = 0
    actions: int = 0
    examples: list[str] = []

    def add(self, other: "Score") -> None:
        for name in self.__struct_fields__:
            setattr(self, name, getattr(self, name) + getattr(other, name))


def score(
    script: Script, rollbacks: dict[str, float], pages: list[tuple[float, str]], until_s: float
) -> Score:
    """`rollbacks` has when each service was first rolled back. A page is its time, and its words."""
    blame, names, result = Blame(script), script.fleet.names, Score(rollbacks=len(rollbacks))
    result.wrong_rollbacks = len(rollbacks.keys() - {names[each] for each in blame.to_blame if each})
    for service, shape in blame.innocent.items():
        result.innocent[shape] += 1
        if (time_s := rollbacks.get(names[service])) is not None:
            result.wronged[shape] += 1
            result.examples.append(f"innocent {names[service]} ({shape}) rolled back at {time_s:.1f} s")
    repeated = {
        service for service, count in Counter(each.subject for each in script.incidents).items() if count > 1
    }
    for service, due_s, knowable_s, story in blame.guilty:
        is_brief = script.lasts_s.get(service, math.inf) < max(0, knowable_s - due_s) + LATE_S
        if due_s + LATE_S > until_s or is_brief or service in repeated:
            continue
        result.guilty[story] += 1
        time_s = rollbacks.get(names[service], math.inf)
        if math.isinf(time_s):
            result.missed[story] += 1
            result.examples.append(
                f"guilty {names[service]} ({story}), due at {due_s:.1f} s, not rolled back"
            )
        if story in ("bad deploy", "culprit"):
            result.times_s.append(time_s - due_s)
            result.knowable_times_s.append(time_s - max(due_s, knowable_s))
    for outage in script.outages.all:
        own = [
            page
            for time_s, page in pages
            if outage.start_s - LEAD_S_MAX <= time_s and _names(page, outage.names)
        ]
        if outage.failing & blame.innocent.keys() and not outage.culprit:
            result.pages.append(len(own))
    result.pages_by_kind.update(page.partition(" ")[0] for _, page in pages)
    return result


def _names(page: str, names: list[str]) -> bool:
    return page.startswith("outage") and not set(re.findall(r"[\w-]+", page)).isdisjoint(names)
