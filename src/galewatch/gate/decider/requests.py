"""An operator's own action. It needs no votes and no symptom, and passes the same rules as the agent's."""

from functools import partial
from typing import Any

from msgspec.structs import replace

from galewatch.errors import InvalidInput, Refusal
from galewatch.evidence.deploys.releases import UNKNOWN, Release, current_release
from galewatch.evidence.premises import Plan, declared_params
from galewatch.gate.decider.asking import OpenAsks
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.effects import lifted_by
from galewatch.gate.decider.lifecycle import Lifecycle
from galewatch.gate.decider.rules import Rules
from galewatch.gate.decider.vetoes import Vetoes
from galewatch.gate.decisions import Outcome
from galewatch.gate.exchange import Ask, Block, Ruling, Want
from galewatch.gate.records import Request
from galewatch.gate.state.sequence import DecisionSequence
from galewatch.gate.timers import NEVER
from galewatch.policy.items import HOST, INSTANCE, WHOLE, Item, item_of, labels_in
from galewatch.policy.schema import Params
from galewatch.policy.sites.stand_ins import is_stand_in
from galewatch.policy.world import Need


class OperatorRequests(Component):
    def __init__(
        self, context: Context, rules: Rules, asks: OpenAsks, lifecycle: Lifecycle, sequence: DecisionSequence
    ) -> None:
        super().__init__(context)
        self._rules, self._asks, self._lifecycle, self._sequence = rules, asks, lifecycle, sequence
        self._vetoes = Vetoes(context)

    def consider(self, request: Request) -> None:
        """Refuses the request, decides it, or asks the commons. It then is decided when the ruling comes."""
        if self._controls.is_halted:
            raise Refusal("conflict", "the gates kept failing, so all actions are stopped until you resume")
        need = Need(request.kind, request.target)
        release = self._release(need)
        params = self._complete(need, request.params, release)
        sources = self._summary.sources.get(need.kind)
        item = item_of({label: str(params[name]) for name, label in sources.items()}) if sources else WHOLE
        if request.prefix < self._controls.generation_at:
            raise Refusal("stale", f"the cluster was recovered or restored after position {request.prefix}")
        if not self._clock.is_fresh(request.prefix):
            raise Refusal("stale", f"prefix {request.prefix} is not fresh at position {self._clock.position}")
        is_shadow = self._targets.is_shadow(need, item)
        if self._merges(need, item, params, release, request):
            self._close(request, "merged", f"{need.kind} is already in force")
        elif block := (
            self._makes_no_sense(need, item, params, release)
            or self._held_elsewhere(need, item, request.may_be_on)
            or self._rules.at_commit(
                need, params, item, is_shadow, by_person=True, override_hold_down=request.override_hold_down
            )
        ):
            self._close(request, "blocked", block.reason, rule=block.rule)
        else:
            # A person who names the version has looked at what lies between.
            planned = (
                Plan(params, deploy=release.position, known_bad=release.skipped)
                if release
                else Plan(params, item=item)
            )
            ask = Ask(need, is_shadow, True, None, params, item, Want.TAKE)
            self._asks.post(ask, partial(self._obey, request, ask, planned))

    def _obey(self, request: Request, ask: Ask, planned: Plan, ruling: Ruling) -> None:
        if block := ruling.block:
            self._close(request, "blocked", block.reason, rule=block.rule)
            return
        if not ask.is_shadow:
            self._lift_vetoes(ask.need, ask.item, None if request.scope is None else request.author)
        self._veto_what_it_undoes(ask.need, ask.item, request.author)
        action = self._lifecycle.commit(ask.need, planned, request.author, ruling.number, ask.is_shadow)
        reason = (
            request.reason or "an operator asked"
        ) + " (hold-down overridden)" * request.override_hold_down
        passed = list(self._summary.rules)
        self._close(request, "act", reason, number=ruling.number, action=action, rules_passed=passed)

    def _close(self, request: Request, outcome: Outcome, reason: str, **fields: Any) -> None:
        need = Need(request.kind, request.target)
        slot = self._sequence.open_slot("operator", need)
        self._sequence.close(slot, need, outcome, reason, by=request.author, prefix=request.prefix, **fields)

    def _lift_vetoes(self, need: Need, item: Item, only_of: str | None) -> None:
        """Lifts the vetoes on the action itself, and on each other undo whose work it does too."""
        self._vetoes.lift(need, item, only_of)
        summary = self._summary
        in_force = self._targets[summary.key_of(need)].in_force
        for name in sorted(lifted_by(summary, in_force, need.kind, item) & in_force.keys()):
            if undo := summary.undos.get(in_force[name].kind(name)):
                self._vetoes.lift(Need(undo, need.target), in_force[name].item, only_of)

    def _release(self, need: Need) -> Release | None:
        declared = self._actions.get(need.kind)
        if declared is None:
            raise InvalidInput(f"kind: {need.kind!r} is not one of {', '.join(self._actions)}")
        if not self._summary.knows(need) or (declared.target == "tenant" and is_stand_in(need.target)):
            raise InvalidInput(f"target: the inventory has no {declared.target} {need.target!r}")
        if declared.reverts_deploy_within_s is None:
            return None
        standing, notices = self._targets.standing_for(need), self._cases[need].status.notices
        return current_release(
            notices, standing.rollbacks, declared.reverts_deploy_within_s, standing.unheeded
        )

    def _complete(self, need: Need, given: Params, release: Release | None) -> Params:
        sources = self._summary.sources.get(need.kind, {})
        params = declared_params(self._actions[need.kind])
        params.update(dict.fromkeys(sources, ""))
        if HOST in sources.values():
            given = self._host_of(need, given.get("instance")) | given
        if missing := sorted(sources.keys() - given.keys(), reverse=True):
            raise InvalidInput(f"params: say which {missing[0]} this {need.kind} is for")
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

    def _host_of(self, need: Need, instance: object) -> Params:
        """The decider knows only the instances that have a symptom, or an action in force."""
        active_effects = self._targets[self._summary.key_of(need)].in_force.values()
        status, is_undo = self._cases[need].status, self._actions[need.kind].undoes
        items = [*status.named, *(effect.item for effect in active_effects)]
        known = (labels_in(item) for item in items if is_undo or status.of(item).left_at == NEVER)
        hosts = {labels[HOST] for labels in known if instance and labels.get(INSTANCE) == instance}
        return {"host": hosts.pop()} if len(hosts) == 1 else {}

    def _held_elsewhere(self, need: Need, item: Item, hosts: tuple[str, ...]) -> Block | None:
        """A pod that nothing places may be on any of these hosts, so a hold on any of them counts."""
        if not hosts or self._rules.objection(need, True, item):
            return None
        labels = labels_in(item)
        for host in hosts:
            if block := self._rules.objection(need, True, item_of({**labels, HOST: host})):
                doubt = f"neither the inventory nor a sample shows that {labels[INSTANCE]} is not on {host}"
                return Block(block.rule, f"{block.reason}, and {doubt}")
        return None

    def _merges(
        self, need: Need, item: Item, params: Params, release: Release | None, request: Request
    ) -> bool:
        """What is already under way or in force becomes this person's, which the agent never undoes.

        Only if it is the same action, and is known to be running its course or to have its whole effect.
        """
        key, by = self._summary.key_of(need), request.author
        state, is_alike = self._targets[key], self._actions[need.kind].is_alike
        act, effect = (
            state.unfinished,
            state.in_force.get(need.kind + item) if need.kind in self._summary.undos else None,
        )
        if act and act.kind == need.kind:
            if act.abort or act.state == "unknown" or not is_alike(act.params, params):
                return False
            self._targets.put_act(replace(act, by=by))
            self._targets.changed.add(key)
            self._veto_what_it_undoes(need, item, by)
            return True
        is_being_lifted = act and need.kind + item in lifted_by(
            self._summary, state.in_force, act.kind, act.item
        )
        if effect and effect.is_whole and is_alike(effect.params, params) and not is_being_lifted:
            self._targets.put(
                key, replace(state, in_force=state.in_force | {need.kind + item: replace(effect, by=by)})
            )
            return True
        return (
            self._was_rolled_back(need, release) and release is not None and params["to"] == release.version
        )

    def _was_rolled_back(self, need: Need, release: Release | None) -> bool:
        rollbacks = self._targets.standing_for(need).rollbacks
        return release is not None and any(rollback.position == release.position for rollback in rollbacks)

    def _makes_no_sense(
        self, need: Need, item: Item, params: Params, release: Release | None
    ) -> Block | None:
        undoes = self._actions[need.kind].undoes
        if release and release.version not in (params["from"], UNKNOWN):
            return Block("version", f"{need.target} runs {release.version}, not {params['from']}")
        if self._was_rolled_back(need, release):
            return Block("version", f"{need.target} was rolled back, and that is never rolled back")
        state = self._targets[self._summary.key_of(need)]
        if (
            undoes
            and undoes + item not in state.in_force
            and not (state.unfinished and state.unfinished.kind == undoes)
        ):
            return Block("nothing_to_undo", f"{need.target} is not under {undoes}")
        return None

    def _veto_what_it_undoes(self, need: Need, item: Item, by: str) -> None:
        if undoes := self._actions[need.kind].undoes:
            self._targets.halt_after(Need(undoes, need.target), item, f"was undone by {by}")
            self._vetoes.cast(Need(undoes, need.target), by, f"{by} undid it", item=item)
