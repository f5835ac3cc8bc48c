"""The OpenAPI description. Its schemas come from the types that the routes decode and encode.

A test checks that `OPERATIONS` has every route, and that each refuses what its role and its limit say.
A query parameter that is not declared there is refused.
"""

import functools
import re
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

import msgspec
from aiohttp import web

from galewatch.client.producer import COLUMNS, WIDE_COLUMNS
from galewatch.cluster.config import Machine
from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event
from galewatch.gate.decisions import Decision
from galewatch.gate.given_order import GivenOrder
from galewatch.gate.records import Role
from galewatch.gate.state.incident_views import IncidentView
from galewatch.gate.view.listings import Listing
from galewatch.gateway.api import (
    configuration,
    controls,
    decisions,
    events,
    given_orders,
    incidents,
    login,
    machines,
    retractions,
    tokens,
)
from galewatch.gateway.api.browse import identity, lists, samples, search
from galewatch.gateway.api.doctor.examination import Examination, Signals
from galewatch.gateway.api.overview import LIST_LIMIT_MAX, OverviewView, PageView
from galewatch.gateway.api.sites import SiteView
from galewatch.gateway.api.status import Status
from galewatch.gateway.api.telemetry import JSON, PROTOBUF
from galewatch.gateway.http.http import JSON_BYTES_MAX, Handler, authorize, json_response
from galewatch.gateway.intake.intake import BODY_BYTES_MAX
from galewatch.ingest import limits
from galewatch.policy.inventory import INVENTORY_BYTES_MAX, Inventory, Patch
from galewatch.policy.parse import POLICY_BYTES_MAX
from galewatch.policy.schema import Policy

LINES, YAML = "application/x-ndjson", "application/yaml"
_AS_BYTES = {
    "application/octet-stream": {
        "schema": {"type": "string", "format": "binary", "description": "The same, as plain bytes."}
    }
}
"""Generators of clients leave out a body whose type they do not know. The routes that are offered in this
form take a request of any type."""

routes = web.RouteTableDef()


class Problem(msgspec.Struct):
    """Every refusal. With 503 the outcome is unknown: send the same request again, here or elsewhere."""

    error: str
    message: str
    prefix: int | None = None
    """If a lift is stale: the prefix with which it would lift the order that is in force now."""


@dataclass(frozen=True)
class Body:
    shape: Any = Any
    """Of one line, for JSON Lines."""
    media: str = JSON
    bytes_max: int = JSON_BYTES_MAX
    """After decompression. It means nothing for an answer."""


@dataclass(frozen=True)
class Operation:
    role: Role | None
    summary: str
    takes: tuple[Body, ...] = ()
    gives: Body | None = Body(dict[str, Any])
    query: Mapping[str, tuple[str, str]] = field(default_factory=dict)
    """Each parameter's type and meaning."""


def _order(summary: str, takes: Any, gives: Any = dict[str, Any], role: Role = "operate") -> Operation:
    return Operation(role, summary, (Body(takes),), Body(gives))


def _read(
    summary: str, gives: Any = dict[str, Any], media: str = JSON, **query: tuple[str, str]
) -> Operation:
    return Operation(
        "read", summary, (), Body(gives, media), {name.rstrip("_"): query[name] for name in query}
    )


_REMOTE_WRITE = (Body(media=PROTOBUF, bytes_max=limits.REMOTE_WRITE_BYTES_MAX),)
_OTLP = Body(media=PROTOBUF, bytes_max=limits.OTLP_BYTES_MAX), Body(bytes_max=limits.OTLP_BYTES_MAX)
_FROM = "integer", "The first position. By default, the oldest that is kept."
_REPLACES = {"replaces": ("integer", "The version that this was made against. It must be given.")}
_SITE = {"site": ("string", "The site whose own names the request uses. An unknown one gets 400.")}
_NUMBERED = {
    "producer": ("string", "With seq, makes a resend harmless."),
    "seq": ("integer", "The producer's number for this request, from 1."),
}

OPERATIONS = {
    "POST /v1/events": Operation(
        "send",
        "Store a batch of events, whole or not at all",
        (
            Body(Event, LINES, BODY_BYTES_MAX),
            *(Body(Any, media, BODY_BYTES_MAX) for media in (COLUMNS, WIDE_COLUMNS)),
        ),
        query=_NUMBERED | _SITE,
    ),
    "POST /v1/series": Operation(
        "send",
        "Number series, for sending columns",
        (Body(list[events.SeriesName], JSON, BODY_BYTES_MAX),),
        Body(list[int]),
        {"bits": ("integer", "64 for columns.v2. The default, 32, gets 409 for a number that was reused.")}
        | _SITE,
    ),
    "POST /api/v1/write": Operation("send", "Prometheus remote write", _REMOTE_WRITE, None, _SITE),
    "POST /v1/metrics": Operation("send", "OTLP metrics", _OTLP, query=_SITE),
    "POST /v1/logs": Operation("send", "OTLP logs", _OTLP, query=_SITE),
    "POST /v1/alerts": Operation(
        "send", "Alertmanager's webhook", (Body(bytes_max=limits.ALERTS_BYTES_MAX),), query=_SITE
    ),
    "GET /v1/status": Operation(None, "This machine's own view, even without a quorum", gives=Body(Status)),
    "GET /v1/ready": Operation(None, "200 if this machine is ready, and otherwise 503"),
    "GET /v1/head": _read("The last committed position"),
    "GET /v1/log": _read(
        "Entries, one a position",
        media=LINES,
        from_=_FROM,
        limit=("integer", f"Up to {events.LOG_LIMIT_MAX}."),
        events=("integer", "0 gives one line of the type `events`, with a `count`, for each run of events."),
    ),
    "GET /v1/decisions": _read(
        "Decisions in commit order",
        Decision,
        LINES,
        after=("integer", "Start after this number."),
        before=("integer", "End before this number, and give the last that match instead of the first."),
        target=("string", "Only those about this host, service or tenant."),
        kind=("string", "Only those about this kind of action."),
        outcome=("string", "Only those with this outcome, or whose action has it."),
        since=("string", "Only those from then on: a Unix time, a duration like 2h, or an RFC 3339 time."),
        until=("string", "Only those up to then."),
        order=("string", "oldest, or newest to list them backwards."),
        actions=("integer", "1 adds action_state and action_outcome to every line."),
        limit=("integer", f"Up to {decisions.DECISIONS_LIMIT_MAX}."),
        wait=("number", f"Hold the request until there is one, for up to {decisions.WAIT_S_MAX} seconds."),
    ),
    "GET /v1/decisions/{number}/why": _read(
        "A decision's evidence, checks and votes", evidence=("integer", "0 skips the search for samples.")
    ),
    "GET /v1/why": _read(
        "A target's conditions, where each kind of action stands, and its last actions",
        target=("string", "Its id. It must be given."),
        of=("string", "host, tenant or service, if the id is not enough."),
    ),
    "GET /v1/outcomes": _read("How often each kind of action ran and helped", decisions.Tallies),
    "GET /v1/samples": _read(
        "A target's samples, going back from the newest",
        samples.Lines,
        target=("string", "Its id. It must be given."),
        of=("string", "host, tenant or service. It must be given."),
        before=("integer", "Only those before this position, which the last answer gives."),
        after=("integer", "Only those after this position."),
    ),
    "GET /v1/search": _read(
        "Hosts, racks, tenants and services, by parts of an id",
        search.Matches,
        q=("string", "Words that the id must all contain, in either case, or a whole alias."),
        offset=("integer", "Skip so many."),
        limit=("integer", f"Up to {search.LIMIT_MAX}."),
    ),
    "GET /v1/lists/{name}": _read(
        f"The targets behind a count, a page or a part of the inventory: {', '.join(lists.NAMES)}",
        Listing,
        id=("string", "The page's key, or the id of the incident, rack, host, tenant or service."),
        offset=("integer", "Skip so many."),
        limit=("integer", f"Up to {lists.LIMIT_MAX}."),
    ),
    "GET /v1/page": _read("One page", PageView, key=("string", "Its key. It must be given.")),
    "GET /v1/whoami": _read("The token's name, and what it may do", identity.Identity),
    "GET /v1/actions/{id}": _read("An action's state", decisions.ActionState),
    "GET /v1/overview": _read(
        "The cluster at a glance", OverviewView, limit=("integer", f"For each list, up to {LIST_LIMIT_MAX}.")
    ),
    "GET /v1/signals": _read("When each sample signal was last heard, or null", Signals),
    "GET /v1/doctor": _read("Whether the cluster can see, act and page", Examination),
    "GET /v1/orders": _read(
        "Who ordered what, the oldest first",
        GivenOrder,
        LINES,
        since=("string", "Only those from then on: a Unix time, a duration like 7d, or an RFC 3339 time."),
        by=("string", "Only those of the token with this name."),
        target=("string", "Only those that name this target."),
        after=("integer", "Start after this position."),
        limit=("integer", f"Up to {given_orders.LIMIT_MAX}, which is the default."),
    ),
    "GET /v1/controls": _read("Stops, holds and modes", controls.ControlsView),
    "POST /v1/stop": _order("Stop all actions", controls.SwitchOrder),
    "POST /v1/resume": _order("Lift every stop up to `prefix`", controls.ResumeOrder, controls.Resumed),
    "POST /v1/hold": _order("Keep actions off a target, or all that match", controls.HoldOrder),
    "POST /v1/release": _order("Lift a hold or a veto that was placed by `prefix`", controls.ReleaseOrder),
    "POST /v1/mode": _order(
        "Set one kind of action to live, approve or shadow", controls.ModeOrder, controls.KindMode
    ),
    "POST /v1/actions": _order("Take an action yourself", decisions.OwnAction, Decision),
    "POST /v1/actions/{id}/approve": _order(
        "Approve a pending action", controls.Reasoned, decisions.ActionState, "approve"
    ),
    "POST /v1/actions/{id}/cancel": _order(
        "Cancel a pending action, or abort a running one", controls.Reasoned, decisions.ActionState, "approve"
    ),
    "POST /v1/actions/{id}/resolve": _order(
        "Resolve an unknown outcome", controls.Resolution, decisions.ActionState
    ),
    "POST /v1/retry": _order(
        "Have the agent take its last step on a target once more", incidents.RetryOrder, incidents.Covered
    ),
    "GET /v1/incidents": _read(
        "Incidents, the open ones first",
        IncidentView,
        LINES,
        limit=("integer", "Only the first so many."),
        rack=("string", "Only this rack's."),
    ),
    "GET /v1/incidents/{id}": _read(
        "One incident, with its members", IncidentView, members=("integer", "0 leaves the members out.")
    ),
    "POST /v1/incidents/{id}/approve": _order(
        "Approve the members' actions of one kind", incidents.IncidentOrder, incidents.Covered, "approve"
    ),
    "POST /v1/incidents/{id}/cancel": _order(
        "Cancel those of them that await approval", incidents.IncidentOrder, incidents.Covered, "approve"
    ),
    "POST /v1/incidents/{id}/retry": _order(
        "Retry one kind on the members where it has halted", incidents.IncidentOrder, incidents.Covered
    ),
    "GET /v1/settings": _read("The cluster's settings", dict[str, controls.SettingView]),
    "POST /v1/settings": _order(
        "Change or unset one of them", controls.SettingOrder, controls.SettingView, "admin"
    ),
    "POST /v1/retractions": _order("Retract evidence", retractions.Wanted),
    "GET /v1/retractions": _read("Recent retractions", list[dict[str, Any]]),
    "GET /v1/retractions/{position}": _read("A retraction, and the decisions that relied on its evidence"),
    "GET /v1/login": Operation(None, "Where people sign in", gives=Body(login.HowToLogIn)),
    "POST /v1/login": Operation(
        None, "Get a token for an ID token", (Body(login.Login),), Body(tokens.Token)
    ),
    "GET /v1/tokens": Operation("admin", "Tokens' names, roles and scopes", gives=Body(list[tokens.Token])),
    "POST /v1/tokens": _order("Create a token", tokens.TokenOrder, tokens.Token, "admin"),
    "POST /v1/tokens/revoke": _order("Revoke a token", tokens.TokenName, role="admin"),
    "GET /v1/policy": _read("The policy as it was written, and the version", configuration.PolicyText),
    "PUT /v1/policy": Operation(
        "operate",
        "Replace the policy",
        (Body(Policy, YAML, POLICY_BYTES_MAX),),
        Body(configuration.Applied),
        _REPLACES,
    ),
    "GET /v1/inventory": _read("The inventory", Inventory, site=_SITE["site"]),
    "PUT /v1/inventory": Operation(
        "operate",
        "Replace the inventory of the sites that it lists subjects of",
        (Body(Inventory, JSON, INVENTORY_BYTES_MAX),),
        Body(configuration.Applied),
        _REPLACES | _SITE,
    ),
    "PATCH /v1/inventory": Operation(
        "operate",
        "Add, replace or remove some hosts, tenants and services",
        (Body(Patch, JSON, configuration.PATCH_BYTES_MAX),),
        Body(configuration.Patched),
        _NUMBERED | _SITE,
    ),
    "POST /v1/inventory/accept": Operation(
        "operate",
        "Say that a loss which discovery holds back is real",
        (Body(configuration.Acceptance),),
        Body(configuration.Accepted),
        _SITE,
    ),
    "GET /v1/sites": _read(
        "Each site, and how its source and queries are doing",
        list[SiteView],
        site=("string", "Only this one."),
    ),
    "GET /v1/replay/world": _read("The configuration in its stored form", Any, configuration.WORLD),
    "GET /v1/replay/entries": _read("Evidence in its stored form", Any, configuration.ENTRIES, from_=_FROM),
    "GET /v1/machines": _read("The machines", list[machines.Listed]),
    "POST /v1/machines": _order("Add a machine", machines.Addition, Machine, "admin"),
    "DELETE /v1/machines/{name}": Operation("admin", "Remove a machine that holds no log"),
    "POST /v1/machines/{name}/successor": _order(
        "Replace a log machine; repeat until done", machines.Successor, role="admin"
    ),
    "GET /v1/credentials": _read("Which token and certificates are in use", machines.Credentials),
    "GET /metrics": _read("Metrics for Prometheus", str, "text/plain"),
    "GET /v1/openapi.json": _read("This description"),
    "GET /": Operation(None, "The console", gives=Body(str, "text/html")),
    "GET /console/{file}": Operation(None, "The console's styles and scripts", gives=Body(str, "text/*")),
}


_TAKE_ANY_QUERY = frozenset(
    {"/api/v1/write", "/v1/metrics", "/v1/logs", "/v1/alerts", "/metrics", "/", "/console/{file}"}
)
"""Other people's programs call these, and add parameters of their own. Prometheus would drop its samples at a
400. The only parameter that any of these routes takes is `site`."""


@web.middleware
async def with_known_parameters(request: web.Request, handler: Handler) -> web.StreamResponse:
    """A misspelt filter must not look as if it had been applied, nor a misspelt `seq` as if it protected."""
    resource = request.match_info.route.resource
    if request.query_string and resource and resource.canonical not in _TAKE_ANY_QUERY:
        route = f"{'GET' if request.method == 'HEAD' else request.method} {resource.canonical}"
        known = OPERATIONS[route].query
        for name in request.query:
            if name not in known:
                raise InvalidInput(
                    f"{route} has no parameter {name!r}. It takes {', '.join(known) or 'none'}"
                )
            if len(request.query.getall(name)) > 1:
                raise InvalidInput(f"{name}: give it only once")
    return await handler(request)


@functools.cache
def describe() -> dict[str, Any]:
    bodies = [body for op in OPERATIONS.values() for body in (*op.takes, op.gives) if body]
    shapes = list(dict.fromkeys([Problem, *(body.shape for body in bodies)]))
    references, components = msgspec.json.schema_components(
        shapes, ref_template="#/components/schemas/{name}"
    )
    schemas = dict(zip(shapes, references, strict=True))
    paths: dict[str, dict[str, Any]] = {}
    for route, operation in OPERATIONS.items():
        method, path = route.split()
        paths.setdefault(path, {})[method.lower()] = _describe(operation, method, path, schemas)
    return {
        "openapi": "3.1.0",
        "info": {"title": "Galewatch", "version": "1", "description": "Any machine answers any request."},
        "paths": paths,
        "components": {
            "schemas": _plainer(components),
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _plainer(schema: Any) -> Any:
    """Leaves out a tuple's `items: false`, which `maxItems` implies and generators of clients refuse."""
    if isinstance(schema, dict):
        return {name: _plainer(part) for name, part in schema.items() if (name, part) != ("items", False)}
    return list(map(_plainer, schema)) if isinstance(schema, list) else schema


def _operation_id(method: str, path: str) -> str:
    """Names a generated client's function, such as `post_actions_by_id_approve`."""
    words = re.findall(r"\w+", path.replace("/v1/", "/").replace("{", "by_"))
    return "_".join([method.lower(), *(words or ["console"])])


def _describe(
    operation: Operation, method: str, path: str, schemas: dict[Any, dict[str, Any]]
) -> dict[str, Any]:
    def answer(meaning: str, body: Body) -> dict[str, Any]:
        as_bytes = {} if body.media == JSON or body.media.startswith("text/") else _AS_BYTES
        return {"description": meaning, "content": {body.media: {"schema": schemas[body.shape]}, **as_bytes}}

    gives = operation.gives
    described = {
        "operationId": _operation_id(method, path),
        "summary": operation.summary,
        "security": [{"token": [operation.role]}] if operation.role else [],
        "parameters": [
            {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
            for name in re.findall(r"{(\w+)}", path)
        ]
        + [
            {"name": name, "in": "query", "description": meaning, "schema": {"type": type_}}
            for name, (type_, meaning) in operation.query.items()
        ],
        "responses": {
            **({"200": answer("Done.", gives)} if gives else {"204": {"description": "Done."}}),
            "default": answer("Refused.", Body(Problem)),
        },
    }
    if operation.takes:
        content = {b.media: {"schema": schemas[b.shape], "x-bytes-max": b.bytes_max} for b in operation.takes}
        described["requestBody"] = {
            "content": content | (_AS_BYTES if content.keys() & {LINES, YAML} else {})
        }
    return described


@routes.get("/v1/openapi.json")
async def get_description(request: web.Request) -> web.Response:
    authorize(request, "read")
    return json_response(describe())
