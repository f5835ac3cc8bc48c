"""Which variants a premise is read on, for an item that labels name."""

from collections.abc import Mapping

from galewatch_lab.check.evidence.conditions import Fold, Unseen, of_variants
from galewatch_lab.check.evidence.series import SeriesHistory
from galewatch_lab.check.policy import Condition, Narrowed, Policy


class ItemReader:
    def __init__(
        self, kind: Narrowed, premise: str, policy: Policy, labels: Mapping[int, dict[str, str]]
    ) -> None:
        """`premise` is the name of its condition, and `labels` are those of each variant."""
        self.kind, self._labels = kind, labels
        self._is_first, self._is_guard = premise == kind.own_condition, kind.is_guarded_by(premise)
        signals, firsts = (
            {policy.conditions[member].signal for member in policy.members(name)}
            for name in (premise, kind.own_condition)
        )
        self._is_on_first_signal = signals <= firsts

    def folds(self, series: list[tuple[SeriesHistory, Condition]]) -> list[Fold]:
        """Of all of a target's series. If some have the item's labels, the others say nothing of it.
        If none has, an instance with no variant that bears on it may count against an undo."""
        folds = [self._fold(*each) for each in series]
        if self._is_guard:
            return folds
        if any(has_own := [bool(self._sorted(*each)[0]) for each in series]):
            return [one if own else Fold(one.condition, []) for one, own in zip(folds, has_own, strict=True)]
        return [fold if fold.is_heard or not self.kind.undoes else Unseen(fold.condition) for fold in folds]

    def _fold(self, history: SeriesHistory, condition: Condition) -> Fold:
        own, shared, others = self._sorted(history, condition)
        if self._is_first:
            return of_variants(condition, own)
        if self._is_guard and not own:
            return of_variants(condition, shared + [one for one in others if not one.is_unwell(surely=False)])
        if own or self._is_on_first_signal:
            return of_variants(condition, own + [one for one in shared if one.is_unwell(surely=False)])
        return of_variants(condition, shared)

    def _sorted(
        self, history: SeriesHistory, condition: Condition
    ) -> tuple[list[Fold], list[Fold], list[Fold]]:
        """The variants with the item's values, those that merely lack a label, and the others."""
        own, shared, others = found = list[Fold](), list[Fold](), list[Fold]()
        for variant, series in history.labelled.items():
            labels, wanted = self._labels[variant], self.kind.own_labels.items()
            differing = [labels.get(label) for label, value in wanted if labels.get(label) != value]
            (others if any(differing) else shared if differing else own).append(series.own(condition))
        return found
