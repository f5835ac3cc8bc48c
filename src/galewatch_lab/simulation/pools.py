"""A rough life, as in `runbooks.py`, with budgets and a brake for each value of a label that hosts change.

Each kind may hold one host of a pool. After each round, no new action of the agent's may be in a pool that
another host has been in while it held that kind. Gates are then restored at random entries.
"""

import msgspec

from galewatch.evidence.premises import AGENT
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.log.entries import Entry
from galewatch.log.ledger.rounds import ends_round
from galewatch.policy.inventory import Patch
from galewatch.policy.world import Need, split_key
from galewatch_lab.fleet.random_signals import random_labels
from galewatch_lab.simulation.restores import check_restores
from galewatch_lab.simulation.runbooks import RoughLife
from galewatch_lab.simulation.timeline import Broken, Timeline

_LABEL = "role"


class _Life(RoughLife):
    def _policy_text(self) -> bytes:
        policy, per = msgspec.json.decode(super()._policy_text()), {"per": {"label": _LABEL}}
        actions = self._policy.actions.items()
        kinds = [name for name, action in actions if action.target == "host" and not action.undoes]
        rules = policy.setdefault("rules", {})
        for kind in kinds:
            rules[f"one_{kind}"] = {"type": "budget", "action": kind, "share": 0, "at_least": 1} | per
        brake = {"type": "brake", "actions": kinds[:1], "condition": "metric0_0", "min_healthy": 0.2}
        rules["pool_storm"] = brake | per | {"lifts_after_s": 5}
        return msgspec.json.encode(policy)

    def _give_order(self) -> None:
        """People also relabel the host of the latest action."""
        super()._give_order()
        latest = {action.target for action in list(self.actions.values())[-1:]}
        for host in self._gate.world.topology.inventory().hosts:
            if host.id in latest:
                patch = Patch([msgspec.structs.replace(host, labels=random_labels(self._rng))])
                self._record(records.Change(records.pack_patch(patch)))


class _Judge:
    def __init__(self, timeline: Timeline, gate: Gate) -> None:
        self._marks, self._gate, self._version = timeline.marks, gate, gate.world.version
        self._held: dict[Need, tuple[set[str], set[str]]] = {}
        """For each kind that a host holds: the ids of those actions, and the pools that it has been in."""

    def follow(self, entry: Entry) -> None:
        self._gate.apply([entry])
        if not ends_round(entry):
            return
        world, held, begun = self._gate.world, dict[Need, set[str]](), list[Need]()
        earlier = self._held if world.version == self._version else {}
        for key, state in self._gate.view.targets.items():
            of, host = split_key(key)
            if of != "host" or host not in world.targets[of]:
                continue
            for kind, effect in state.active_effects():
                if not effect.shadow:
                    held.setdefault(Need(kind, host), set()).add(effect.action)
            if (action := state.unfinished) and not state.has_left:
                held.setdefault(action.need, set()).add(action.id)
                if action.by == AGENT and action.position == self._gate.clock.position:
                    begun.append(action.need)
        self._held, self._version = {}, world.version
        for need, ids in held.items():
            earlier_ids, pools = earlier.get(need, (set(), set()))
            self._held[need] = ids, (pools if ids & earlier_ids else set()) | {self._pool_of(need.target)}
        for need in begun:
            if f"one_{need.kind}" in world.rules:
                self._check(need)

    def _pool_of(self, host: str) -> str:
        return self._gate.world.topology.labels_of("host", host).get(_LABEL, "")

    def _check(self, need: Need) -> None:
        for other, (_, pools) in self._held.items():
            if other.kind == need.kind and other.target != need.target:
                self._marks["an action began beside one that had changed pool"] += len(pools) > 1
                if (pool := self._pool_of(need.target)) in pools:
                    raise Broken(
                        f"a pool was overdrawn: {need} began in {pool!r}, where {other.target} counts"
                    )


def run_with_pools(timeline: Timeline) -> list[Entry]:
    """Raises `Broken`. Returns the log."""
    life = _Life(timeline.rng)
    life.live()
    judge = _Judge(timeline, Gate(life.founded))
    for entry in life.entries:
        judge.follow(entry)
    return check_restores(timeline, life, 60)
