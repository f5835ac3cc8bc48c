"""Roll a Deployment or a StatefulSet back, by restoring the whole of an earlier revision's pod template."""

import xxhash

from galewatch.actuators.base import ActuatorReply, Outcome
from galewatch.actuators.kubernetes.api import Object
from galewatch.actuators.kubernetes.change import (
    ChangeDeclined,
    annotations,
    is_overdue,
    is_terminating,
    labels,
)
from galewatch.actuators.kubernetes.eviction import EvictionGuard
from galewatch.actuators.kubernetes.needs import check_can_start
from galewatch.actuators.kubernetes.ownership import hand_back_template, note_as_applied
from galewatch.actuators.kubernetes.templates import PUSH_SEPARATOR, Template, before_any_push
from galewatch.actuators.kubernetes.workloads import WorkloadChange, WorkloadLeftover

LAST_ROLLBACK_LABEL = "galewatch.io/last-rollback"
EVICTED_ANNOTATION = "galewatch.io/evicted"  # Such as "db-2=UID db-1=UID", while a rollback runs.


def rollback_label(bad: object, good: object, revision: int) -> str:
    """The value of `LAST_ROLLBACK_LABEL`. `revision` is the workload's newest before the rollback."""
    return f"{_pair(bad, good)}.{revision}"


def marks_rollback(label: str | None, bad: str, good: str, bad_revision: int) -> bool:
    """Tells the agent's rollback from a deploy. The label stays, but `bad` is renumbered if it returns."""
    pair, _, revision = (label or "").partition(".")
    return pair == _pair(bad, good) and revision.isdecimal() and bad_revision <= int(revision)


def _pair(bad: object, good: object) -> str:
    return xxhash.xxh64_hexdigest(f"{bad}\n{good}".encode())


class WorkloadRollback(WorkloadChange):
    def locate(self, target: str) -> tuple[str, str]:
        self._bad, self._good = self.attempt.params.get("from"), self.attempt.params.get("to")
        return super().locate(target)

    async def edit(self, target: Object) -> ActuatorReply:
        workload = self._workload(target)
        if (version := self._version(target["spec"]["template"])) != self._bad:
            raise ChangeDeclined(f"the {workload.kind} is at version {version!r}, not {self._bad!r}")
        if workload.standstill:
            raise ChangeDeclined(workload.standstill)
        # The same rollback can be needed twice only if something reverted the first. Give way once: the veto
        # that follows holds the agent back, and a person who lifts it, or who asks, does want another try.
        is_repeat = labels(target).pop(LAST_ROLLBACK_LABEL, "").startswith(_pair(self._bad, self._good))
        if is_repeat and not self.attempt.by_person:
            return ActuatorReply(
                Outcome.OVERRULED, f"someone put version {self._bad!r} back after its last rollback"
            )
        history = await workload.history()
        template = self._template_to_restore(history, workload.kind)
        await check_can_start(self.api, target, template, f"version {self._good!r}")
        note_as_applied(target, template)
        target["spec"]["template"] = template
        annotations(target).pop(EVICTED_ANNOTATION, None)
        labels(target)[LAST_ROLLBACK_LABEL] = rollback_label(self._bad, self._good, max(history))
        return ActuatorReply(Outcome.RUNNING)

    async def tidy(self) -> None:
        if hand_back_template(target := await self.read()):
            await self.api.write(self.collection, target)

    async def advance(self, target: Object) -> ActuatorReply:
        workload = self._workload(target)
        leftovers = await workload.leftovers(self._is_bad)
        if ending := await self._ending(target, leftovers):
            return ending
        if workload.has_stalled:
            return workload.as_stalled()
        if hand_back_template(target):
            await self.api.write(self.collection, target)
            return ActuatorReply(Outcome.RUNNING, workload.progress)  # What was read is out of date now.
        return workload.as_running(await self._unblock(target, leftovers))

    def stands(self, target: Object) -> bool:
        return (
            self._version(target["spec"]["template"]) == self._good and not self._workload(target).standstill
        )

    async def cut_short(self, target: Object, reason: str) -> ActuatorReply:
        # Pausing or reverting the rollout here would keep the bad version in service.
        workload = self._workload(target)
        note = f"aborted, and the rollout is left to Kubernetes: {reason}; {workload.progress}"
        ending = await self._ending(target, await workload.leftovers(self._is_bad))
        return ending or ActuatorReply(Outcome.FAILED, note)

    async def finish(self, target: Object) -> None:
        hand_back_template(target)
        annotations(target).pop(EVICTED_ANNOTATION, None)

    async def _ending(self, target: Object, leftovers: list[WorkloadLeftover]) -> ActuatorReply | None:
        workload = self._workload(target)
        if (version := self._version(target["spec"]["template"])) != self._good:
            is_undone = version in (self._bad, *self.attempt.known_bad)  # Any other is the fix.
            outcome = Outcome.OVERRULED if is_undone else Outcome.DONE
            return ActuatorReply(outcome, f"someone changed the version to {version!r}")
        if not leftovers and await workload.is_rolled_out():
            return ActuatorReply(Outcome.DONE)
        return ActuatorReply(Outcome.OVERRULED, workload.standstill) if workload.standstill else None

    async def _unblock(self, target: Object, leftovers: list[WorkloadLeftover]) -> str:
        """A StatefulSet replaces no pod while any is broken, so this evicts one. Returns why not, if so.

        Each name is evicted once, whatever comes back. Noting that first fails if the rollback has ended.
        No mark against disruption stops a rollout, so none keeps a broken pod of the bad version.
        """
        evicted = dict(
            pair.partition("=")[::2] for pair in annotations(target).get(EVICTED_ANNOTATION, "").split()
        )
        for one in leftovers:
            if is_terminating(one.pod) and (name := one.pod["metadata"]["name"]) in evicted:
                return (
                    f"{name} was evicted, and has not ended in its grace period"
                    if is_overdue(one.pod)
                    else ""
                )
        broken = next((one for one in leftovers if one.is_broken and not one.obstacle), None)
        if broken is None:
            return next((one.obstacle for one in leftovers if one.obstacle), "")
        pod = broken.pod["metadata"]
        if pod["name"] not in evicted:
            annotations(target)[EVICTED_ANNOTATION] = " ".join(
                f"{name}={uid}" for name, uid in (evicted | {pod["name"]: pod["uid"]}).items()
            )
            await self.api.write(self.collection, target)
        elif evicted[pod["name"]] != pod["uid"]:
            return f"{pod['name']} was evicted, came back on the same version, and is not ready"
        obstacle = await EvictionGuard(self, target, heeds_marks=False).evict(broken.pod)
        return obstacle and f"{pod['name']} holds the rollout up; {obstacle}"

    def _is_bad(self, template: Object) -> bool:
        return self._version(template) in (self._bad, *self.attempt.known_bad)

    def _version(self, template: Object) -> str:
        found, attempt = Template.of(template), self.attempt
        name = found.name(attempt.templates)
        is_asked_for = found.suffixed_name in (self._bad, self._good, *attempt.known_bad)
        return found.suffixed_name if is_asked_for and PUSH_SEPARATOR not in name else name

    def _template_to_restore(self, history: dict[int, Object | None], kind: str) -> Object:
        """Walks back from the newest revision, past only those that are known to be bad."""
        bad, good = self._bad, self._good
        versions = {number: self._version(template) for number, template in history.items() if template}
        if good not in versions.values() and before_any_push(str(good)) in map(
            before_any_push, versions.values()
        ):
            raise ChangeDeclined(
                f"the image's tag has been pushed again since version {good!r}, so no pod template can"
                " bring that back: push the earlier image again, or deploy it by its digest"
            )
        if good == bad or good not in versions.values():
            raise ChangeDeclined(f"the {kind} has no earlier revision at version {good!r}")
        passed_over = {bad, *self.attempt.known_bad} - {good}
        number = max(
            number for number in history if number not in versions or versions[number] not in passed_over
        )
        if (template := history[number]) and versions[number] == good:
            return template
        skipped = f"version {versions[number]!r}" if template else "deleted"
        raise ChangeDeclined(
            f"going back to {good!r} would skip revision {number} ({skipped}), which may be sound"
        )
