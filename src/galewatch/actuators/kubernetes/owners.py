"""Which pods are a workload's. Owners' UIDs decide: anyone's pod may match a selector."""

from typing import NamedTuple

from galewatch.actuators.kubernetes import PROTECTED_LABEL, is_protected
from galewatch.actuators.kubernetes.api import Api, ApiError, Object, Page
from galewatch.actuators.kubernetes.change import annotations, controller, is_serving, labels
from galewatch.actuators.kubernetes.mark import is_running_on
from galewatch.actuators.kubernetes.pools import Candidate, pools
from galewatch.actuators.kubernetes.taint import is_closed

PEERS_PAGE_SIZE = 20
TURN_ANNOTATION = "galewatch.io/turn"
"""A `resourceVersion` at which the node already had its drain's mark. It puts running drains in order."""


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


def _turn_of(node: Object) -> int | None:
    turn = annotations(node).get(TURN_ANNOTATION, "")
    return int(turn) if turn.isdecimal() else None


def _single(workload: Object) -> str | None:
    return workload["metadata"]["uid"] if workload["spec"]["replicas"] <= 1 else None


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
    single: str | None = None
    """The workload's UID, if it wants one pod at most, and so may be in a pool."""


class Peers:
    """Finds the pods that go on serving when a drain evicts others. It remembers, so it lasts one round."""

    def __init__(self, api: Api, node: Object) -> None:
        self._api, self._node, self._turn = api, node["metadata"]["name"], _turn_of(node)
        self._families: dict[str, Family | None] = {}
        self._found: dict[Family, Object | None] = {}
        self._leaving: dict[str, bool] = {}
        self._job_labels: dict[str, str | None] = {}
        self._namespaces: dict[str, bool] = {}
        """Whether each is protected."""

    async def family_of(self, pod: Object) -> Family | None:
        """None for a pod that has no owner, or that runs to an end, as a Job's does."""
        owner = controller(pod)
        if not owner or pod["spec"].get("restartPolicy") != "Always":
            return None
        if owner["uid"] not in self._families:
            self._families[owner["uid"]] = await self._family(pod["metadata"]["namespace"], owner)
        return self._families[owner["uid"]]

    async def protection_of(self, pod: Object, family: Family | None) -> str:
        """Why the agent may not evict it. Empty if it may."""
        try:
            is_kept = await self._is_protected(pod, family)
        except ApiError as error:
            if error.status != 403:
                raise
            return f"may be protected, and the agent lacks a right from rbac.yaml to find out: {error}"
        return "is protected, so only a person may evict it" if is_kept else ""

    async def _is_protected(self, pod: Object, family: Family | None) -> bool:
        """By a label on its workload, on itself or on its namespace. The first that there is decides."""
        of_workload = family.protected if family else await self._label_of_job(pod)
        for label in of_workload, labels(pod).get(PROTECTED_LABEL):
            if label is not None:
                return is_protected(label)
        if (name := pod["metadata"]["namespace"]) not in self._namespaces:
            found = await self._api.items("api/v1/namespaces", fieldSelector=f"metadata.name={name}")
            self._namespaces[name] = any(is_protected(labels(each).get(PROTECTED_LABEL)) for each in found)
        return self._namespaces[name]

    async def _label_of_job(self, owned: Object, kind: str = "Job") -> str | None:
        """That of its owner, if that is of this kind. A Job with none has its CronJob's."""
        owner = controller(owned)
        if (owner.get("apiVersion"), owner.get("kind")) != ("batch/v1", kind):
            return None
        if owner["uid"] not in self._job_labels:
            batch, label = f"apis/batch/v1/namespaces/{owned['metadata']['namespace']}", None
            if found := await self._named(f"{batch}/{kind.lower()}s", owner):
                label = labels(found).get(PROTECTED_LABEL)
                if label is None and kind == "Job":
                    label = await self._label_of_job(found, "CronJob")
            self._job_labels[owner["uid"]] = label
        return self._job_labels[owner["uid"]]

    async def peer_in(self, family: Family) -> Object | None:
        """A ready pod on a node that is not being drained, or whose drain has a later turn.

        A drain looks for peers only once it has its turn, so it sees the mark of each with an earlier one.
        So a drain relies only on later ones: none rely on each other's pods, and none wait for each other.
        """
        if family not in self._found:
            peer = await self._search(family)
            if peer is None and family.single and (pool := await self._pool_of(family)):
                peer = await self._search(pool)
            self._found[family] = peer
        return self._found[family]

    async def still_serves(self, peer: Object | None) -> bool:
        if peer is None:
            return False
        metadata = peer["metadata"]
        found = await self._named(f"api/v1/namespaces/{metadata['namespace']}/pods", metadata)
        return found is not None and is_serving(found)

    async def _search(self, family: Family) -> Object | None:
        async for page in self._api.pages(
            f"api/v1/namespaces/{family.namespace}/pods",
            Page[Object],
            PEERS_PAGE_SIZE,
            labelSelector=family.selector,
            fieldSelector=f"spec.nodeName!={self._node},status.phase=Running",
        ):
            for pod in page.items:
                is_ready_kin = controller(pod).get("uid") in family.owners and is_serving(pod)
                if is_ready_kin and not await self._is_leaving(pod["spec"]["nodeName"]):
                    return pod
        return None

    async def _pool_of(self, family: Family) -> Family | None:
        """The pods of all the workloads that stand in for this one."""
        namespace, apps = family.namespace, f"apis/apps/v1/namespaces/{family.namespace}"
        try:
            budgets = await self._api.items(f"apis/policy/v1/namespaces/{namespace}/poddisruptionbudgets")
        except ApiError as error:
            if error.status != 403:
                raise
            return None
        if not budgets:
            return None
        candidates = {
            each["metadata"]["uid"]: Candidate.of(each["spec"]["template"], each["spec"]["replicas"])
            for plural in ("deployments", "statefulsets")
            for each in await self._api.items(f"{apps}/{plural}")
        }
        found = pools((each["spec"].get("selector", {}) for each in budgets), candidates)
        if not (members := {uid for pool in found if family.single in pool for uid in pool}):
            return None
        revisions = await self._api.items(f"{apps}/replicasets")
        kin = {each["metadata"]["uid"] for each in revisions if controller(each).get("uid") in members}
        return Family(namespace, "", frozenset(members | kin))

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
            is_later = self._turn is not None and (_turn_of(node) or 0) > self._turn
            self._leaving[name] = is_drained and not is_later
        return self._leaving[name]

    async def _family(self, namespace: str, owner: Object) -> Family | None:
        """None if the owner is known to have been deleted."""
        apps, alone = f"apis/apps/v1/namespaces/{namespace}", frozenset([owner["uid"]])
        if owner["apiVersion"] != "apps/v1" or owner["kind"] not in ("ReplicaSet", "StatefulSet"):
            return Family(namespace, "", alone, is_operators=True)  # The agent may not read it.
        found = await self._named(f"{apps}/{owner['kind'].lower()}s", owner)
        if found is None:
            return None
        parent = controller(found)
        if owner["kind"] == "StatefulSet" or not parent:
            protected = labels(found).get(PROTECTED_LABEL)
            return Family(namespace, selector_of(found), alone, protected, single=_single(found))
        deployment = parent["kind"] == "Deployment" and await self._deployment(apps, parent)
        selector = selector_of(deployment) if deployment else ""
        revisions = await self._api.items(f"{apps}/replicasets", labelSelector=selector)
        kin = {each["metadata"]["uid"] for each in revisions if controller(each).get("uid") == parent["uid"]}
        workload = deployment or found
        protected = labels(workload).get(PROTECTED_LABEL)
        return Family(namespace, selector, alone | kin, protected, single=_single(workload))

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
