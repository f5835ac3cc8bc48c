"""What a trace that was kept under one rule says under another.

A trace keeps which way its samples led, and not their values. So a stretch that did not fire under the old
rule may have fired under a stricter one.
"""

from typing import NamedTuple

from galewatch.native.layouts import CLEAR, FIRING, FORGOTTEN, MIXED, NEITHER
from galewatch.native.table_layout import Rule

ALL_LEADS = CLEAR, FIRING, NEITHER, MIXED


class Blur(NamedTuple):
    unsure: tuple[int, ...] = ()
    """The `leads` of the stretches that may have fired under the new rule, though not under the old."""
    is_harder_to_clear: bool = False
    keeps_failures: bool = True

    def of(self, leads: int, state: int) -> tuple[int, int]:
        """What is still known of a stretch."""
        if state == FIRING:
            return (leads, state) if self.keeps_failures else (MIXED, FORGOTTEN)
        if leads in self.unsure:
            return MIXED, FORGOTTEN
        return NEITHER if leads == CLEAR and self.is_harder_to_clear else leads, state


def blur_between(old: Rule, new: Rule, is_its_successor: bool = True) -> Blur:
    """A successor keeps the old failures even if it is laxer, since no edit is a recovery."""
    unsure: tuple[int, ...]
    if (is_same_way := old.fires_sign == new.fires_sign) and new.fires >= old.fires:
        is_quicker = new.samples < old.samples or new.for_s < old.for_s or new.out_of > old.out_of
        unsure = (FIRING, MIXED) if is_quicker else ()
    else:
        is_healthy_never_bad = old.clears_sign == -new.fires_sign and -old.clears <= new.fires
        unsure = (FIRING, NEITHER, MIXED) if is_healthy_never_bad else ALL_LEADS
    return Blur(
        unsure,
        is_harder_to_clear=old.clears_sign != new.clears_sign or new.clears > old.clears,
        keeps_failures=is_its_successor or (is_same_way and new.fires <= old.fires),
    )
