"""Which families of a host's facts have two exporters somewhere in the fleet.

A second exporter that starts as the first stops sends just what a moved one does. So where a family is known
to have second exporters, no hold passes to a new address. `native/table.h` has the same rule for samples.
"""

from itertools import combinations

from galewatch.evidence.facts.facts import Fact, Facts, Rules

REMEMBERED_S = 3600.0
"""After two exporters were last heard side by side. One slow replacement must not count for ever."""


class Doubles:
    def __init__(self) -> None:
        self._pairs: dict[tuple[str, int], dict[int, None]] = {}
        """By signal and family, the series that may have two exporters. Some may no longer."""

    def note(self, signal: str, series: int, facts: Facts, rules: Rules) -> None:
        """Call it whenever a series' facts have changed."""
        if rules.of_host and len({one.family for one in facts}) < len(facts):
            for family in _last_side_by_side(facts, rules.silence_s):
                self._pairs.setdefault((signal, family), {})[series] = None

    def has(self, signal: str, family: int, facts: dict[int, Facts], rules: Rules, time: float) -> bool:
        candidates = self._pairs.get((signal, family))
        while candidates:
            series = next(reversed(candidates))
            last = _last_side_by_side(facts.get(series, ()), rules.silence_s).get(family)
            if last is not None and time <= last + REMEMBERED_S:
                return True
            candidates.popitem()
        return False


def _last_side_by_side(facts: Facts, for_s: float) -> dict[int, float]:
    """For each family with two variants that were both heard for over `for_s`: until when."""
    families, last = dict[int, list[Fact]](), dict[int, float]()
    for one in facts:
        if one.family and one.statements:
            families.setdefault(one.family, []).append(one)
    for family, its in families.items():
        for one, other in combinations(its, 2):
            began, ended = max(one.statements[0].ts, other.statements[0].ts), min(one.heard, other.heard)
            if ended > began + for_s and one.is_of(family, other.kinship):
                last[family] = max(ended, last.get(family, ended))
    return last
