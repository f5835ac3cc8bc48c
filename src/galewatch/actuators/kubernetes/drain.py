"""Drain and undrain a node.

`edit` only taints. The first `advance` then lists the pods, and stores that list on the node, so that all
machines use the same one. A pod that tolerates the taint and comes back has a new UID, and is left alone.

An eviction cannot be made conditional on the node or on another pod. So evictions go one at a time, each
straight after reads which show that the drain still stands, and that the pod's workload serves elsewhere.

An operator may take the request to evict as its cue to move the pod: it denies the eviction, and starts a
virtual machine's live migration. So an operator's last pod is asked for too, if a dry run is denied.
A budget may be lifted between the two, so a budget's denial licenses a request only in the first round.
"""

import asyncio
import time
from datetime import timedelta

from galewatch.actuators.base import BLOCKED, Outcome, Reply, Standing
from galewatch.actuators.kubernetes import taint
from galewatch.actuators.kubernetes.api import ApiError, Object, TooLate
from galewatch.actuators.kubernetes.change import (
    LIVE_PODS,
    Change,
    Declined,
    annotations,
    checked,
    controller,
    is_overdue,
    is_serving,
    is_terminating,
    some_of,
)
from galewatch.actuators.kubernetes.mark import Mark
from galewatch.actuators.kubernetes.owners import TURN_ANNOTATION, Peers

PODS_ANNOTATION = "galewatch.io/evicting"
MIRROR_ANNOTATION = "kubernetes.io/config.mirror"
# A dead kubelet never confirms a deletion, so a drain stops waiting this long after a pod's grace period.
DELETION_PATIENCE = timedelta(seconds=60)
# Reads that took longer than this license no eviction: the process may have been paused.
CHECK_LIFETIME_S = 3.0
REOPENED = "someone reopened the node"


class _NodeChange(Change):
    def locate(self, target: str) -> tuple[str, str]:
        return "api/v1/nodes", checked(target)


class Drain(_NodeChange):
    # An autoscaler deletes a node as soon as it is empty. That must neither page nor refund the budget.
    once_deleted = Reply(Outcome.DONE, "the node was deleted")

    async def edit(self, target: Object) -> Reply:
        if objection := self._objection(await self._pods()):
            raise Declined(objection)
        _forget_pods(target)
        taint.close(target, self.attempt.id)
        return Reply(Outcome.RUNNING)

    async def advance(self, target: Object) -> Reply:
        if overruled := _overruled(target):
            return overruled
        pods = await self._pods()
        listed = annotations(target).get(PODS_ANNOTATION)
        remaining = [pod for pod in pods if listed is None or pod["metadata"]["uid"] in listed.split()]
        # Pods can arrive after the check in `edit`, so check again before the first eviction and at the end.
        if (listed is None or not remaining) and (objection := self._objection(pods)):
            return Reply(Outcome.FAILED, objection)
        if not remaining:
            late = some_of([_name(pod) for pod in pods])
            return Reply(Outcome.DONE, late and f"these pods came after the taint, and stay: {late}")
        if listed is None or TURN_ANNOTATION not in annotations(target):
            annotations(target)[PODS_ANNOTATION] = " ".join(pod["metadata"]["uid"] for pod in remaining)
            annotations(target)[TURN_ANNOTATION] = target["metadata"]["resourceVersion"]
            await self.api.write(self.collection, target)
        return await self._evict_all(remaining, target, is_first=listed is None)

    async def cut_short(self, target: Object, reason: str) -> Reply:
        return _overruled(target) or Reply(Outcome.FAILED, f"aborted, and the node stays closed: {reason}")

    async def finish(self, target: Object) -> None:
        _forget_pods(target)

    async def tend(self, target: Object, standing: Standing) -> str | None:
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
            names = [_name(pod) for pod in pods if applies(pod) and not is_terminating(pod)]
            if names and self.attempt.params.get(param) not in ("yes", "true", 1):
                objections.append(f'these pods {harm}, and the param {param} is not "yes": {some_of(names)}')
        return "; ".join(objections)

    async def _evict_all(self, pods: list[Object], target: Object, is_first: bool) -> Reply:
        peers, mark, obstacle = Peers(self.api, target), Mark.on(target), ""
        for pod in pods:
            if is_terminating(pod):
                continue
            family = await peers.family_of(pod)
            if not self.attempt.by_person and (why := await peers.protection_of(pod, family)):
                obstacle = obstacle or f"; {_name(pod)} {why}"
                continue
            needs_peer = family is not None and is_serving(pod)
            peer = await peers.peer_in(family) if family and needs_peer else None
            if needs_peer and not peer and family and family.is_operators:
                denial = await self.api.try_eviction(pod["metadata"])
                needs_peer = not (denial and (denial.by_webhook or (denial.by_budget and is_first)))
            asked = time.monotonic()
            node, is_covered = await asyncio.gather(self.read(), peers.still_serves(peer))
            if Mark.on(node) != mark or _overruled(node):
                break  # The next call finds out how the drain stands.
            if needs_peer and not is_covered:
                obstacle = obstacle or f"; evicting {_name(pod)} could take its workload's last ready pod"
                continue
            try:
                with self.api.writing_until(asked + CHECK_LIFETIME_S):
                    # A pod that was not ready needs no peer, as long as it is still not ready.
                    await self.api.evict(pod["metadata"], if_unchanged=not is_serving(pod))
            except TooLate:
                obstacle = obstacle or f"; the checks before an eviction take over {CHECK_LIFETIME_S:g} s"
                break
            except ApiError as error:
                if error.gone or error.status == 409:
                    continue
                # Usually a disruption budget or a webhook, which may relent. The other pods go meanwhile.
                obstacle = obstacle or f"; for {_name(pod)}, {error}"
        note = f"waiting for {some_of([_name(pod) for pod in pods])}"
        return Reply(Outcome.RUNNING, f"{BLOCKED}{note}{obstacle}" if obstacle else note)


class Undrain(_NodeChange):
    is_undo = True

    async def edit(self, target: Object) -> Reply:
        taint.reopen(target)
        _forget_pods(target)
        note = "the cordon is someone else's, so it stays" if taint.is_cordoned(target) else ""
        return Reply(Outcome.DONE, note)


def _forget_pods(node: Object) -> None:
    annotations(node).pop(PODS_ANNOTATION, None)
    annotations(node).pop(TURN_ANNOTATION, None)


def _overruled(node: Object) -> Reply | None:
    if not taint.is_closed(node):
        return Reply(Outcome.OVERRULED, REOPENED)
    if taint.cordon_was_replaced(node):
        return Reply(Outcome.OVERRULED, "someone replaced the cordon with their own")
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


def _name(pod: Object) -> str:
    return f"{pod['metadata']['namespace']}/{pod['metadata']['name']}"
