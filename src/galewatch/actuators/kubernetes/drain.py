"""Drain and undrain a node.

`edit` only taints. The first `advance` then lists the pods, and stores that list on the node, so that all
machines use the same one. A pod that tolerates the taint and comes back has a new UID, and is left alone.
"""

from datetime import timedelta

from galewatch.actuators.base import BLOCKED, ActionInForce, ActuatorReply, Outcome
from galewatch.actuators.kubernetes import taint
from galewatch.actuators.kubernetes.api import Object
from galewatch.actuators.kubernetes.change import (
    LIVE_PODS,
    ChangeDeclined,
    ObjectChange,
    annotations,
    checked,
    controller,
    is_overdue,
    is_terminating,
    some_of,
)
from galewatch.actuators.kubernetes.eviction import EvictionGuard, name_of
from galewatch.actuators.kubernetes.owners import TURN_ANNOTATION
from galewatch.actuators.kubernetes.ownership import hand_back_taints

PODS_ANNOTATION = "galewatch.io/evicting"
MIRROR_ANNOTATION = "kubernetes.io/config.mirror"
# A dead kubelet never confirms a deletion, so a drain stops waiting this long after a pod's grace period.
DELETION_PATIENCE = timedelta(seconds=60)
REOPENED = "someone reopened the node"


class _NodeChange(ObjectChange):
    def locate(self, target: str) -> tuple[str, str]:
        return "api/v1/nodes", checked(target)


class Drain(_NodeChange):
    # An autoscaler deletes a node as soon as it is empty. That must neither page nor refund the budget.
    once_deleted = ActuatorReply(Outcome.DONE, "the node was deleted")

    async def edit(self, target: Object) -> ActuatorReply:
        if objection := self._objection(await self._pods()):
            raise ChangeDeclined(objection)
        _clear_progress(target)
        taint.close(target, self.attempt.id)
        return ActuatorReply(Outcome.RUNNING)

    async def advance(self, target: Object) -> ActuatorReply:
        if overruled := _overruled(target):
            return overruled
        pods = await self._pods()
        listed = annotations(target).get(PODS_ANNOTATION)
        remaining = [pod for pod in pods if listed is None or pod["metadata"]["uid"] in listed.split()]
        # Pods can arrive, or lose their owners, after the check in `edit`.
        if objection := self._objection(remaining or pods):
            return ActuatorReply(Outcome.FAILED, objection)
        if not remaining:
            late = some_of([name_of(pod) for pod in pods])
            return ActuatorReply(Outcome.DONE, late and f"these pods came after the taint, and stay: {late}")
        if listed is None or TURN_ANNOTATION not in annotations(target):
            annotations(target)[PODS_ANNOTATION] = " ".join(pod["metadata"]["uid"] for pod in remaining)
            annotations(target)[TURN_ANNOTATION] = target["metadata"]["resourceVersion"]
            await self.api.write(self.collection, target)
        return await self._evict_all(remaining, target, is_first=listed is None)

    def stands(self, target: Object) -> bool:
        return not _overruled(target)

    async def cut_short(self, target: Object, reason: str) -> ActuatorReply:
        return _overruled(target) or ActuatorReply(
            Outcome.FAILED, f"aborted, and the node stays closed: {reason}"
        )

    async def finish(self, target: Object) -> None:
        _clear_progress(target)

    async def tend(self, target: Object, standing: ActionInForce) -> str | None:
        return None if taint.is_closed(target) else REOPENED

    async def _pods(self) -> list[Object]:
        pods = await self.api.items("api/v1/pods", fieldSelector=f"spec.nodeName={self.name},{LIVE_PODS}")
        return [pod for pod in pods if _must_leave(pod)]

    def _objection(self, pods: list[Object]) -> str:
        """Why kubectl would not drain these pods without a further flag. Empty if it would."""
        objections = []
        for param, harm, applies in (
            ("force", "have no controller to recreate them", _is_unmanaged),
            ("delete_emptydir_data", "would lose the data in an emptyDir", _has_empty_dir),
        ):
            names = [name_of(pod) for pod in pods if applies(pod) and not is_terminating(pod)]
            if names and not self.allows(param):
                objections.append(f'these pods {harm}, and the param {param} is not "yes": {some_of(names)}')
        return "; ".join(objections)

    async def _evict_all(self, pods: list[Object], target: Object, is_first: bool) -> ActuatorReply:
        guard = EvictionGuard(self, target, force=self.allows("force"), is_first=is_first)
        obstacles = [obstacle for pod in pods if (obstacle := await guard.evict(pod))]
        if (node := guard.refused_under) and taint.announce(node):
            await self.api.write(self.collection, node)
        note = f"waiting for {some_of([name_of(pod) for pod in pods])}"
        return ActuatorReply(Outcome.RUNNING, f"{BLOCKED}{note}; {obstacles[0]}" if obstacles else note)


class Undrain(_NodeChange):
    is_undo = True

    async def edit(self, target: Object) -> ActuatorReply:
        taint.reopen(target)
        _clear_progress(target)
        note = "the cordon is someone else's, so it stays" if taint.is_cordoned(target) else ""
        return ActuatorReply(Outcome.DONE, note)

    async def tidy(self) -> None:
        node = await self.read()
        if not taint.is_drained(node) and hand_back_taints(node):
            await self.api.write(self.collection, node)


def _clear_progress(node: Object) -> None:
    annotations(node).pop(PODS_ANNOTATION, None)
    annotations(node).pop(TURN_ANNOTATION, None)
    taint.end_announcement(node)


def _overruled(node: Object) -> ActuatorReply | None:
    if not taint.is_closed(node):
        return ActuatorReply(Outcome.OVERRULED, REOPENED)
    if taint.cordon_was_replaced(node):
        return ActuatorReply(Outcome.OVERRULED, "someone replaced the cordon with their own")
    return None


def _must_leave(pod: Object) -> bool:
    """DaemonSet pods and static pods belong to their node."""
    if controller(pod).get("kind") == "DaemonSet" or MIRROR_ANNOTATION in annotations(pod):
        return False
    return not is_overdue(pod, DELETION_PATIENCE)


def _is_unmanaged(pod: Object) -> bool:
    return not controller(pod)


def _has_empty_dir(pod: Object) -> bool:
    return any("emptyDir" in volume for volume in pod["spec"].get("volumes", ()))
