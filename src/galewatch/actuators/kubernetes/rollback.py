"""Roll a Deployment or a StatefulSet back, by restoring the whole of an earlier revision's pod template."""

import xxhash

from galewatch.actuators.base import BLOCKED, Outcome, Reply
from galewatch.actuators.kubernetes.api import ApiError, Object
from galewatch.actuators.kubernetes.change import Change, Declined, checked, labels, some_of
from galewatch.actuators.kubernetes.ownership import hand_back_template, note_as_applied
from galewatch.actuators.kubernetes.templates import Template
from galewatch.actuators.kubernetes.throttle import Headroom
from galewatch.actuators.kubernetes.workloads import WORKLOADS, Workload

LAST_ROLLBACK_LABEL = "galewatch.io/last-rollback"
REFERENCE_FIELDS = {"configMap", "configMapRef", "configMapKeyRef", "secret", "secretRef", "secretKeyRef"}


def rollback_label(bad: object, good: object) -> str:
    """The value of `LAST_ROLLBACK_LABEL`. Discovery tells the agent's rollback from a deploy by it."""
    return xxhash.xxh64_hexdigest(f"{bad}\n{good}".encode())


class Rollback(Change):
    def locate(self, target: str) -> tuple[str, str]:
        self._bad, self._good = self.attempt.params.get("from"), self.attempt.params.get("to")
        self._namespace, name = (
            target.split("/", 1) if "/" in target else (self.api.default_namespace, target)
        )
        self._apps = f"apis/apps/v1/namespaces/{checked(self._namespace)}"
        return "", checked(name)  # `read` finds the collection.

    async def read(self) -> Object:
        missing = []
        for kind in WORKLOADS.values():
            self.collection = f"{self._apps}/{kind.plural}"
            try:
                return await super().read()
            except ApiError as error:
                if not error.gone:
                    raise
                missing.append(error)
        raise missing[0]

    async def edit(self, target: Object) -> Reply:
        workload = self._workload(target)
        if (version := self._version(target["spec"]["template"])) != self._bad:
            raise Declined(f"the {workload.kind} is at version {version!r}, not {self._bad!r}")
        if workload.standstill:
            raise Declined(workload.standstill)
        # The same rollback can be needed twice only if something reverted the first. Give way once: the veto
        # that follows holds the agent back, and a person who lifts it does want another try.
        this_rollback = rollback_label(self._bad, self._good)
        if labels(target).pop(LAST_ROLLBACK_LABEL, None) == this_rollback:
            return Reply(Outcome.OVERRULED, f"someone put version {self._bad!r} back after its last rollback")
        template = self._template_to_restore(await workload.history(), workload.kind)
        # A deployer deletes what its release no longer uses, and the agent has no right to look for it.
        doubtful = sorted(_references(template) - _references(target["spec"]["template"]))
        if doubtful and target["spec"].get("strategy", {}).get("type") == "Recreate":
            raise Declined(
                f"it would stop every pod first, and version {self._good!r} needs {some_of(doubtful)},"
                " which may have been deleted"
            )
        target["spec"]["template"] = template
        note_as_applied(target)
        labels(target)[LAST_ROLLBACK_LABEL] = this_rollback
        return Reply(Outcome.RUNNING)

    async def tidy(self) -> None:
        if hand_back_template(target := await self.read()):
            await self.api.write(self.collection, target)

    async def advance(self, target: Object) -> Reply:
        workload = self._workload(target)
        if ending := self._ending(target):
            return ending
        if workload.has_stalled:
            how = "; ".join(filter(None, [workload.obstacle, workload.progress]))
            return Reply(Outcome.FAILED, f"it passed its progress deadline: {how}")
        if hand_back_template(target):
            await self.api.write(self.collection, target)
        if headroom := await Headroom.under_throttle(self.api, self._namespace):
            await headroom.lend(await workload.pods_lacking())
        obstacle = await self._unblock(workload) or workload.obstacle
        return Reply(
            Outcome.RUNNING, f"{BLOCKED}{obstacle}; {workload.progress}" if obstacle else workload.progress
        )

    def cut_short(self, target: Object, reason: str) -> Reply:
        # Pausing or reverting the rollout here would keep the bad version in service.
        note = f"aborted, and the rollout is left to Kubernetes: {reason}; {self._workload(target).progress}"
        return self._ending(target) or Reply(Outcome.FAILED, note)

    async def finish(self, target: Object) -> None:
        hand_back_template(target)
        if headroom := await Headroom.under_throttle(self.api, self._namespace):
            await headroom.take_back()

    def _workload(self, target: Object) -> Workload:
        return WORKLOADS[target["kind"]](self.api, target)

    def _ending(self, target: Object) -> Reply | None:
        workload = self._workload(target)
        if (version := self._version(target["spec"]["template"])) != self._good:
            is_undone = version in (self._bad, *self.attempt.known_bad)  # Any other is the fix.
            outcome = Outcome.OVERRULED if is_undone else Outcome.DONE
            return Reply(outcome, f"someone changed the version to {version!r}")
        if workload.is_rolled_out:
            return Reply(Outcome.DONE)
        return Reply(Outcome.OVERRULED, workload.standstill) if workload.standstill else None

    async def _unblock(self, workload: Workload) -> str:
        """Evicts a pod that holds the rollout up. It serves nothing. Returns why it cannot, if so."""
        for pod in (await workload.pods_in_the_way())[:1]:
            try:
                await self.api.evict(pod["metadata"])
            except ApiError as error:
                return f"could not evict {pod['metadata']['name']}, which holds the rollout up: {error}"
        return ""

    def _version(self, template: Object) -> str:
        found, attempt = Template.of(template), self.attempt
        if found.suffixed_name in (self._bad, self._good, *attempt.known_bad):
            return found.suffixed_name
        return found.name(attempt.templates)

    def _template_to_restore(self, history: dict[int, Object | None], kind: str) -> Object:
        """Walks back from the newest revision, past only those that are known to be bad."""
        bad, good = self._bad, self._good
        versions = {number: self._version(template) for number, template in history.items() if template}
        if good == bad or good not in versions.values():
            raise Declined(f"the {kind} has no earlier revision at version {good!r}")
        passed_over = {bad, *self.attempt.known_bad} - {good}
        number = max(
            number for number in history if number not in versions or versions[number] not in passed_over
        )
        if (template := history[number]) and versions[number] == good:
            return template
        skipped = f"version {versions[number]!r}" if template else "deleted"
        raise Declined(f"going back to {good!r} would skip revision {number} ({skipped}), which may be sound")


def _references(part: object) -> set[str]:
    """The names of the ConfigMaps and Secrets without which a template's pods cannot start."""
    if isinstance(part, list):
        return set[str]().union(*map(_references, part))
    if not isinstance(part, dict):
        return set()
    return _references(list(part.values())) | {
        reference.get("name") or reference.get("secretName", "")
        for field in REFERENCE_FIELDS
        if isinstance(reference := part.get(field), dict) and not reference.get("optional")
    }
