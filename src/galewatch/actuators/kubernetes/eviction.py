"""The one guard that every eviction passes, whichever verb asks for it.

No pod goes that is its workload's last ready one, that nothing would recreate or, if the action is the
agent's, that is protected or marked against disruption. Nothing is remembered from one eviction to the next.

An eviction is conditional on the pod's UID and version, so the server takes only the pod that was judged. It
cannot be made conditional on another object. So evictions go one at a time, each straight after reads which
show that the action still stands, and that the pod's workload serves without it.

An operator may take the request to evict as its cue to move the pod: it denies the eviction, and starts a
virtual machine's live migration. So an operator's last pod is asked for too, if a dry run is denied.
A budget may be lifted between the two, so a budget's denial licenses a request only in a drain's first round.
"""

import asyncio
import time

from galewatch.actuators.kubernetes.api import ApiError, Object, TooLate
from galewatch.actuators.kubernetes.change import (
    ObjectChange,
    annotations,
    controller,
    is_serving,
    is_terminating,
    labels,
)
from galewatch.actuators.kubernetes.mark import AttemptMark
from galewatch.actuators.kubernetes.owners import PeerPods

# Reads that took longer than this license no eviction: the process may have been paused.
CHECK_LIFETIME_S = 3.0
OVERRIDE_PARAM = "ignore_do_not_disrupt"
_MARKS = {
    "cluster-autoscaler.kubernetes.io/safe-to-evict": "true",
    "karpenter.sh/do-not-disrupt": "false",
    "karpenter.sh/do-not-evict": "false",
}
"""The annotations by which autoscalers leave a pod alone, each with the one value that allows an eviction."""


class EvictionGuard:
    """For one round of a running action. `target` is the object that bears its mark."""

    def __init__(
        self,
        change: ObjectChange,
        target: Object,
        *,
        force: bool = False,
        is_first: bool = False,
        heeds_marks: bool = True,
    ) -> None:
        self._change, self._api, self._target = change, change.api, target
        self._force, self._is_first = force, is_first
        self._heeds_marks = heeds_marks
        self._is_over = False
        self.lacks_peer = False
        """Whether a pod has stayed because it is its workload's last ready one."""
        self.refused_under: Object | None = None
        """If a budget or a webhook has refused an eviction: the target, as it was read just before."""

    async def evict(self, pod: Object) -> str:
        """Returns what keeps the pod, if anything does. One that has changed waits for the next round."""
        if self._is_over or is_terminating(pod):
            return ""
        peers, name = PeerPods(self._api, pod, self._target), name_of(pod)
        family = await peers.family()
        if not self._force and (not controller(pod) or (family and family.is_orphaned)):
            return f"{name} has no controller to recreate it"
        if not self._change.attempt.by_person and (why := await peers.protection(family)):
            return f"{name} {why}"
        if self._heeds_marks and (why := mark_against(pod, self._change)):
            return f"{name} {why}"
        needs_peer = family is not None and is_serving(pod)
        peer = await peers.peer_in(family) if family and needs_peer else None
        if needs_peer and not peer and family and family.is_operators:
            denial = await self._api.try_eviction(pod["metadata"])
            needs_peer = not (denial and (denial.by_webhook or (denial.by_budget and self._is_first)))

        asked = time.monotonic()
        target, latest, peer = await asyncio.gather(
            self._change.read(), peers.reread(pod), peers.reread(peer)
        )
        if AttemptMark.on(target) != AttemptMark.on(self._target) or not self._change.stands(target):
            self._is_over = True  # The next round finds out how the action has ended.
            return ""
        if latest is None or _as_judged(latest) != _as_judged(pod):
            return ""
        if needs_peer and not (peer and is_serving(peer)):
            self.lacks_peer = True
            return f"evicting {name} could take its workload's last ready pod"
        return await self._send(latest, target, asked + CHECK_LIFETIME_S)

    async def _send(self, pod: Object, target: Object, deadline: float) -> str:
        try:
            with self._api.writing_until(deadline):
                await self._api.evict(pod["metadata"])
        except TooLate:
            self._is_over = True
            return f"the checks before an eviction take over {CHECK_LIFETIME_S:g} s"
        except ApiError as error:
            if error.by_budget or error.by_webhook:
                self.refused_under = target
            if not error.gone and error.status != 409:
                # Usually a disruption budget or a webhook, which may relent.
                return f"could not evict {name_of(pod)}: {error}"
        return ""


def mark_against(pod: Object, change: ObjectChange) -> str:
    """Says why the pod's annotations keep this action from evicting it. Empty if they do not."""
    if change.attempt.by_person or change.allows(OVERRIDE_PARAM) or not (marks := _marks_on(pod)):
        return ""
    return f'has the annotation {marks[0]}, and the param {OVERRIDE_PARAM} is not "yes"'


def _marks_on(pod: Object) -> list[str]:
    found = annotations(pod)
    return [
        f"{name}={found[name]}"
        for name, allows in _MARKS.items()
        if found.get(name, allows).lower() != allows
    ]


def name_of(pod: Object) -> str:
    return f"{pod['metadata']['namespace']}/{pod['metadata']['name']}"


def _as_judged(pod: Object) -> object:
    return labels(pod), _marks_on(pod), controller(pod), is_serving(pod), is_terminating(pod)
