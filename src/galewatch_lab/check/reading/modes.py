"""Which mode each kind of action has for each target.

The newest order that covers a target holds, and one with no selector replaces all before it. An undo that
no person's order covers takes the mode that a selector gave its action.
"""

from dataclasses import dataclass, field, replace
from typing import NamedTuple

from galewatch_lab.check.api import Mode, SetMode
from galewatch_lab.check.fleet import Subject


class Setting(NamedTuple):
    position: int
    order: SetMode
    is_automatic: bool = False
    """No person ordered it: the kind was new."""
    covers: frozenset[Subject] = frozenset()
    """What its selector matches now."""


@dataclass(frozen=True)
class Modes:
    whole: dict[str, Setting] = field(default_factory=dict)
    """By kind: the newest order with no selector."""
    selected: tuple[Setting, ...] = ()
    """Those with selectors that have come since, newest first."""
    inherited: dict[tuple[str, Subject], Setting] = field(default_factory=dict)
    """By undo and target: the order by selector under which its action committed."""

    def setting(self, kind: str, subject: Subject | None) -> Setting | None:
        """Returns the order that holds. With no subject, it is that for targets that no selector covers."""
        for setting in self.selected:
            if setting.order.kind == kind and subject in setting.covers:
                return setting
        whole, inherited = self.whole.get(kind), subject and self.inherited.get((kind, subject))
        if inherited and (whole is None or (whole.is_automatic and whole.position < inherited.position)):
            return inherited
        return whole

    def of(self, kind: str, subject: Subject | None) -> Mode:
        setting = self.setting(kind, subject)
        return setting.order.mode if setting else "live"

    def of_any_target(self, kind: str) -> set[Mode]:
        """Returns every mode that the kind may have for some target."""
        own = (each for each in self.selected if each.order.kind == kind)
        inherited = (each for (undo, _), each in self.inherited.items() if undo == kind)
        return {self.of(kind, None), *(each.order.mode for each in (*own, *inherited))}

    @property
    def has_a_shadow(self) -> bool:
        settings = *self.whole.values(), *self.selected, *self.inherited.values()
        return any(each.order.mode == "shadow" for each in settings)

    def after(self, new: Setting) -> "Modes":
        kind, select = new.order.kind, new.order.select
        staying = tuple(
            each
            for each in self.selected
            if each.order.kind != kind or (select and each.order.select != select)
        )
        if select:
            return replace(self, selected=(new, *staying))
        return replace(self, whole=self.whole | {kind: new}, selected=staying)

    def after_commit(self, kind: str, undo: str, subject: Subject) -> "Modes":
        inherited = {key: each for key, each in self.inherited.items() if key != (undo, subject)}
        if (setting := self.setting(kind, subject)) and setting.order.select:
            inherited[undo, subject] = setting
        return replace(self, inherited=inherited)
