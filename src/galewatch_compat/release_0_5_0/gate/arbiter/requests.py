"""An operator's own action. It needs no votes and no symptom, and passes the same rules as the agent's."""

from msgspec.structs import replace

from galewatch_compat.release_0_5_0.errors import InvalidInput, Refusal
from galewatch_compat.release_0_5_0.evidence.premises import Plan, declared_params
from galewatch_compat.release_0_5_0.evidence.releases import Release, current_release
from galewatch_compat.release_0_5_0.gate.arbiter.cases import Cases
from galewatch_compat.release_0_5_0.gate.arbiter.lifecycle import Lifecycle
from galewatch_compat.release_0_5_0.gate.arbiter.rules import Block, Rules
from galewatch_compat.release_0_5_0.gate.arbiter.sequence import DecisionSequence
from galewatch_compat.release_0_5_0.gate.arbiter.targets import Targets
from galewatch_compat.release_0_5_0.gate.arbiter.vetoes import Vetoes
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.records import Request
from galewatch_compat.release_0_5_0.policy.schema import Params
from galewatch_compat.release_0_5_0.policy.world import Need, World


class Requests:
    def __init__(
        self,
        world: World,
        clock: Clock,
        targets: Targets,
        cases: Cases,
        rules: Rules,
        vetoes: Vetoes,
        lifecycle: Lifecycle,
        sequence: DecisionSequence,
    ) -> None:
        self._world, self._clock, self._targets, self._cases = world, clock, targets, cases
        self._rules, self._vetoes, self._lifecycle, self._sequence = rules, vetoes, lifecycle, sequence

    def decide(self, request: Request) -> int:
        """Returns the decision's number."""
        need, by = Need(request.kind, request.target), request.author
        release = self._release(need)
        params = self._complete(need, request.params, release)
        if not self._clock.is_fresh(request.prefix):
            raise Refusal("stale", f"prefix {request.prefix} is not fresh at position {self._clock.position}")
        slot, close = self._sequence.open_slot("operator"), self._sequence.close
        if self._merges(need, params, release, request):
            reason = f"{need.kind} is already in force"
            return close(slot, need, "merged", reason, by=by, prefix=request.prefix).number
        block = self._makes_no_sense(need, params, release) or self._rules.at_commit(
            need, params, by_person=True, override_hold_down=request.override_hold_down
        )
        if block:
            return close(
                slot, need, "blocked", block.reason, by=by, prefix=request.prefix, rule=block.rule
            ).number
        if not self._rules.is_shadow(need):
            self._vetoes.lift(need)
        self._veto_what_it_undoes(need, by)
        # A person who names the version has looked at what lies between.
        planned = (
            Plan(params, deploy=release.position, known_bad=release.skipped) if release else Plan(params)
        )
        action, passed = self._lifecycle.commit(need, planned, by), list(self._world.policy.rules)
        reason = (
            request.reason or "an operator asked"
        ) + " (hold-down overridden)" * request.override_hold_down
        return close(
            slot, need, "act", reason, by=by, prefix=request.prefix, action=action, rules_passed=passed
        ).number

    def _release(self, need: Need) -> Release | None:
        declared = self._world.policy.actions.get(need.kind)
        if declared is None:
            raise InvalidInput(f"kind: {need.kind!r} is not one of {', '.join(self._world.policy.actions)}")
        if not self._world.knows(need):
            raise InvalidInput(f"target: the inventory has no {declared.target} {need.target!r}")
        if declared.reverts_deploy_within_s is None:
            return None
        rollbacks = self._targets.standing(self._world.key_of(need)).rollbacks
        return current_release(self._cases[need].level.notices, rollbacks, declared.reverts_deploy_within_s)

    def _complete(self, need: Need, given: Params, release: Release | None) -> Params:
        params = declared_params(self._world.policy.actions[need.kind])
        if release:
            params |= {"from": release.version, "to": release.last_good or ""}
        if unknown := sorted(given.keys() - params.keys()):
            raise InvalidInput(f"params: {need.kind} has no parameter {unknown[0]!r}")
        for name, value in given.items():
            if isinstance(value, str) != isinstance(params[name], str):
                raise InvalidInput(
                    f"params: {name} must be {'a number' if isinstance(value, str) else 'text'}"
                )
        params |= given
        if release and not params["to"]:
            raise InvalidInput(f"params: no earlier good version of {need.target} is known, so give `to`")
        return params

    def _merges(self, need: Need, params: Params, release: Release | None, request: Request) -> bool:
        """What is already under way or in force becomes this person's, which the agent never undoes."""
        key, by = self._world.key_of(need), request.author
        state = self._targets[key]
        act, force = (
            state.unfinished,
            state.in_force.get(need.kind) if need.kind in self._world.undos else None,
        )
        if act and act.kind == need.kind and (act.params == params or need.kind in self._world.undos):
            self._targets.put_act(replace(act, by=by))
            self._targets.changed.add(key)
            self._veto_what_it_undoes(need, by)
            return True
        if force and not force.half_done and not (act and act.kind == self._world.undos[need.kind]):
            self._targets.put(
                key, replace(state, in_force=state.in_force | {need.kind: replace(force, by=by)})
            )
            return True
        return (
            self._was_rolled_back(need, release) and release is not None and params["to"] == release.version
        )

    def _was_rolled_back(self, need: Need, release: Release | None) -> bool:
        rollbacks = self._targets.standing(self._world.key_of(need)).rollbacks
        return release is not None and any(rollback.position == release.position for rollback in rollbacks)

    def _makes_no_sense(self, need: Need, params: Params, release: Release | None) -> Block | None:
        undoes = self._world.policy.actions[need.kind].undoes
        if release and params["from"] != release.version:
            return Block("version", f"{need.target} runs {release.version}, not {params['from']}")
        if self._was_rolled_back(need, release):
            return Block("version", f"{need.target} was rolled back, and that is never rolled back")
        state = self._targets[self._world.key_of(need)]
        if (
            undoes
            and undoes not in state.in_force
            and not (state.unfinished and state.unfinished.kind == undoes)
        ):
            return Block("nothing_to_undo", f"{need.target} is not under {undoes}")
        return None

    def _veto_what_it_undoes(self, need: Need, by: str) -> None:
        if undoes := self._world.policy.actions[need.kind].undoes:
            self._vetoes.cast(Need(undoes, need.target), by, f"{by} undid it")
