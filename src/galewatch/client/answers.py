"""Reads the body of a successful answer, which a proxy may have cut short or replaced."""

import re
from collections.abc import Callable, Mapping
from typing import Any

import msgspec

Reader = Callable[[bytes, bool], Any]
"""Is given a body, and whether HTTP marked its end. It raises `ValueError` unless the body is whole."""

_decode_lines = msgspec.json.Decoder(dict[str, Any]).decode_lines

_ID = "[^/]+"
MARKS: dict[str, str | type] = {
    "POST /v1/events": "first",
    "POST /v1/series|GET /v1/(retractions|tokens|machines|sites)": list,
    "GET /v1/status": "head",
    "GET /v1/ready": "ready",
    f"GET /v1/head|PATCH /v1/inventory|POST /v1/retractions|GET /v1/retractions/{_ID}": "position",
    f"GET /v1/decisions/{_ID}/why": "decision",
    "GET /v1/why": "conditions",
    "GET /v1/outcomes": "kinds",
    "GET /v1/samples": "series",
    f"GET /v1/(search|lists/{_ID})": "rows",
    "GET /v1/page": "delivered",
    f"GET /v1/incidents/{_ID}": "scope",
    f"POST /v1/retry|POST /v1/incidents/{_ID}/(approve|cancel|retry)": "covered",
    "GET /v1/whoami": "may",
    "POST /v1/actions": "outcome",
    f"GET /v1/actions/{_ID}|POST /v1/actions/{_ID}/(approve|cancel|resolve)": "attempt",
    "GET /v1/overview": "decisions",
    "GET /v1/signals": "last_heard",
    "GET /v1/doctor": "checks",
    "GET /v1/controls": "holds",
    "POST /v1/(stop|resume)": "stopped",
    "POST /v1/(hold|release)": "held",
    "POST /v1/mode": "mode",
    "GET /v1/settings": "pager",
    "POST /v1/settings": "author",
    "GET /v1/login": "client_id",
    "POST /v1/(tokens|login)|GET /v1/credentials": "token",
    "POST /v1/tokens/revoke": "revoked",
    "GET /v1/policy": "text",
    "PUT /v1/(policy|inventory)": "changed",
    "GET /v1/inventory": "services",
    f"POST /v1/inventory/accept|DELETE /v1/machines/{_ID}": "removed",
    "POST /v1/machines": "holds_log",
    f"POST /v1/machines/{_ID}/successor": "replaced",
    "GET /v1/openapi.json": "paths",
}
"""By a pattern of routes: a field that each answer has, or that it is a list. That tells it from a proxy's
own JSON, and lets an older or a newer cluster give other fields."""


def mark_of(method: str, path: str) -> str | type | None:
    route = f"{method.upper()} {path.partition('?')[0]}"
    return next((mark for routes, mark in MARKS.items() if re.fullmatch(routes, route)), None)


def is_delimited(headers: Mapping[str, str]) -> bool:
    """Any other body ends with its connection, which looks the same as a break (RFC 9112, section 6.3)."""
    return "Content-Length" in headers or "chunked" in headers.get("Transfer-Encoding", "").lower()


def whole(body: bytes, delimited: bool) -> bytes:
    if not delimited:
        raise ValueError(
            "it may be cut short, since a proxy sent it with no Content-Length and not in chunks"
        )
    return body


def as_lines(field: str) -> Reader:
    """For JSON Lines, of which each has this field."""
    return lambda body, delimited: [_with(field, line) for line in _decode_lines(whole(body, delimited))]


def as_json(shape: Any) -> Reader:
    """An object or an array shows its own end."""
    return lambda body, _: msgspec.json.decode(body, type=shape)


def as_answer_to(method: str, path: str) -> Reader:
    if not isinstance(mark := mark_of(method, path), str):
        return as_json(mark or Any)
    return lambda body, _: _with(mark, msgspec.json.decode(body, type=dict[str, Any]))


def _with(field: str, answer: dict[str, Any]) -> dict[str, Any]:
    if field not in answer:
        raise ValueError(f"it has no `{field}`, so a proxy may have replaced it")
    return answer
