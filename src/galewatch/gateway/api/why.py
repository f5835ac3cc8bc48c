"""Why a decision was made, from the log alone: no replica has to be alive to answer."""

from contextlib import aclosing, suppress

import msgspec
from aiohttp import web

from galewatch.errors import Expired
from galewatch.evidence.conditions.conditions import leads_to
from galewatch.evidence.frames.label_book import LabelBook
from galewatch.evidence.frames.variants import PLAIN
from galewatch.evidence.premises import AGENT
from galewatch.gate import api
from galewatch.gate.decisions import Decision, Voter
from galewatch.gate.records import Proposal, Report, unpack_record
from galewatch.gate.state.clock import LAG_ENTRIES_MAX, LAG_S_MAX
from galewatch.gateway.api.decisions import read_action, read_decision
from galewatch.gateway.api.past_policies import PastPolicies
from galewatch.gateway.api.scan import PARTS, ScanResult, Sought, entry_at, read_labels, scan
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http.http import BACKEND, authorize, json_response, query_number
from galewatch.policy import windows
from galewatch.policy.caps import HostCap, rules_in_force
from galewatch.policy.catalog import Key
from galewatch.policy.pools import each_scope
from galewatch.policy.schema import (
    Brake,
    Budget,
    Exclusive,
    HoldDown,
    Keep,
    Policy,
    Rule,
    WaitFor,
    Window,
    bears_on,
)

SERIES_SHOWN_MAX = 8
SAMPLES_BEFORE, SAMPLES_AFTER = 12, 12
CONTEXT_S = 45.0
"""How far from a premise's position its samples are looked for."""

Premise = dict[str, str | int]
Series = tuple[Key, int]
"""Its names, and its variant."""

routes = web.RouteTableDef()


class DecisionCheck(msgspec.Struct):
    name: str
    passed: bool
    detail: str


@routes.get(r"/v1/decisions/{number:[1-9]\d{0,17}}/why")
async def get_why(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend, with_evidence = request.app[BACKEND], query_number(request, "evidence", 1, 0, 1)
    line = await read_decision(backend, int(request.match_info["number"]))
    decision = msgspec.json.decode(line, type=Decision)
    voters = sorted(decision.supporters + decision.others, key=lambda voter: voter.replica)
    premises = decision.premises if with_evidence else []
    own = await (await PastPolicies.of(backend)).at(decision.position)
    policy = own or backend.settings.policy
    premises = [member for premise in premises for member in _by_member(premise, policy)]
    votes = []
    for voter in voters:
        with suppress(Expired):
            votes.append(await _vote(backend, decision, voter))
    evidence = [await _evidence(backend, decision, premise, policy) for premise in premises]
    return json_response(
        {
            "decision": decision,
            "action": await read_action(backend, decision.action.id) if decision.action else None,
            "votes": votes,
            "checks": _checks(decision, policy),
            "policy": "its own" if own else "today's",
            "evidence": evidence,
            "expired": len(votes) < len(voters) or any(one["expired"] for one in evidence),
        }
    )


def _by_member(premise: Premise, policy: Policy) -> list[Premise]:
    """A condition with `any` has no samples of its own, so each member's are shown."""
    condition = policy.conditions.get(str(premise.get("condition")))
    return [premise | {"member": name} for name in (condition.any if condition else ())] or [premise]


async def read_proposal(backend: Backend, decision: Decision, voter: Voter) -> Proposal:
    report = unpack_record((await entry_at(backend, voter.position)).payload)
    assert isinstance(report, Report)
    proposals = report.unpacked().proposals
    # An owner's proposal names no group, and the slot may be named after an earlier owner.
    by_seat = {p.second: p for p in proposals if p.need == (decision.kind, decision.subject)}
    return by_seat.get(voter.replica.rpartition("/")[0]) or by_seat[""]


async def _vote(backend: Backend, decision: Decision, voter: Voter) -> dict[str, object]:
    proposal = await read_proposal(backend, decision, voter)
    return {
        "replica": voter.replica,
        "position": voter.position,
        "counted": voter in decision.supporters,
        **msgspec.structs.asdict(proposal),
        "lineage": [msgspec.structs.asdict(reason) for reason in proposal.lineage],
    }


def _checks(decision: Decision, policy: Policy) -> list[DecisionCheck]:
    """What the gate recorded when it closed the slot. The policy supplies only the wording."""
    checks, by_agent = [], decision.by == AGENT
    if decision.supporters or not by_agent:
        behind = decision.position - 1 - decision.prefix
        bound = f"within {LAG_ENTRIES_MAX} entries" if behind <= LAG_ENTRIES_MAX else f"under {LAG_S_MAX:g} s"
        entries = "1 entry" if behind == 1 else f"{behind:,} entries"
        checks.append(DecisionCheck("fresh", True, f"its prefix was {entries} behind, and so {bound}"))
    if decision.premises:
        checks.append(
            DecisionCheck("still true", True, "its premises held at the position where it was decided")
        )
    if decision.premises and not decision.rule:
        checks.append(DecisionCheck("supported", decision.outcome == "act", decision.reason))
    declared = policy.actions.get(decision.kind)
    # An id with no era is from a release whose gate left look-alikes to the replicas.
    if by_agent and decision.action and decision.action.id.count("-") > 1 and declared and declared.unless:
        excuses = " or ".join(f'"{caution.because}"' for caution in declared.unless)
        checks.append(DecisionCheck("unless", True, f"nothing showed the look-alike {excuses}"))
    is_overridden = not by_agent and decision.reason.endswith("(hold-down overridden)")
    rules = rules_in_force(policy)  # With the caps that a policy gets without declaring them.
    for name in decision.rules_passed:
        rule = rules.get(name)
        if isinstance(rule, HoldDown) and is_overridden:
            checks.append(DecisionCheck(name, False, f"not checked, since {decision.by} overrode it"))
        elif isinstance(rule, Window | Brake | WaitFor) and not by_agent:
            continue
        elif rule is None or bears_on(rule, decision.kind, rules.values()):
            checks.append(
                DecisionCheck(name, True, _describe(rule) if rule else "a rule of an earlier policy")
            )
    if decision.rule == "unless":
        detail = f"{decision.reason}. The policy declares this look-alike, and no vote can override it"
        checks.append(DecisionCheck("unless", False, detail))
    elif decision.rule:
        # The gate's name for a hold on one kind. An approval that expired leaves one too, and is no person.
        checks.append(
            DecisionCheck("hold" if decision.rule == "operator" else decision.rule, False, decision.reason)
        )
    return checks


def _describe(rule: Rule) -> str:
    if isinstance(rule, HoldDown):
        return f"{rule.seconds:g} s between actions on one target" + (
            f", counting only {', '.join(rule.actions)}" if rule.actions else ""
        )
    if isinstance(rule, Brake):
        where = "" if rule.per in ("fleet", "site") else f" in {each_scope(rule)}"
        return f"{rule.condition} is clear on at least {rule.min_healthy * 100:g}% of its subjects{where}"
    if isinstance(rule, WaitFor):
        kinds = " or ".join(rule.actions)
        return f"one {kinds} at a time at each site, and {rule.condition} healthy since the last one ended"
    if isinstance(rule, Window):
        return f"on the targets that it selects, {windows.in_words(rule)}"
    if isinstance(rule, Exclusive):
        return f"no {rule.actions[0]} beside a related {rule.actions[1]}"
    if isinstance(rule, Budget):
        floor = f" (or {rule.at_least}, if that is more)" if rule.at_least else ""
        if isinstance(rule, HostCap):
            floor = f" (or, if that is more, {rule.at_least} hosts but no more than half)"
        window = f"in any {rule.within_s:g} s" if rule.within_s else "at once"
        return f"{rule.action} on at most {rule.share * 100:g}% of {each_scope(rule)}{floor} {window}"
    if isinstance(rule, Keep):
        return f"{rule.action} leaves each service at least {rule.hosts} of its hosts in service"
    same = " with the same parameters" if rule.same_params else ""
    return f"the same action{same} at most {rule.times} times in {rule.per_s:g} s"


async def _evidence(
    backend: Backend, decision: Decision, premise: Premise, policy: Policy
) -> dict[str, object]:
    since = int(premise["since"])
    condition, action = (
        policy.conditions.get(str(premise.get("member", premise.get("condition")))),
        policy.actions.get(decision.kind),
    )
    override = premise.get(f"override of {premise.get('member', premise.get('condition'))}")
    if condition and isinstance(override, int) and override < len(condition.overrides):
        condition = condition.alternatives()[1 + override]
    signal = condition.signal if condition else None
    if "deploy" in premise:
        signal = next((name for name, s in policy.signals.items() if s.role == "deploy"), None)
    index, samples = await backend.head_index(), dict[Series, list[ScanResult]]()
    first_kept = (await backend.log.status()).expired.position + 1
    is_expired = 0 < since < first_kept
    # Under today's policy, an edit may have given the kind another target, or the condition another signal.
    if signal and action and since and policy.signals[signal].of in (action.target, "instance"):
        about, subject = policy.signals[signal].of, {action.target: decision.subject}
        is_declared = backend.settings.policy.signals.get(signal) == policy.signals[signal]
        series = await backend.gates.ask_any(api.SERIES, api.About(signal, subject)) if is_declared else []
        catalog = (await backend.names.refresh(index)).catalog
        present = await backend.names.keys_of(series, catalog.version)
        sought = Sought(signal, about, {action.target: {decision.subject}})
        if (about, action.target) == ("instance", "tenant"):
            sought = Sought(signal, about, {"service": {key[1] or "" for key in present}})
        try:
            oldest = min(first_kept, since) if condition else since
            before = await _collect(backend, sought, len(present), since, oldest, SAMPLES_BEFORE)
            samples = {key: found[::-1] for key, found in before.items()}
            if condition:
                after = await _collect(
                    backend, sought, len(present), since + 1, decision.position, SAMPLES_AFTER
                )
                samples |= {key: samples.get(key, []) + found for key, found in after.items()}
        except Expired:
            is_expired = True
        # Unless it has moved since, in which case the silent ones may have come later.
        if not is_expired and (heard := {key for key, _ in samples}) <= set(present):
            samples |= {(key, PLAIN): [] for key in present if key not in heard}

    def leads(found: ScanResult) -> str | None:
        if condition is None or policy.signals[condition.signal].window_s:  # The log has what was sent.
            return None
        return leads_to(condition, found.reading(policy.unknown_after_s))

    def agreeing(key: Series) -> int:
        return sum(leads(found) == premise.get("state") for found in samples[key])

    shown = sorted(samples, key=agreeing, reverse=True)[:SERIES_SHOWN_MAX]
    positions = [found.position for key in shown for found in samples[key]]
    retracted = [
        (taken, await backend.names.keys_of(taken.series, taken.catalog_version))
        for taken in (one.retraction for one in await backend.gates.ask_any(api.RETRACTIONS, index))
        if any(map(taken.covers, positions))
    ]
    places = [max((found.labelled_at for found in samples[key]), default=0) for key in shown]
    book, stored_labels = LabelBook(), dict[Series, dict[str, str] | None]()
    for one, place in zip(list(shown), places, strict=True):
        try:
            (stored_labels[one],) = await read_labels(backend, book, [place])
        except Expired:
            is_expired = True
            shown.remove(one)
    return {
        "premise": premise,
        "signal": signal,
        "fires": condition.fires if condition and not condition.silent_for_s else None,
        "clears": condition.clears if condition and not condition.silent_for_s else None,
        "expired": is_expired,
        "series_total": len(samples),
        "series": [
            {
                **dict(zip(PARTS, key[0][1:], strict=True)),
                "labels": next((found.labels for found in samples[key] if found.labels), stored_labels[key]),
                "samples": [
                    {
                        "position": found.position,
                        "ts": found.ts,
                        "value": found.value,
                        "text": found.text,
                        "leads": leads(found),
                        "retracted": any(
                            one.covers(found.position) and key[0] in keys for one, keys in retracted
                        ),
                    }
                    for found in samples[key]
                ],
            }
            for key in shown
        ],
    }


async def _collect(
    backend: Backend, sought: Sought, expected: int, start: int, end: int, most: int
) -> dict[Series, list[ScanResult]]:
    """It stops early once the expected number of series have `most` samples each."""
    declared = backend.settings.policy.signals.get(sought.signal)
    samples: dict[Series, list[ScanResult]] = {}
    async with backend.log_readers, aclosing(scan(backend, sought, start, end, CONTEXT_S)) as steps:
        async for step in steps:
            for found in step:
                its = samples.setdefault((found.key, found.variant), [])
                is_same_scrape = declared and declared.query and its and its[-1].ts == found.ts
                if len(its) < most and not is_same_scrape:
                    its.append(found)
            if sum(map(len, samples.values())) == most * max(expected, len(samples), 1):
                break
    return samples
