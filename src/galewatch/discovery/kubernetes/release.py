"""One workload's versions: their names, which of them is deployed, and how far its rollout has come. No IO.

The inventory is the only memory that outlives a follower. It has the version, the owners of plain names
(`templates`) and the rollout, and all else follows from those and from Kubernetes's objects.
"""

from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from galewatch.actuators.kubernetes.rollback import LAST_ROLLBACK_LABEL, marks_rollback
from galewatch.actuators.kubernetes.templates import PUSH_SEPARATOR, Template
from galewatch.discovery.kubernetes import objects
from galewatch.discovery.kubernetes.progress import Progress, Stage
from galewatch.policy.inventory import Rollout, Service

PLAIN_NAMES_MAX = 100

Census = Counter[tuple[str | None, bool]]
"""Instances, by version and readiness."""


class WorkloadRevision(NamedTuple):
    number: int
    created: float
    template: Template
    wants_pods: bool


class Spec(NamedTuple):
    """What a workload's object says of its release."""

    template: Template
    changed_at: float
    """When the template was set or, if it was paused then, resumed."""
    replicas: int
    held_back: int
    paused: bool
    last_rollback: str | None
    stalled_at: float | None
    deadline_s: float

    @classmethod
    def of(cls, found: objects.WorkloadObject, old: "Spec | None", now: float, is_news: bool) -> "Spec":
        """`is_news`: it comes from a watch, so that whatever has changed did so just now."""
        spec, template = found.spec, Template.of(found.spec.template)
        if old and old.paused and not spec.paused:
            changed_at = now
        elif old and old.template == template:
            changed_at = old.changed_at
        else:
            changed_at = now if is_news else found.edited_at or now
        return cls(
            template,
            changed_at,
            spec.replicas,
            found.held_back,
            spec.paused,
            found.metadata.labels.get(LAST_ROLLBACK_LABEL),
            found.stalled_at,
            found.deadline_s,
        )


class WorkloadRelease:
    """What a workload runs, given its objects and the service as the inventory has it."""

    def __init__(self, spec: Spec, revisions: Mapping[str, WorkloadRevision], logged: Service | None) -> None:
        newest_first = sorted(revisions.values(), reverse=True)
        self._spec, self._logged = spec, logged
        current: Template | None = spec.template
        if spec.paused:  # What is edited meanwhile rolls out only when it is resumed.
            running = (one.template for one in newest_first if one.wants_pods)
            current = next(running, None if logged else spec.template)
        known = [one for one in (current, *(revision.template for revision in newest_first)) if one]
        self.owners = _owners(known, logged)
        self.versions = {name: revision.template.name(self.owners) for name, revision in revisions.items()}
        """By the revision's name."""
        self.replaced = {
            (name, images): version
            for name, revision in revisions.items()
            if PUSH_SEPARATOR in self.versions[name]
            for images, version in revision.template.replaced_images(self.owners).items()
        }
        """The versions of pods that still run what a tag was before a push, by revision and images."""
        self.version = current.name(self.owners) if current else logged.version if logged else ""
        self._logged_revision = max(
            (
                one.number
                for name, one in revisions.items()
                if logged and self.versions[name] == logged.version
            ),
            default=0,
        )
        self._was_nameless = bool(
            logged and current and not logged.version and current.digest_as_spelt == logged.templates.get("")
        )
        """0.6.0 took an empty version label for a name. Getting a real one is no deploy."""
        self._created = min((one.created for one in newest_first if one.template == current), default=0.0)

    @property
    def deployed_at(self) -> float | None:
        """None unless its version is a deploy that the inventory has yet to hear of."""
        logged = self._logged
        if not logged or self.version == logged.version or self._was_nameless:
            return None
        if marks_rollback(self._spec.last_rollback, logged.version, self.version, self._logged_revision):
            return None
        # The server's dates have whole seconds, and an edit that only removes a field leaves none.
        after = logged.rollout.progress + 0.001 if logged.rollout else 0
        return max(self._spec.changed_at, self._created, after)

    @property
    def rollout(self) -> Rollout | None:
        """As it stood before the pods' latest changes."""
        if (deployed_at := self.deployed_at) is not None:
            return Rollout(deployed_at)
        return self._logged.rollout if self._logged and self._logged.version == self.version else None

    def stage(self, census: Census) -> Stage:
        old = sum(count for (version, _), count in census.items() if version not in (None, self.version))
        return Stage(census[self.version, True], old, self._spec.replicas, self._spec.held_back)

    def advanced(self, rollout: Rollout, progress: Progress, census: Census, now: float) -> Rollout:
        stage, spec = self.stage(census), self._spec
        rollout = progress.rollout(rollout, stage, now)
        is_late = not stage.is_waiting and now - rollout.progress > spec.deadline_s
        # An earlier deploy's stall stays in the status until there is progress.
        stalled = is_late or (spec.stalled_at is not None and spec.stalled_at >= rollout.progress)
        return replace(rollout, stalled=stalled and not rollout.complete)


def _owners(templates: list[Template], logged: Service | None) -> dict[str, str]:
    """A plain name keeps its owner while any template has it, even after the owner's revision is pruned.

    A new one goes to the first of `templates` that has it.
    """
    before, version = (logged.templates, logged.version) if logged else ({}, "")
    owners: dict[str, str] = {}
    for template in templates:
        if len(owners) >= PLAIN_NAMES_MAX:
            break
        plain, name = template.plain_name, template.recorded_name(before)
        if (
            not name
            and version.endswith(f"+{template.digest_as_spelt}")
            and version != template.suffixed_name
        ):
            name = version  # 0.6.0 gave it this one.
        if name:
            owners[name] = template.digest
        if name and PUSH_SEPARATOR in name:
            owners |= {former: before[former] for former in template.replaced_images(before).values()}
        if plain in before or not name:
            owners.setdefault(plain, before.get(plain, template.digest))
    return owners
