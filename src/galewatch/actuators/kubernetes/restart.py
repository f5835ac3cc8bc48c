"""Replace pods with others of the same version: all of a workload's in turn, or just one."""

from datetime import UTC, datetime

from galewatch.actuators.base import BLOCKED, Outcome, Reply
from galewatch.actuators.kubernetes import PROTECTED_LABEL, is_protected
from galewatch.actuators.kubernetes.api import ApiError, Object
from galewatch.actuators.kubernetes.change import (
    Declined,
    annotations,
    checked,
    is_overdue,
    is_terminating,
    labels,
)
from galewatch.actuators.kubernetes.owners import selector_of
from galewatch.actuators.kubernetes.templates import RESTART_ANNOTATION, digest_of
from galewatch.actuators.kubernetes.workloads import WorkloadChange

EVICTING_LABEL = "galewatch.io/evicting"
"""The pod's UID, on its workload. It is a label for the same reason as the mark is."""
RESTARTING_LABEL = "galewatch.io/restarting"
"""A digest of a running restart's time, which shows whether the template still has that."""


class Restart(WorkloadChange):
    """As `kubectl rollout restart`. A version's name leaves that annotation out, so this is no deploy."""

    async def edit(self, target: Object) -> Reply:
        if standstill := self._workload(target).standstill or _partition(target):
            raise Declined(standstill)
        annotations(target["spec"]["template"])[RESTART_ANNOTATION] = datetime.now(UTC).isoformat()
        labels(target)[RESTARTING_LABEL] = _restart_in(target)
        return Reply(Outcome.RUNNING)

    async def advance(self, target: Object) -> Reply:
        workload = self._workload(target)
        if labels(target).get(RESTARTING_LABEL) != _restart_in(target):
            return Reply(Outcome.OVERRULED, "someone undid the restart, or began another")
        if partition := _partition(target):  # Kubernetes calls a rollout complete once it has come that far.
            return Reply(Outcome.OVERRULED, partition)
        leftovers = await workload.leftovers(lambda _: False)
        if not leftovers and await workload.is_rolled_out():
            return Reply(Outcome.DONE)
        if workload.standstill:
            return Reply(Outcome.OVERRULED, workload.standstill)
        if workload.has_stalled:
            return workload.as_stalled()
        broken = next((one.pod["metadata"]["name"] for one in leftovers if one.is_broken), None)
        return workload.as_running(f"{broken} is not ready, which holds the rollout up" if broken else "")

    async def cut_short(self, target: Object, reason: str) -> Reply:
        if (reply := await self.advance(target)).outcome is not Outcome.RUNNING:
            return reply
        return Reply(Outcome.FAILED, f"aborted, and the rollout is left to Kubernetes: {reason}")

    async def finish(self, target: Object) -> None:
        labels(target).pop(RESTARTING_LABEL, None)


def _restart_in(workload: Object) -> str:
    return digest_of(annotations(workload["spec"]["template"]).get(RESTART_ANNOTATION))


def _partition(workload: Object) -> str | None:
    """Says so if a StatefulSet's partition keeps some pods from being replaced."""
    partition = workload["spec"].get("updateStrategy", {}).get("rollingUpdate", {}).get("partition")
    return f"the StatefulSet's partition keeps its first {partition} pods as they are" if partition else None


class DeletePod(WorkloadChange):
    """The mark is on the workload, which outlives the pod. The pod's UID is stored in the same write, so no
    later pod of its name is ever evicted."""

    def locate(self, target: str) -> tuple[str, str]:
        self._pod_name = checked(str(self.attempt.params.get("instance", "")).rpartition("/")[2])
        return super().locate(target)

    async def edit(self, target: Object) -> Reply:
        pod = await self._pod()
        if pod is None or await self._is_successor(pod, target):
            return Reply(Outcome.DONE, f"{self._pod_name} had gone already")
        if await self._pod(labelSelector=selector_of(target)) is None:
            raise Declined(f"{self._pod_name} is not a pod of the {target['kind']} {self.name}")
        if is_protected(labels(pod).get(PROTECTED_LABEL)) and not self.attempt.by_person:
            raise Declined(f"{self._pod_name} is protected")
        labels(target)[EVICTING_LABEL] = pod["metadata"]["uid"]
        return Reply(Outcome.RUNNING)

    async def advance(self, target: Object) -> Reply:
        if (pod := await self._doomed(target)) is None:
            return Reply(Outcome.DONE)
        if is_overdue(pod):
            return Reply(Outcome.RUNNING, f"{BLOCKED}{self._pod_name} has not ended in its grace period")
        try:
            if not is_terminating(pod):
                await self.api.evict(pod["metadata"])
        except ApiError as error:
            if not error.gone and error.status != 409:
                return Reply(Outcome.RUNNING, f"{BLOCKED}could not evict {self._pod_name}; {error}")
        return Reply(Outcome.RUNNING, f"{self._pod_name} is ending")

    async def cut_short(self, target: Object, reason: str) -> Reply:
        return await super().cut_short(target, reason) if await self._doomed(target) else Reply(Outcome.DONE)

    async def finish(self, target: Object) -> None:
        labels(target).pop(EVICTING_LABEL, None)

    async def _is_successor(self, pod: Object, target: Object) -> bool:
        """Only a StatefulSet gives a pod's name to a later one, which may be on another node."""
        node, host = pod["spec"].get("nodeName"), str(self.attempt.params.get("host", ""))
        if node == host:
            return False
        if target["kind"] == "StatefulSet":
            try:
                await self.api.get(f"api/v1/nodes/{checked(host)}")
            except ApiError as error:
                if not error.gone:  # If no node has that name, it may be another name for the pod's own.
                    raise
            else:
                return True
        raise Declined(f"{self._pod_name} is on {node or 'no node'}, and not on {host!r}")

    async def _doomed(self, target: Object) -> Object | None:
        if EVICTING_LABEL not in labels(target):
            raise Declined(f"someone removed the label {EVICTING_LABEL}, which said which pod to evict")
        pod = await self._pod()
        return pod if pod and pod["metadata"]["uid"] == labels(target)[EVICTING_LABEL] else None

    async def _pod(self, **selectors: str) -> Object | None:
        path, name = f"api/v1/namespaces/{self._namespace}/pods", f"metadata.name={self._pod_name}"
        return next(iter(await self.api.items(path, fieldSelector=name, **selectors)), None)
