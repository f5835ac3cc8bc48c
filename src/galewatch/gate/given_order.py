"""An order that a person has given, as clients see it, and the request by which gateways read those."""

import math
from typing import Literal

import msgspec

from galewatch.wire.rpc import Method

ROWS_PATH = "noted.orders"
"""Under this path a step's rows have each new order's JSON, by position."""


class GivenOrder(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    """As `GET /v1/orders` shows it."""

    position: int
    time: float
    by: str
    order: str
    """The first word of its command, such as `hold`."""
    target: str | None
    """The host, tenant or service that it is about. For others: the kind, setting, token or machine."""
    reason: str
    result: Literal["done", "refused"]
    detail: str = ""
    error: str | None = None
    """The code of its refusal, or `blocked` for an action that a rule did not allow."""
    decision: int | None = None


class OrderSearch(msgspec.Struct, frozen=True, kw_only=True):
    index: int
    """The gate answers once it has reached this entry."""
    after: int = 0
    """Only orders after this position match."""
    limit: int
    since: float = -math.inf
    by: str | None = None
    target: str | None = None


class FoundOrders(msgspec.Struct, frozen=True):
    lines: bytes
    """JSON Lines, the oldest first."""
    count: int
    go_on_after: int | None
    """The position after which the search has yet to look, or None if it has reached the end."""


ORDERS: Method[OrderSearch, FoundOrders] = Method("orders", OrderSearch, FoundOrders)
