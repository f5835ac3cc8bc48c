"""The policies and inventories that the log puts in force: which of its records took effect, and where."""

from bisect import bisect_right
from collections import defaultdict
from typing import NamedTuple

from msgspec.structs import replace

from galewatch_lab.check.api import (
    Change,
    Configure,
    Follow,
    Patch,
    Setting,
    SourceNote,
    SourceRead,
    SourcesRead,
)
from galewatch_lab.check.caps import with_caps
from galewatch_lab.check.fleet import Fleet, Subject, Touched, as_patch, is_stand_in
from galewatch_lab.check.policy import SITE_LABEL, Budget, Policy
from galewatch_lab.check.reading.sites import Sites
from galewatch_lab.check.record import Patched, Reconfigured, Record


class Edit(NamedTuple):
    position: int
    policy: Policy | None
    patch: Patch | None


def _adds_only_stand_ins(patch: Patch) -> bool:
    return bool(patch.tenants) and patch == Patch(
        tenants=[one for one in patch.tenants if is_stand_in(one.id)]
    )


class Edits:
    def __init__(self, record: Record) -> None:
        self.all: list[Edit] = []
        self.configured_at: dict[int, int] = {}
        """For each version of the policy and inventory, the position at which it was replaced."""
        self.patched_at: dict[tuple[str, int], int] = {}
        """Where each producer's each patch took effect."""
        self.unsent: list[int] = []
        """The positions of patches that no client sent."""
        self.stand_ins_at: dict[str, int] = {}
        """Where the agent added each site's stand-in. Earlier samples of that site count for nothing."""
        self._puts = {put.replaces: put for put in record.all(Reconfigured)}
        self._sent: dict[str | None, dict[int, tuple[Patch, ...]]] = defaultdict(dict)
        for sent in record.all(Patched):
            by_seq = self._sent[sent.producer]
            by_seq[sent.seq] = *by_seq.get(sent.seq, ()), sent.patch
        puts = self._puts.values()
        self.policies = [record.run.policy, *(put.policy for put in puts if put.policy)]
        """All that may come to be in force. So are the next."""
        self.patches = [as_patch(record.run.inventory), *(as_patch(p.inventory) for p in puts if p.inventory)]
        self.patches += [sent.patch for sent in record.all(Patched)]
        self.fleet = Fleet(record.run.inventory, tells_of_instances=record.run.log != "outline")
        """As of the last edit that was read."""
        parts = (part for patch in self.patches for part in (patch.hosts, patch.tenants, patch.services))
        self._has_sites = any(SITE_LABEL in item.labels for part in parts for item in part)
        self._in_force = [(0, self._with_caps(record.run.policy))]
        self._last_seq: dict[str, int] = defaultdict(int)
        self._came_or_went: dict[Subject, list[int]] = defaultdict(list)
        self.sites = Sites()

    def follow_sources(self, position: int, time: float, note: SourceNote | Configure) -> None:
        match note:
            case Configure() if not self.configured_at:
                for name, value in note.settings.items():
                    self.sites.obey(position, time, Setting(name, value), self.fleet)
            case Setting():
                self.sites.obey(position, time, note, self.fleet)
            case Follow():
                self.sites.follow(note)
            case SourceRead() | SourcesRead():
                for read in note.reads if isinstance(note, SourcesRead) else [note]:
                    self.sites.note_read(position, time, read.session)

    def _with_caps(self, policy: Policy) -> Policy:
        """With no sites, a budget for each site is one for the fleet, which is much quicker to count."""
        if self._has_sites:
            return with_caps(policy, "site")
        rules = {
            name: replace(rule, per="fleet") if isinstance(rule, Budget) and rule.per == "site" else rule
            for name, rule in policy.rules.items()
        }
        return with_caps(replace(policy, rules=rules), "fleet")

    def read(self, position: int, note: Configure | Change) -> tuple[Edit, Touched | None] | None:
        """Returns what it did, if anything. A refused record, or a repeat, is in the log too."""
        if note.scope is not None:
            return None
        edit = self._put(position, note) if isinstance(note, Configure) else self._patch(position, note)
        if edit is None:
            return None
        self.all.append(edit)
        if edit.policy:
            self._in_force.append((position, edit.policy))
        if touched := self.fleet.apply(edit.patch) if edit.patch else None:
            for of in self.fleet.ids:
                for name in touched.left[of] + touched.joined[of]:
                    self._came_or_went[Subject(of, str(name))].append(position)
        return edit, touched

    def _put(self, position: int, note: Configure) -> Edit | None:
        if self.configured_at.setdefault(note.replaces, position) != position:
            return None
        if (put := self._puts.get(note.replaces)) is None:
            return None
        return Edit(
            position,
            put.policy and self._with_caps(put.policy),
            Patch.between(self.fleet.inventory(), put.inventory) if put.inventory else None,
        )

    def _patch(self, position: int, note: Change) -> Edit | None:
        sent = self._sent[note.producer].get(note.seq, ())
        if note.producer is None and _adds_only_stand_ins(note.patch):
            self.stand_ins_at = {tenant.id: position for tenant in note.patch.tenants} | self.stand_ins_at
            return None
        if note.producer is None or note.patch not in sent:
            self.unsent.append(position)
            return None
        is_due = note.seq == self._last_seq[note.producer] + 1
        as_sent = sent[sent.index(note.patch)]  # The log's copy can then be freed.
        if not (is_due and (patch := self.fleet.spelt_out(as_sent)) and self.fleet.fits(patch)):
            return None
        if not self.sites.admit(patch, note.session):
            return None
        self._last_seq[note.producer] = note.seq
        self.patched_at[note.producer, note.seq] = position
        return Edit(position, None, patch)

    @property
    def policies_in_force(self) -> list[Policy]:
        """Lists them in order, each with its implied budgets."""
        return [policy for _, policy in self._in_force]

    def policy_at(self, position: int) -> Policy:
        return self._in_force[bisect_right(self._in_force, position, key=lambda pair: pair[0]) - 1][1]

    def knows(self, subject: Subject, position: int) -> bool:
        """Whether the inventory had it there."""
        later = sum(at > position for at in self._came_or_went.get(subject, ()))
        return self.fleet.knows(subject) != bool(later % 2)

    def incarnation(self, subject: Subject, position: int) -> int:
        """A subject that is removed and added again is a new one, and this differs between them."""
        return bisect_right(self._came_or_went.get(subject, ()), position)
