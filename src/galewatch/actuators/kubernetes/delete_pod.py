"""Evict one pod of a workload.

The mark is on the workload, which outlives the pod. The decision names the pod, and a StatefulSet gives that
name to later ones. So `edit` takes only a pod that is older than its last bad sample, and stores its UID.

While it waits, its service can have no other action. So it waits only for pods that are still starting: a
broken one may need a rollback, or its own `delete_pod`.
"""

from datetime import datetime

from galewatch.actuators import wall_time
from galewatch.actuators.base import BLOCKED, ActuatorReply, Outcome
from galewatch.actuators.kubernetes.api import ApiError, ListPage, Object
from galewatch.actuators.kubernetes.change import (
    LIVE_PODS,
    ChangeDeclined,
    checked,
    controller,
    is_overdue,
    is_serving,
    is_terminating,
    labels,
)
from galewatch.actuators.kubernetes.eviction import EvictionGuard, mark_against
from galewatch.actuators.kubernetes.owners import EVICTING_LABEL, TURN_LABEL, PeerPods
from galewatch.actuators.kubernetes.workloads import (
    BEGAN_ON_LABEL,
    WorkloadChange,
    note_template,
    was_deployed_since,
)

GENERATED_PREFIX_MAX = 58
"""How much of its owner's name a pod's generated name keeps."""
WAITING_LABEL = "galewatch.io/evicting-since"
"""The Unix time at which it began to wait for another ready pod."""
PEER_PATIENCE_S = 120
FIRST_STATUS_S = 2
"""A kubelet first calls a pod unready within this long of its `startTime`."""
STARTING_REASONS = None, "ContainerCreating", "PodInitializing"


class DeletePod(WorkloadChange):
    def locate(self, target: str) -> tuple[str, str]:
        self._pod_name = checked(str(self.attempt.params.get("instance", "")).rpartition("/")[2])
        return super().locate(target)

    async def edit(self, target: Object) -> ActuatorReply:
        name, pod = self._pod_name, await self._pod()
        stranger = f"{name} is not a pod of the {target['kind']} {self.name}"
        # The agent has its name from the inventory, so there was such a pod. A person may have mistyped.
        is_known = not self.attempt.by_person and name.startswith(f"{self.name}-"[:GENERATED_PREFIX_MAX])
        if pod is None and not is_known:
            raise ChangeDeclined(stranger)
        if pod is None or (target["kind"] == "StatefulSet" and self._is_successor(pod)):
            return ActuatorReply(Outcome.DONE, f"{name} had gone already")
        await self.finish(target)  # An earlier one may never have been finished.
        peers = PeerPods(self.api, pod, target)
        family = await peers.family()
        if family is None or family.workload != target["metadata"]["uid"]:
            raise ChangeDeclined(stranger)
        if (node := pod["spec"].get("nodeName")) != (host := str(self.attempt.params.get("host", ""))):
            raise ChangeDeclined(f"{name} is on {node or 'no node'}, and not on {host!r}")
        if not self.attempt.by_person and (why := await peers.protection(family)):
            raise ChangeDeclined(f"{name} {why}")
        if why := mark_against(pod, self):
            raise ChangeDeclined(f"{name} {why}")
        is_last = is_serving(pod) and not await peers.peer_in(family)
        if is_last and await self._broken_beside(pod, target) >= target["spec"]["replicas"] - 1:
            raise ChangeDeclined(f"{name} is its workload's last ready pod")
        labels(target)[EVICTING_LABEL] = pod["metadata"]["uid"]
        note_template(target)
        return ActuatorReply(Outcome.RUNNING)

    async def advance(self, target: Object) -> ActuatorReply:
        if (pod := await self._doomed(target)) is None:
            return ActuatorReply(Outcome.DONE)
        if is_overdue(pod):
            return ActuatorReply(
                Outcome.RUNNING, f"{BLOCKED}{self._pod_name} has not ended in its grace period"
            )
        if TURN_LABEL not in labels(target):
            await self._take_turn(target)
        guard = EvictionGuard(self, target)
        obstacle = await guard.evict(pod)
        if obstacle and was_deployed_since(target):
            return ActuatorReply(
                Outcome.FAILED, f"someone deployed another version while it waited: {obstacle}"
            )
        if await self._waits_in_vain(guard, pod, target):
            return ActuatorReply(Outcome.FAILED, obstacle)
        return ActuatorReply(
            Outcome.RUNNING, f"{BLOCKED}{obstacle}" if obstacle else f"{self._pod_name} is ending"
        )

    async def cut_short(self, target: Object, reason: str) -> ActuatorReply:
        return (
            await super().cut_short(target, reason)
            if await self._doomed(target)
            else ActuatorReply(Outcome.DONE)
        )

    async def finish(self, target: Object) -> None:
        for label in EVICTING_LABEL, TURN_LABEL, WAITING_LABEL, BEGAN_ON_LABEL:
            labels(target).pop(label, None)

    async def _broken_beside(self, pod: Object, target: Object) -> int:
        """How many of the workload's other pods are."""
        if (family := await PeerPods(self.api, pod, target).family()) is None:
            return 0
        path = f"api/v1/namespaces/{self._namespace}/pods"
        pods = await self.api.items(path, labelSelector=family.selector, fieldSelector=LIVE_PODS)
        others = (one for one in pods if one["metadata"]["uid"] != pod["metadata"]["uid"])
        return sum(controller(one).get("uid") in family.owners and _is_broken(one) for one in others)

    async def _waits_in_vain(self, guard: EvictionGuard, pod: Object, target: Object) -> bool:
        if not guard.lacks_peer:
            return bool(guard.refused_under and await self._broken_beside(pod, target))
        others = max(1, target["spec"]["replicas"] - 1)  # A pool's member has none, and still has peers.
        return await self._broken_beside(pod, target) >= others or await self._is_out_of_patience(target)

    async def _is_out_of_patience(self, target: Object) -> bool:
        if not labels(target).get(WAITING_LABEL, "").isdecimal():
            labels(target)[WAITING_LABEL] = str(int(wall_time.seconds()))
            await self.store(target)
        return wall_time.seconds() >= int(labels(target)[WAITING_LABEL]) + PEER_PATIENCE_S

    async def _take_turn(self, target: Object) -> None:
        """Without the right to list nodes it gets none, and relies on no pod that another action takes."""
        try:
            nodes = await self.api.page("api/v1/nodes", ListPage[Object], limit="1")
        except ApiError as error:
            if error.status != 403:
                raise
            return
        labels(target)[TURN_LABEL] = (
            f"{nodes.metadata.resource_version}.{target['metadata']['resourceVersion']}"
        )
        await self.store(target)

    def _is_successor(self, pod: Object) -> bool:
        earliest, latest = self.api.made_between(pod)
        if earliest <= self.attempt.decided_at < latest:
            raise ChangeDeclined(
                f"{self._pod_name} was made at about the time of the decision, so it may be a later pod of"
                " that name"
            )
        if self.attempt.ailed_ts < latest <= self.attempt.decided_at:
            raise ChangeDeclined(
                f"{self._pod_name} is no older than its last bad sample, which may be an earlier pod's"
            )
        return earliest > self.attempt.decided_at

    async def _doomed(self, target: Object) -> Object | None:
        if EVICTING_LABEL not in labels(target):
            raise ChangeDeclined(f"someone removed the label {EVICTING_LABEL}, which said which pod to evict")
        pod = await self._pod()
        return pod if pod and pod["metadata"]["uid"] == labels(target)[EVICTING_LABEL] else None

    async def _pod(self) -> Object | None:
        path, name = f"api/v1/namespaces/{self._namespace}/pods", f"metadata.name={self._pod_name}"
        return next(iter(await self.api.items(path, fieldSelector=name)), None)


def _is_broken(pod: Object) -> bool:
    """It is not ready, and that is not because it is starting or ending."""
    if is_serving(pod) or is_terminating(pod):
        return False
    status = pod["status"]
    for one in *status.get("initContainerStatuses", ()), *status.get("containerStatuses", ()):
        if (
            one.get("restartCount")
            or one.get("state", {}).get("waiting", {}).get("reason") not in STARTING_REASONS
        ):
            return True
    if status.get("phase") != "Running":
        return False
    ready = next((one for one in status.get("conditions", ()) if one["type"] == "Ready"), dict[str, str]())
    started, changed = status.get("startTime"), ready.get("lastTransitionTime")
    if not (started and changed):
        return True
    return (
        datetime.fromisoformat(changed) - datetime.fromisoformat(started)
    ).total_seconds() > FIRST_STATUS_S
