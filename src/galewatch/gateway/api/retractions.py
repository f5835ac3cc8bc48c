"""Retracting evidence, and listing the decisions that relied on it."""

import math
from collections.abc import AsyncIterator, Mapping
from contextlib import aclosing
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec.structs import replace

from galewatch.errors import Expired, InvalidInput, Refusal
from galewatch.evidence.conditions.conditions import rules_of
from galewatch.evidence.retraction import Retraction
from galewatch.gate import api
from galewatch.gate.decisions import Decision
from galewatch.gate.records import Retract, unpack_record
from galewatch.gate.retractions import RETRACTIONS_MAX
from galewatch.gateway.api.controls import Reasoned
from galewatch.gateway.api.decisions import read_decision
from galewatch.gateway.api.orders import key_with_content, obey, refuse
from galewatch.gateway.api.past_policies import PastPolicies
from galewatch.gateway.api.scan import PARTS, Sought, entry_at, scan
from galewatch.gateway.api.why import read_proposal
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http.http import BACKEND, authorize, json_response, read_json, takes_turns
from galewatch.policy.catalog import Key
from galewatch.policy.inventory import Id
from galewatch.policy.schema import Condition, Policy, Signal, Target

DECISIONS_SEARCHED_MAX = 200_000
DECISIONS_PER_READ = 1000

Position = Annotated[int, msgspec.Meta(ge=1, le=2**63 - 1)]

routes = web.RouteTableDef()


class Wanted(Reasoned):
    signal: Id
    first: Position
    last: Position | None = None
    """The head of the log, if it is left out."""
    service: Id | None = None
    host: Id | None = None
    tenant: Id | None = None


@routes.post("/v1/retractions")
async def post_retraction(request: web.Request) -> web.Response:
    author, backend = authorize(request, "operate", takes_scopes=True), request.app[BACKEND]
    wanted, head = await read_json(request, Wanted), await backend.log.barrier()
    last = wanted.last or head.position
    subject = {of: name for of in PARTS if (name := getattr(wanted, of)) is not None}
    span, key = (
        Retraction([], wanted.first, last),
        key_with_content(request, msgspec.json.encode(wanted), wanted.key),
    )
    order = Retract(wanted.signal, subject, span, author=author, reason=wanted.reason, key=key)
    try:
        if not wanted.first <= last <= head.position:
            raise InvalidInput(
                f"{wanted.first} to {last} is not a range of the log, which ends at {head.position}"
            )
        if wanted.last is None:
            await _refuse_possible_repeat(backend, wanted, subject)
    except InvalidInput as error:
        answer = await refuse(request, order, error)
    else:
        span = replace(span, last_time=await _time_at(backend, last))
        answer = await obey(request, replace(order, retraction=span))
    return json_response(await _account(backend, answer.position))


async def _time_at(backend: Backend, position: int) -> float:
    """For one that has expired, a later time. A fact from that long ago may still need retracting."""
    try:
        return (await entry_at(backend, position)).time
    except Expired:
        if (horizon := (await backend.log.status()).expired).position < position:
            raise
        return horizon.time


async def _refuse_possible_repeat(backend: Backend, wanted: Wanted, subject: dict[Target, str]) -> None:
    """Up to 0.5.0 no retraction's key was kept. Sent again now, one would take later evidence too."""
    for position, taken in (recent := await _recent(backend)).items():
        if taken.first == wanted.first:
            earlier = await _read(backend, position, recent)
            if not earlier.key and (earlier.signal, earlier.subject) == (wanted.signal, subject):
                raise Refusal(
                    "conflict",
                    f"positions {taken.first} to {taken.last} of this were retracted before the upgrade, at"
                    f" position {position}. To retract more, give `last`",
                )


@routes.get("/v1/retractions")
@takes_turns
async def get_retractions(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend = request.app[BACKEND]
    recent = await _recent(backend)
    return json_response([_describe(position, await _read(backend, position, recent)) for position in recent])


@routes.get(r"/v1/retractions/{position:[1-9]\d{0,17}}")
@takes_turns
async def get_retraction(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend, position = request.app[BACKEND], int(request.match_info["position"])
    if position > (await backend.log.barrier()).position:
        raise web.HTTPNotFound(text=f"the log has not reached position {position}")
    return json_response(await _account(backend, position))


async def _recent(backend: Backend) -> dict[int, Retraction]:
    """Those that took effect, by position."""
    recent = await backend.gates.ask_any(api.RETRACTIONS, await backend.head_index())
    return {one.position: one.retraction for one in recent}


async def _read(backend: Backend, position: int, recent: dict[int, Retraction]) -> Retract:
    """With its series. The gate has forgotten those of an old one, so today's stand in for them."""
    try:
        entry = await entry_at(backend, position)
    except Expired:
        if position not in recent:
            raise
        return await _from_the_gate(backend, recent[position])
    record = unpack_record(entry.payload) if entry.holds_record else None
    is_forgotten = len(recent) == RETRACTIONS_MAX and position < min(recent)
    if not isinstance(record, Retract) or not (position in recent or is_forgotten):
        raise web.HTTPNotFound(text=f"position {position} holds no retraction that took effect")
    retraction = recent.get(position, record.retraction)
    if not retraction.series and record.subject and record.signal in backend.settings.policy.signals:
        series = await backend.gates.ask_any(api.SERIES, api.About(record.signal, record.subject))
        version = (await backend.names.refresh(await backend.head_index())).catalog.version
        retraction = replace(retraction, series=series, catalog_version=version)
    return replace(record, retraction=retraction)


async def _from_the_gate(backend: Backend, retraction: Retraction) -> Retract:
    """Stands for an order that has expired. Its subject is what all its series share."""
    keys = await backend.names.keys_of(retraction.series, retraction.catalog_version)
    signal, *names = (keys[0][at] if len({key[at] for key in keys}) == 1 else None for at in range(4))
    subject = {of: name for of, name in zip(PARTS, names, strict=True) if name}
    return Retract(signal or "", subject, retraction, reason="its order has expired", key="unknown")


def _describe(position: int, record: Retract) -> dict[str, object]:
    return {
        "position": position,
        "signal": record.signal,
        **{str(of): name for of, name in record.subject.items()},
        "first": record.retraction.first,
        "last": record.retraction.last,
        "series": len(record.retraction.series),
        "author": record.author,
        "reason": record.reason,
    }


# The decisions that relied on it


async def _account(backend: Backend, position: int) -> dict[str, object]:
    await backend.names.refresh(await backend.head_index())
    record = await _read(backend, position, await _recent(backend))
    policies, retraction = await PastPolicies.of(backend), record.retraction
    keys = await backend.names.keys_of(retraction.series, retraction.catalog_version)
    names = {of: {key[at] for key in keys} for at, of in enumerate(("service", "host", "tenant"), 1)}
    relied, searched, complete = [], 0, True
    signals = (await policies.at(position) or backend.settings.policy).signals
    following: dict[tuple[str, int], list[int]] = {}

    async def has_relied(decision: Decision, order: Retract, policy: Policy) -> bool:
        nonlocal complete
        if (sought := (order.signal, _longest_reach(order.signal, policy))) not in following:
            try:
                following[sought] = await _following(backend, order, keys, position, sought[1], policy)
            except Expired:
                following[sought], complete = [], False
        try:
            return (
                _premise_relied(decision, order, policy, following[sought])
                or _look_alike_relied(decision, order, policy)
                or await _voter_relied(backend, decision, order)
            )
        except Expired:
            complete = False
            return False

    async for line in _decisions_from(backend, record.retraction.first):
        heading = _headings.decode(line)
        if heading.position > position:
            break
        if (searched := searched + 1) > DECISIONS_SEARCHED_MAX:
            complete = False
            break
        if not any(heading.subject in some for some in names.values()):
            continue
        decision = msgspec.json.decode(line, type=Decision)
        policy = await policies.at(heading.position) or backend.settings.policy
        if not _has_the_names_of(decision, policy):
            complete = False
        elif heading.subject in names[policy.actions[heading.kind].target]:
            for name, is_certain in _former_names(record.signal, signals, policy):
                if await has_relied(decision, replace(record, signal=name), policy):
                    relied += [decision] * is_certain
                    complete &= is_certain
                    break
    return {**_describe(position, record), "decisions": relied, "complete": complete}


def _former_names(name: str, signals: Mapping[str, Signal], earlier: Policy) -> list[tuple[str, bool]]:
    """What one of these signals was called in an earlier policy. With each name, whether that is certain.

    A signal that has since been dropped is certainly this one if both read the same series. Otherwise it may
    still be, since the senders may have been changed too.
    """
    if name in earlier.signals or name not in signals:
        return [(name, True)]

    def source(called: str, signal: Signal) -> object:
        return signal.query or (signal.metric or called, {*signal.where})

    dropped = {
        former: source(former, signal) == source(name, signals[name])
        for former, signal in earlier.signals.items()
        if former not in signals and signal.of == signals[name].of
    }
    return [(former, True) for former, is_same in dropped.items() if is_same] or list(dropped.items())


def _reach(condition: Condition, policy: Policy) -> tuple[int, float]:
    """How many samples and how many seconds before its last sample a run may begin."""
    rules = rules_of(policy, condition.signal, condition)
    samples = max(max(one.samples, one.clears_samples, one.out_of) for one in rules)
    return samples - 1, max(max(one.for_s, one.clears_for_s) + one.window_s for one in rules)


def _longest_reach(signal: str, policy: Policy) -> int:
    return max((_reach(c, policy)[0] for c in policy.conditions.values() if c.signal == signal), default=0)


def _has_the_names_of(decision: Decision, policy: Policy) -> bool:
    conditions = {str(premise["condition"]) for premise in decision.premises if "condition" in premise}
    return decision.kind in policy.actions and conditions <= policy.conditions.keys()


async def _following(
    backend: Backend, record: Retract, keys: list[Key], end: int, wanted: int, policy: Policy
) -> list[int]:
    """The positions of a lone series' first samples after the range. A short run of them reaches into it."""
    retraction, positions = record.retraction, list[int]()
    if wanted and len(keys) == 1:
        names = {part: {name} for part, name in zip(PARTS, keys[0][1:], strict=True) if name}
        sought = Sought(record.signal, policy.signals[record.signal].of, names)
        steps = scan(backend, sought, retraction.last + 1, end, policy.unknown_after_s)
        async with backend.log_readers, aclosing(steps):
            async for step in steps:
                positions += [found.position for found in step]
                if len(positions) >= wanted:
                    break
    return positions[:wanted]


class _Heading(msgspec.Struct):
    position: int
    kind: str
    subject: str


_headings = msgspec.json.Decoder(_Heading)


async def _decisions_from(backend: Backend, position: int) -> AsyncIterator[bytes]:
    index = await backend.head_index()
    after, high = 0, (await backend.gates.ask_any(api.DECISIONS, api.ReadDecisions(index, 0, 1))).total
    while after < high:
        middle = (after + high) // 2
        if _headings.decode(await read_decision(backend, middle + 1)).position < position:
            after = middle + 1
        else:
            high = middle
    while lines := (
        await backend.gates.ask_any(api.DECISIONS, api.ReadDecisions(index, after, DECISIONS_PER_READ))
    ).lines:
        after += len(lines)
        for line in lines:
            yield line


def _premise_relied(decision: Decision, record: Retract, policy: Policy, following: list[int]) -> bool:
    """Whether the run that made a premise true can have reached into the range."""
    retraction = record.retraction
    deployed = max((int(premise["since"]) for premise in decision.premises if "deploy" in premise), default=0)
    members = [
        (policy.conditions[member], int(premise["since"]))
        for premise in decision.premises
        if (name := str(premise.get("condition"))) in policy.conditions
        for member in policy.members(name)
    ]
    for condition, since in members:
        if condition.signal != record.signal or since < retraction.first:
            continue
        if policy.signals[record.signal].of == "instance":
            # A decision records when enough instances agreed, and not which. Any of them may have counted.
            began = deployed if condition.reset_by_deploy else -math.inf
            if began < retraction.last:
                return True
        elif since <= retraction.last or since in following[: _reach(condition, policy)[0]]:
            return True
        span_s = _reach(condition, policy)[1]
        if span_s and decision.time <= retraction.last_time + span_s + policy.unknown_after_s:
            return True
    return False


def _look_alike_relied(decision: Decision, record: Retract, policy: Policy) -> bool:
    """Whether the gate held the action back for a look-alike that rests on the retracted signal."""
    for caution in policy.actions[decision.kind].unless if decision.rule == "unless" else ():
        signal = caution.fact or policy.conditions[caution.failing_before_deploy or ""].signal
        if signal == record.signal and caution.because in decision.reason:
            return True
    return False


async def _voter_relied(backend: Backend, decision: Decision, record: Retract) -> bool:
    for voter in decision.supporters:
        for reason in (await read_proposal(backend, decision, voter)).lineage:
            overlaps = reason.first <= record.retraction.last and record.retraction.first <= reason.last
            if reason.signal == record.signal and overlaps:
                return True
    return False
