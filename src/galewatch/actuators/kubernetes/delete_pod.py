"""Evict one pod of a workload.

The mark is on the workload, which outlives the pod. The decision names the pod, and a StatefulSet gives that
name to later ones. So `edit` takes only a pod that is older than the decision, and stores its UID.
"""

from galewatch.actuators.base import BLOCKED, Outcome, Reply
from galewatch.actuators.kubernetes.api import ApiError, Object, Page
from galewatch.actuators.kubernetes.change import Declined, checked, is_overdue, is_serving, labels
from galewatch.actuators.kubernetes.eviction import Guard
from galewatch.actuators.kubernetes.owners import EVICTING_LABEL, TURN_LABEL, Peers
from galewatch.actuators.kubernetes.workloads import WorkloadChange

GENERATED_PREFIX_MAX = 58
"""How much of its owner's name a pod's generated name keeps."""


class DeletePod(WorkloadChange):
    def locate(self, target: str) -> tuple[str, str]:
        self._pod_name = checked(str(self.attempt.params.get("instance", "")).rpartition("/")[2])
        return super().locate(target)

    async def edit(self, target: Object) -> Reply:
        name, pod = self._pod_name, await self._pod()
        stranger = f"{name} is not a pod of the {target['kind']} {self.name}"
        # The agent has its name from the inventory, so there was such a pod. A person may have mistyped.
        is_known = not self.attempt.by_person and name.startswith(f"{self.name}-"[:GENERATED_PREFIX_MAX])
        if pod is None and not is_known:
            raise Declined(stranger)
        if pod is None or (target["kind"] == "StatefulSet" and self._is_successor(pod)):
            return Reply(Outcome.DONE, f"{name} had gone already")
        labels(target).pop(TURN_LABEL, None)
        peers = Peers(self.api, pod, target)
        family = await peers.family()
        if family is None or family.workload != target["metadata"]["uid"]:
            raise Declined(stranger)
        if (node := pod["spec"].get("nodeName")) != (host := str(self.attempt.params.get("host", ""))):
            raise Declined(f"{name} is on {node or 'no node'}, and not on {host!r}")
        if not self.attempt.by_person and (why := await peers.protection(family)):
            raise Declined(f"{name} {why}")
        # No other pod is on its way, and a wait would hold up the service's other actions.
        if target["spec"].get("replicas") == 1 and is_serving(pod) and not await peers.peer_in(family):
            raise Declined(f"{name} is its workload's last ready pod")
        labels(target)[EVICTING_LABEL] = pod["metadata"]["uid"]
        return Reply(Outcome.RUNNING)

    async def advance(self, target: Object) -> Reply:
        if (pod := await self._doomed(target)) is None:
            return Reply(Outcome.DONE)
        if is_overdue(pod):
            return Reply(Outcome.RUNNING, f"{BLOCKED}{self._pod_name} has not ended in its grace period")
        if TURN_LABEL not in labels(target):
            await self._take_turn(target)
        obstacle = await Guard(self, target).evict(pod)
        return Reply(Outcome.RUNNING, f"{BLOCKED}{obstacle}" if obstacle else f"{self._pod_name} is ending")

    async def cut_short(self, target: Object, reason: str) -> Reply:
        return await super().cut_short(target, reason) if await self._doomed(target) else Reply(Outcome.DONE)

    async def finish(self, target: Object) -> None:
        labels(target).pop(EVICTING_LABEL, None)
        labels(target).pop(TURN_LABEL, None)

    async def _take_turn(self, target: Object) -> None:
        """Without the right to list nodes it gets none, and relies on no pod that another action takes."""
        try:
            nodes = await self.api.page("api/v1/nodes", Page[Object], limit="1")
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
            raise Declined(
                f"{self._pod_name} was made at about the time of the decision, so it may be a later pod of"
                " that name"
            )
        return earliest > self.attempt.decided_at

    async def _doomed(self, target: Object) -> Object | None:
        if EVICTING_LABEL not in labels(target):
            raise Declined(f"someone removed the label {EVICTING_LABEL}, which said which pod to evict")
        pod = await self._pod()
        return pod if pod and pod["metadata"]["uid"] == labels(target)[EVICTING_LABEL] else None

    async def _pod(self) -> Object | None:
        path, name = f"api/v1/namespaces/{self._namespace}/pods", f"metadata.name={self._pod_name}"
        return next(iter(await self.api.items(path, fieldSelector=name)), None)
