"""From 0.4.0's actions, and what they left on each target, to today's."""

import math

from msgspec.structs import asdict, replace

from galewatch_compat.release_0_5_0.evidence.releases import Rollback, bounded
from galewatch_compat.release_0_5_0.gate.actions import Act
from galewatch_compat.release_0_5_0.gate.arbiter.targets import Force, Past, TargetState
from galewatch_compat.release_0_5_0.gate.clock import Moment
from galewatch_compat.release_0_5_0.gate.records import Hold
from galewatch_compat.release_0_5_0.migrate.old_gate import actions as old
from galewatch_compat.release_0_5_0.migrate.old_gate.premises import symptoms_since
from galewatch_compat.release_0_5_0.migrate.replay import Replayed
from galewatch_compat.release_0_5_0.policy.world import Need, World, split_key


def convert_act(act: old.Act) -> Act:
    """It keeps its id, its fence and its attempt, which are what its target knows it by."""
    shared = {name: value for name, value in asdict(act).items() if name in Act.__struct_fields__}
    return Act(**shared, number=act.fence)


class TargetConverter:
    def __init__(self, replayed: Replayed, world: World) -> None:
        gate, ended, self._upgraded_at = replayed.gate, replayed.ended, replayed.upgraded_at
        self._gate, self._clock, self._ended, self._world = gate, gate.clock, ended, world
        self._by_target: dict[str, list[old.Act]] = {}
        for act in sorted(ended.values(), key=lambda act: act.fence):
            self._by_target.setdefault(act.key, []).append(act)

    def state(self, key: str, dossier: old.Dossier) -> TargetState:
        """0.4.0 had no deadlines, so that of an unfinished action counts from the upgrade."""
        live = dossier.unfinished
        return TargetState(
            unfinished=replace(convert_act(live), waiting_since=self._upgraded_at) if live else None,
            past=self._past(key, dossier),
            in_force=self._in_force(key, dossier),
            rollbacks=self._rollbacks(key, dossier),
            settled_at=dossier.settled_at,
            wake_at=self._clock.time,
        )

    def _past(self, key: str, dossier: old.Dossier) -> tuple[Past, ...]:
        """0.4.0 shortened the older ones, so their ends are looked up in its history."""
        ends = {(act.kind, act.steady): _end_of(act) for act in self._by_target.get(key, ())}
        past = []
        taken: list[old.Past | old.Act] = [*dossier.past, *dossier.recent]
        for one in taken:
            committed = Moment(self._clock.time - (self._clock.steady - one.steady), one.steady)
            finished = None if one is dossier.unfinished else ends.get((one.kind, one.steady), committed)
            is_shadow = one.shadow if isinstance(one, old.Past) else one.state == "shadow"
            past.append(Past(one.kind, one.params or {}, is_shadow, committed, finished))
        return tuple(past)

    def _in_force(self, key: str, dossier: old.Dossier) -> dict[str, Force]:
        """0.4.0 counted an action from its commit, and forgot one with no undo as soon as it had ended."""
        in_force, undos = {}, self._world.undos
        for kind, force in dossier.in_force.items():
            if (act := self._ended.get(force.action)) and self._is_declared(kind, key):
                pretended = (veto := dossier.vetoed.get(undos.get(kind, ""))) is not None and veto.shadow
                in_force[kind] = Force(force.by, act.id, _end_of(act).time, force.shadow, False, pretended)
        for kind, act in {
            act.kind: act for act in self._by_target.get(key, ()) if act.state == "done"
        }.items():
            if self._is_declared(kind, key) and not (act.lasts or act.undoes or kind in undos):
                since = symptoms_since(Need(kind, act.target), self._gate.seen, self._clock.time)
                if since and max(since) <= act.position:
                    in_force[kind] = Force(act.by, act.id, _end_of(act).time)
        return in_force

    def _is_declared(self, kind: str, key: str) -> bool:
        need = Need(kind, split_key(key)[1])
        return self._world.knows(need) and self._world.key_of(need) == key

    def _rollbacks(self, key: str, dossier: old.Dossier) -> tuple[tuple[Rollback, str | None], ...]:
        """0.4.0 knew the order of deploys and rollbacks, and today's rules need times that give it."""
        service = split_key(key)[1]
        if not (dossier.restored and self._world.deploy_signal and service in self._world.targets["service"]):
            return ()
        latest, before = self._gate.seen.releases(service)
        deployed = min(latest.ts, self._clock.time)
        ends = {act.reverts: _end_of(act).time for act in self._by_target.get(key, ())}
        rollbacks = []
        for position, to in sorted(dossier.restored.items()):
            if dossier.unfinished and dossier.unfinished.reverts == position:
                continue
            if position == latest.position:
                time = max(ends[position], deployed)
            elif before and position == before.position:
                time = min(ends[position], math.nextafter(deployed, -math.inf))
            else:
                continue
            rollbacks.append((Rollback(position, time, bounded(to)), dossier.pretended.get(position)))
        return tuple(rollbacks)

    def vetoes(self) -> list[tuple[Hold, int]]:
        """Those that still stand, as holds, each with its position."""
        holds = []
        for need, veto in self._gate.vetoes.standing():
            if not self._world.knows(need):
                continue
            action, author = self._world.policy.actions[need.kind], "an operator"
            reason = f"went against it at position {veto.position}"
            for act in self._by_target.get(self._world.key_of(need), ()):
                if act.position == veto.position and act.undoes:
                    author, reason = act.by, f"{act.by} undid it"
                elif act.finished_position == veto.position and act.state == "cancelled":
                    reason = act.note
            hold = Hold(action.target, need.target, True, need.kind, "recovery", author=author, reason=reason)
            if action.reverts_deploy_within_s:
                hold = replace(hold, until="deploy", deploy=self._gate.seen.releases(need.target)[0].position)
            holds.append((hold, veto.position))
        return holds


def _end_of(act: old.Act) -> Moment:
    return Moment(act.finished or 0, act.finished_steady)
