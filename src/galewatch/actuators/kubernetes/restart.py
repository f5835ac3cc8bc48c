"""Replace all of a workload's pods in turn, with others of the same version."""

from galewatch.actuators import wall_time
from galewatch.actuators.base import ActuatorReply, Outcome
from galewatch.actuators.kubernetes.api import Object
from galewatch.actuators.kubernetes.change import (
    ChangeDeclined,
    annotations,
    labels,
)
from galewatch.actuators.kubernetes.needs import check_can_start
from galewatch.actuators.kubernetes.templates import RESTART_ANNOTATION, digest_of
from galewatch.actuators.kubernetes.workloads import (
    BEGAN_ON_LABEL,
    WorkloadChange,
    note_template,
    was_deployed_since,
)

RESTARTING_LABEL = "galewatch.io/restarting"
"""A digest of a running restart's time, which shows whether the template still has that."""


class Restart(WorkloadChange):
    """As `kubectl rollout restart`. A version's name leaves that annotation out, so this is no deploy."""

    async def edit(self, target: Object) -> ActuatorReply:
        if standstill := self._workload(target).standstill or _partition(target):
            raise ChangeDeclined(standstill)
        await check_can_start(self.api, target, target["spec"]["template"], "a new pod")
        annotations(target["spec"]["template"])[RESTART_ANNOTATION] = wall_time.now().isoformat()
        labels(target)[RESTARTING_LABEL] = _restart_in(target)
        note_template(target)
        return ActuatorReply(Outcome.RUNNING)

    async def advance(self, target: Object) -> ActuatorReply:
        workload = self._workload(target)
        if labels(target).get(RESTARTING_LABEL) != _restart_in(target):
            return ActuatorReply(Outcome.OVERRULED, "someone undid the restart, or began another")
        if partition := _partition(target):  # Kubernetes calls a rollout complete once it has come that far.
            return ActuatorReply(Outcome.OVERRULED, partition)
        leftovers = await workload.leftovers(lambda _: False)
        if not leftovers and await workload.is_rolled_out():
            return ActuatorReply(Outcome.DONE)
        if workload.standstill:
            return ActuatorReply(Outcome.OVERRULED, workload.standstill)
        if was_deployed_since(target):
            return ActuatorReply(
                Outcome.DONE, "someone deployed another version, whose rollout replaces the pods"
            )
        if workload.has_stalled:
            return workload.as_stalled()
        broken = next((one.pod["metadata"]["name"] for one in leftovers if one.is_broken), None)
        return workload.as_running(f"{broken} is not ready, which holds the rollout up" if broken else "")

    async def cut_short(self, target: Object, reason: str) -> ActuatorReply:
        if (reply := await self.advance(target)).outcome is not Outcome.RUNNING:
            return reply
        return ActuatorReply(Outcome.FAILED, f"aborted, and the rollout is left to Kubernetes: {reason}")

    async def finish(self, target: Object) -> None:
        for label in RESTARTING_LABEL, BEGAN_ON_LABEL:
            labels(target).pop(label, None)


def _restart_in(workload: Object) -> str:
    return digest_of(annotations(workload["spec"]["template"]).get(RESTART_ANNOTATION))


def _partition(workload: Object) -> str | None:
    """Says so if a StatefulSet's partition keeps some pods from being replaced."""
    partition = workload["spec"].get("updateStrategy", {}).get("rollingUpdate", {}).get("partition")
    return f"the StatefulSet's partition keeps its first {partition} pods as they are" if partition else None
