"""Which pods are a workload's. Owners' UIDs decide: anyone's pod may match a selector."""

from collections.abc import Mapping
from typing import NamedTuple

from galewatch.actuators.kubernetes import PROTECTED_LABEL, is_protected
from galewatch.actuators.kubernetes.api import Api, ApiError, ListPage, Object
from galewatch.actuators.kubernetes.change import annotations, controller, is_serving, labels
from galewatch.actuators.kubernetes.mark import is_running_on
from galewatch.actuators.kubernetes.pools import pool_of
from galewatch.actuators.kubernetes.taint import is_closed

PEERS_PAGE_SIZE = 20
TURN_ANNOTATION = "galewatch.io/turn"
"""A `resourceVersion` at which the node already had its drain's mark. It puts running drains in order."""
EVICTING_LABEL = "galewatch.io/evicting"
"""On a workload, the UID of the pod that a `delete_pod` is evicting. It is a label as the mark is."""
TURN_LABEL = "galewatch.io/evicting-turn"
"""The same action's place among the drains: a `resourceVersion` of the list of nodes, read after its mark was
written. Then comes the workload's own, which breaks ties. Only versions of one resource can be compared."""

Turn = tuple[int, ...]
"""Empty until the action has one."""


def selector_of(workload: Object) -> str:
    """It only shortens lists, so it may match more than the workload's own selector does."""
    selector = workload["spec"]["selector"]
    terms = [f"{name}={value}" for name, value in selector.get("matchLabels", {}).items()]
    terms += [
        f"{term['key']} in ({','.join(term['values'])})"
        for term in selector.get("matchExpressions", ())
        if term["operator"] == "In"
    ]
    return ",".join(terms)


def _turn_of(target: Object) -> Turn:
    text = annotations(target).get(TURN_ANNOTATION) or labels(target).get(TURN_LABEL, "")
    numbers = text.split(".")
    return tuple(map(int, numbers)) if all(map(str.isdecimal, numbers)) else ()


def _doomed_in(*workloads: Object) -> dict[str, Turn]:
    return {labels(one).get(EVICTING_LABEL, ""): _turn_of(one) for one in workloads if is_running_on(one)}


def _pool(workload: Object) -> str | None:
    return pool_of(labels(workload), workload["spec"]["template"])


class Family(NamedTuple):
    """The pods of one workload."""

    namespace: str
    selector: str
    owners: frozenset[str]
    """The UIDs of their controllers. A Deployment has a ReplicaSet for each revision."""
    protected: str | None = None
    """The workload's own label."""
    is_operators: bool = False
    """Its owner is of an operator's own kind."""
    workload: str | None = None
    """Its UID."""
    pool: str | None = None
    is_orphaned: bool = False
    """The pod's controller is being deleted, and leaves its pods behind."""
    doomed: Mapping[str, Turn] = {}
    """The UID of each pod that a `delete_pod` is to evict, with that action's turn."""


class PeerPods:
    """Finds what protects a pod, and which pods go on serving without it. It lasts for one eviction."""

    def __init__(self, api: Api, pod: Object, target: Object) -> None:
        """`target` is the object of the action that would evict it."""
        self._api, self._pod, self._turn = api, pod, _turn_of(target)
        self._leaving: dict[str, bool] = {}

    async def family(self) -> Family | None:
        """None for a pod that has no owner, or that runs to an end, as a Job's does."""
        owner = controller(self._pod)
        if not owner or self._pod["spec"].get("restartPolicy") != "Always":
            return None
        return await self._family(self._pod["metadata"]["namespace"], owner)

    async def protection(self, family: Family | None) -> str:
        """Why the agent may not evict it. Empty if it may."""
        try:
            is_kept = await self._is_protected(self._pod, family)
        except ApiError as error:
            if error.status != 403:
                raise
            return f"may be protected, and the agent lacks a right from rbac.yaml to find out: {error}"
        return "is protected, so only a person may evict it" if is_kept else ""

    async def _is_protected(self, pod: Object, family: Family | None) -> bool:
        """By a label on its workload or on itself. If neither has one, by its namespace's."""
        of_workload = family.protected if family else await self._label_of_job(pod)
        if said := {of_workload, labels(pod).get(PROTECTED_LABEL)} - {None}:
            return any(map(is_protected, said))
        name = pod["metadata"]["namespace"]
        found = await self._api.items("api/v1/namespaces", fieldSelector=f"metadata.name={name}")
        return any(is_protected(labels(each).get(PROTECTED_LABEL)) for each in found)

    async def _label_of_job(self, owned: Object, kind: str = "Job") -> str | None:
        """That of its owner, if that is of this kind. A Job with none has its CronJob's."""
        owner = controller(owned)
        if (owner.get("apiVersion"), owner.get("kind")) != ("batch/v1", kind):
            return None
        batch = f"apis/batch/v1/namespaces/{owned['metadata']['namespace']}"
        if not (found := await self._named(f"{batch}/{kind.lower()}s", owner)):
            return None
        label = labels(found).get(PROTECTED_LABEL)
        return await self._label_of_job(found, "CronJob") if label is None and kind == "Job" else label

    async def peer_in(self, family: Family) -> Object | None:
        """A ready pod that no drain or `delete_pod` is taking, unless that action has a later turn.

        An action looks for peers only once it has its turn, so it sees the mark of each with an earlier one.
        So it relies only on later ones: none rely on each other's pods, and none wait for each other.
        """
        peer = await self._search(family)
        if peer is None and family.pool:
            return await self._search(await self._pool_of(family))
        return peer

    async def reread(self, pod: Object | None) -> Object | None:
        """None if it has gone."""
        if pod is None:
            return None
        return await self._named(f"api/v1/namespaces/{pod['metadata']['namespace']}/pods", pod["metadata"])

    def _goes_before(self, other: Turn) -> bool:
        return bool(self._turn) and self._turn < other

    async def _search(self, family: Family) -> Object | None:
        going = {uid for uid, turn in family.doomed.items() if not self._goes_before(turn)}
        going.add(self._pod["metadata"]["uid"])
        async for page in self._api.pages(
            f"api/v1/namespaces/{family.namespace}/pods",
            ListPage[Object],
            PEERS_PAGE_SIZE,
            labelSelector=family.selector,
            fieldSelector="spec.nodeName!=,status.phase=Running",
        ):
            for pod in page.items:
                if pod["metadata"]["uid"] in going:
                    continue
                is_ready_kin = controller(pod).get("uid") in family.owners and is_serving(pod)
                if is_ready_kin and not await self._is_leaving(pod["spec"]["nodeName"]):
                    return pod
        return None

    async def _pool_of(self, family: Family) -> Family:
        """The pods of all the workloads that stand in for this one."""
        namespace, apps = family.namespace, f"apis/apps/v1/namespaces/{family.namespace}"
        workloads = [
            each
            for plural in ("deployments", "statefulsets")
            for each in await self._api.items(f"{apps}/{plural}")
        ]
        members = {each["metadata"]["uid"] for each in workloads if _pool(each) == family.pool}
        revisions = await self._api.items(f"{apps}/replicasets")
        kin = {each["metadata"]["uid"] for each in revisions if controller(each).get("uid") in members}
        return Family(namespace, "", frozenset(members | kin), doomed=_doomed_in(*workloads))

    async def _is_leaving(self, name: str) -> bool:
        """Whether that node was deleted, or has a drain which may be relying on this node's pods.

        A deleted node's pods still say that they are ready, until they are collected a minute later.
        """
        if name not in self._leaving:
            try:
                node = await self._api.get(f"api/v1/nodes/{name}")
            except ApiError as error:
                if not error.gone:
                    raise
                return True
            is_drained = is_running_on(node) and is_closed(node)
            self._leaving[name] = is_drained and not self._goes_before(_turn_of(node))
        return self._leaving[name]

    async def _family(self, namespace: str, owner: Object) -> Family | None:
        """None if the owner is known to have been deleted."""
        apps, alone = f"apis/apps/v1/namespaces/{namespace}", frozenset([owner["uid"]])
        if owner["apiVersion"] != "apps/v1" or owner["kind"] not in ("ReplicaSet", "StatefulSet"):
            return Family(namespace, "", alone, is_operators=True)  # The agent may not read it.
        found = await self._named(f"{apps}/{owner['kind'].lower()}s", owner)
        if found is None:
            return None
        parent, workload, selector, kin = controller(found), found, selector_of(found), set()
        if owner["kind"] == "ReplicaSet" and parent:
            deployment = parent["kind"] == "Deployment" and await self._deployment(apps, parent)
            workload, selector = deployment or found, selector_of(deployment) if deployment else ""
            revisions = await self._api.items(f"{apps}/replicasets", labelSelector=selector)
            kin = {
                each["metadata"]["uid"] for each in revisions if controller(each).get("uid") == parent["uid"]
            }
        return Family(
            namespace,
            selector,
            alone | kin,
            labels(workload).get(PROTECTED_LABEL),
            workload=workload["metadata"]["uid"],
            pool=_pool(workload),
            is_orphaned="orphan" in found["metadata"].get("finalizers", ()),
            doomed=_doomed_in(workload),
        )

    async def _deployment(self, apps: str, reference: Object) -> Object | None:
        try:
            return await self._api.get(f"{apps}/deployments/{reference['name']}")
        except ApiError as error:
            if not error.gone:
                raise
            return None

    async def _named(self, collection: str, reference: Object) -> Object | None:
        """By a list, since the agent may not `get` every kind."""
        found = await self._api.items(collection, fieldSelector=f"metadata.name={reference['name']}")
        return next((each for each in found if each["metadata"]["uid"] == reference["uid"]), None)
