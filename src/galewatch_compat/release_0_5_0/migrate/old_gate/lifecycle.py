"""The way from a decision to its action: commits, operators' own actions, claims and results."""

from operator import attrgetter

import msgspec
import xxhash

from galewatch_compat.release_0_5_0.errors import InvalidInput, Refusal
from galewatch_compat.release_0_5_0.evidence.premises import AGENT
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.decisions import Ordered
from galewatch_compat.release_0_5_0.gate.records import Approve, Claim, Request, Resolve, Result
from galewatch_compat.release_0_5_0.migrate.old_gate.actions import Act, Actions
from galewatch_compat.release_0_5_0.migrate.old_gate.controls import Controls
from galewatch_compat.release_0_5_0.migrate.old_gate.observations import Observations
from galewatch_compat.release_0_5_0.migrate.old_gate.outlet import Outlet
from galewatch_compat.release_0_5_0.migrate.old_gate.premises import last_change, symptoms_since, versions
from galewatch_compat.release_0_5_0.migrate.old_gate.rules import Block, Rules
from galewatch_compat.release_0_5_0.migrate.old_gate.vetoes import Vetoes
from galewatch_compat.release_0_5_0.policy.schema import Params
from galewatch_compat.release_0_5_0.policy.world import Need, target_key

REQUEST_KEYS_MAX = 20_000
OVERDUE_AFTER_S = 900.0


class Lifecycle:
    def __init__(
        self,
        cluster: str,
        requests: dict[str, tuple[int, int]],
        clock: Clock,
        seen: Observations,
        actions: Actions,
        rules: Rules,
        vetoes: Vetoes,
        controls: Controls,
        outlet: Outlet,
    ) -> None:
        self._cluster, self._requests, self._clock, self._seen = cluster, requests, clock, seen
        self._actions, self._rules, self._controls, self._outlet = actions, rules, controls, outlet
        self._world, self._vetoes = seen.world, vetoes
        self._lasting = {action.undoes for action in seen.world.policy.actions.values()}

    def commit(self, need: Need, params: Params, watches: list[str], by: str = AGENT) -> Ordered:
        """Starts the action of the decision that is about to be put out."""
        policy, clock, number = self._world.policy, self._clock, self._outlet.next_number
        declared = policy.actions[need.kind]
        act = Act(
            id=f"{self._cluster}-{number}",
            kind=need.kind,
            of=declared.target,
            target=need.target,
            params=params,
            by=by,
            fence=number,
            position=clock.position,
            steady=clock.steady,
            lasts=need.kind in self._lasting,
            undoes=declared.undoes,
            reverts=self._seen.releases(need.target)[0].position
            if declared.reverts_deploy_within_s
            else None,
            watches=watches,
        )
        undone = self._actions.dossier(act.key).in_force.get(declared.undoes or "")
        mode = "shadow" if undone and undone.shadow else self._controls.mode(need.kind)
        self._actions.begin(act, mode == "shadow")
        if mode == "shadow":
            self._actions.end(act, "shadow")
        elif mode == "approve" and by == AGENT:
            self._ask_approval(act)
        return Ordered(act.id, act.kind, act.target, params)

    # Operators

    def request(self, request: Request) -> int:
        """Decides an operator's own action, once for each key. Returns the decision's number."""
        content = request.kind, request.target, request.params, request.override_hold_down
        digest = xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(content, order="sorted"))
        if request.key in self._requests:
            earlier, number = self._requests[request.key]
            if earlier != digest:
                raise Refusal(
                    "conflict", f"the key {request.key!r} was used for another action: decision {number}"
                )
            return number
        need = Need(request.kind, request.target)
        params = self._complete(need, request.params)
        if not self._clock.is_fresh(request.prefix):
            raise Refusal("stale", f"prefix {request.prefix} is not fresh at position {self._clock.position}")
        self._requests[request.key] = digest, self._outlet.next_number
        if len(self._requests) > REQUEST_KEYS_MAX:
            del self._requests[next(iter(self._requests))]
        return self._decide(request, need, params)

    def _complete(self, need: Need, given: Params) -> Params:
        declared = self._world.policy.actions.get(need.kind)
        if declared is None:
            raise InvalidInput(f"kind: {need.kind!r} is not one of {', '.join(self._world.policy.actions)}")
        if not self._world.knows(need):
            raise InvalidInput(f"target: the inventory has no {declared.target} {need.target!r}")
        params: Params = {name: param.value for name, param in declared.params.items()}
        if declared.reverts_deploy_within_s:
            current, previous = self._versions(need.target)
            params |= {"from": current, "to": previous or ""}
        if unknown := sorted(given.keys() - params.keys()):
            raise InvalidInput(f"params: {need.kind} has no parameter {unknown[0]!r}")
        for name, value in given.items():
            if isinstance(value, str) != isinstance(params[name], str):
                raise InvalidInput(
                    f"params: {name} must be {'a number' if isinstance(value, str) else 'text'}"
                )
        params |= given
        if declared.reverts_deploy_within_s and not params["to"]:
            raise InvalidInput(f"params: no earlier version of {need.target} is known, so give `to`")
        return params

    def _decide(self, request: Request, need: Need, params: Params) -> int:
        declared, by = self._world.policy.actions[need.kind], request.author
        key = self._world.key_of(need)
        dossier = self._actions.dossier(key)
        slot = self._outlet.open_slot("operator")
        force, under_way = dossier.in_force.get(need.kind), dossier.unfinished
        block, repeats = (
            None,
            under_way is not None and (under_way.kind, under_way.params) == (need.kind, params),
        )
        if declared.reverts_deploy_within_s:
            current, previous = self._versions(need.target)
            if previous is None and dossier.restored:
                repeats |= params["to"] == current
                block = Block("version", f"{need.target} was rolled back, and that is never rolled back")
            if params["from"] != current:
                block = Block("version", f"{need.target} runs {current}, not {params['from']}")
        elif declared.undoes and declared.undoes not in dossier.in_force:
            block = Block("nothing_to_undo", f"{need.target} is not under {declared.undoes}")

        if repeats or (force and not (under_way and under_way.undoes == need.kind)):
            if force:
                # The operator wants it so, whatever the symptom does next.
                self._actions.hand_over(key, need.kind, by)
            if under_way and under_way.kind == need.kind:
                under_way.by, under_way.approve_by = by, None
                self._actions.changed.append(under_way)
                if declared.undoes:
                    self._vetoes.cast(key, Need(declared.undoes, need.target))
            reason = f"{need.kind} is already in force"
            return self._outlet.close(slot, need, "merged", reason, by=by, prefix=request.prefix).number
        block = block or self._rules.at_commit(need, params, override_hold_down=request.override_hold_down)
        if block:
            return self._outlet.close(
                slot, need, "blocked", block.reason, by=by, prefix=request.prefix, rule=block.rule
            ).number
        action = self.commit(need, params, [], by)
        if declared.undoes:
            self._vetoes.cast(key, Need(declared.undoes, need.target))
        reason = (
            request.reason or "an operator asked"
        ) + " (hold-down overridden)" * request.override_hold_down
        passed = list(self._world.policy.rules)
        return self._outlet.close(
            slot, need, "act", reason, by=by, prefix=request.prefix, action=action, rules_passed=passed
        ).number

    def _versions(self, service: str) -> tuple[str, str | None]:
        return versions(service, self._seen, self._actions.dossier(target_key("service", service)))

    def approve(self, approve: Approve) -> None:
        act = self._live(approve.action, "pending")
        if approve.approved and self._has_expired(act):
            raise Refusal("conflict", f"the time to approve {act.id} has run out")
        if approve.approved:
            act.approve_by, act.note = None, f"approved by {approve.author}"
            act.approved = True
            self._actions.changed.append(act)
        else:
            self._decline(act, f"cancelled by {approve.author}")

    def resolve(self, resolve: Resolve) -> None:
        self._actions.end(
            self._live(resolve.action, "unknown"), resolve.state, f"resolved by {resolve.author}"
        )

    def _live(self, action: str, state: str) -> Act:
        act = self._actions.live.get(action)
        if act is None or act.state != state:
            raise Refusal("conflict", f"action {action!r} is not {state}")
        return act

    def review_pending(self) -> None:
        """Applies the stop switch, holds, modes and expiry to every action that nobody has claimed."""
        for act in sorted(self._actions.live.values(), key=attrgetter("fence")):
            if act.state != "pending":
                if self._clock.steady - act.steady > OVERDUE_AFTER_S:
                    self._outlet.page(
                        f"overdue {act.id}", f"{act.kind} of {act.target} has not ended", action=act.id
                    )
                continue
            if objection := self._controls.objection(act.of, act.target):
                self._actions.end(act, "cancelled", objection[1])
            elif self._controls.mode(act.kind) == "shadow":
                self._actions.end(act, "cancelled", f"{act.kind} is now in shadow mode")
            elif self._has_expired(act):
                self._decline(act, "nobody approved it in time")

    def _ask_approval(self, act: Act) -> None:
        act.approve_by = self._clock.time + self._controls.modes[act.kind].expires_s
        self._outlet.page(f"approve {act.id}", f"Approve {act.kind} of {act.target}", action=act.id)

    def _has_expired(self, act: Act) -> bool:
        return act.approve_by is not None and self._clock.time > act.approve_by

    def require_approval(self, kind: str, expires_s: float | None) -> None:
        for act in self._actions.live.values():
            if act.kind == kind and act.state == "pending" and act.by == AGENT:
                if expires_s:
                    self._ask_approval(act)
                else:
                    act.approve_by = expires_s
                self._actions.changed.append(act)

    def _decline(self, act: Act, note: str) -> None:
        self._actions.end(act, "cancelled", note)
        self._vetoes.cast(act.key, Need(act.kind, act.target), act.reverts)

    # Executors

    def claim(self, claim: Claim) -> None:
        act = self._actions.live.get(claim.action)
        if act is None or (act.attempt, act.releases) != (claim.attempt, claim.releases):
            return
        if claim.to_settle:
            if act.state == "claimed":
                self._actions.take_over(act)
        elif act.state == "pending" and act.approve_by is None:
            if reason := self._why_not(act):
                self._actions.end(act, "cancelled", reason)
            else:
                self._actions.claim(act, claim.incarnation)

    def _why_not(self, act: Act) -> str | None:
        """The last check before the target is called."""
        need = Need(act.kind, act.target)
        if not self._world.knows(need):
            return "its kind or target is no longer declared"
        if self._controls.mode(act.kind) == "shadow":
            return f"{act.kind} is now in shadow mode"
        if (act.reverts is None) != (self._world.policy.actions[act.kind].reverts_deploy_within_s is None):
            return "the policy now declares it otherwise"
        if act.reverts is not None and self._seen.releases(act.target)[0].position != act.reverts:
            return "another deploy came"
        if act.by == AGENT:
            if symptoms_since(need, self._seen, self._clock.time) is None:
                return "its premises no longer hold"
            if last_change(need, act.watches, self._seen) > act.position:
                return "evidence that the replicas relied on has changed"
        block = self._rules.at_claim(need)
        return block.reason if block else None

    def result(self, result: Result) -> None:
        act = self._actions.live.get(result.action)
        if act is None or act.attempt != result.attempt or act.state == "pending":
            return
        if result.outcome == "unknown" and not act.settling and result.incarnation != act.claimant:
            return  # It is about a claim that has since been given back.
        self._actions.report(act, result)
        self._follow_up(act)

    def _follow_up(self, act: Act) -> None:
        if act.state == "pending":
            # The mode may have changed while it was claimed.
            unapproved = self._controls.mode(act.kind) == "approve" and act.by == AGENT and not act.approved
            if unapproved:
                self._ask_approval(act)
        elif act.state == "unknown":
            summary = f"Find out whether {act.kind} of {act.target} ran, and resolve it"
            self._outlet.page(f"unknown {act.id}", summary, action=act.id)
        elif act.state == "failed":
            self._outlet.page(
                f"failed {act.kind} {act.target}", f"{act.kind} of {act.target} failed", action=act.id
            )
