"""The commons' counts, through `commons_counts.c` and `commons_rulings.c`, and the rows that those read.

Python compiles a policy into tables of kinds, rules and budgets. The C then only counts and compares:

- A *grouping* divides one sort of target into numbered pools. The first three are the whole sorts.
- A *budget* has a count of places and a limit in each pool of its grouping. A `wait_for` rule is one too.
- A *barrier* is open or closed in each pool, as Python sets it. Brakes and an unread source are barriers.
- `exclusive` and `keep` compare counts that are kept for each service.

| row    | type  | fields                                                                                   |
|--------|-------|------------------------------------------------------------------------------------------|
| share  | int32 | sort, slot, unfinished kind, is out (real, any), count, each (budget, real, all)         |
| waiter | int64 | ticket, kind, slot, rule, flags                                                          |
| ask    | int64 | ticket, kind, slot, want, flags, delay, earlier rule, count, each budget                 |
| ruling | int64 | kind, slot, verdict, rule, cause, first, second                                          |

A rule is numbered among its kind's. An ask lists the budgets in which it needs another place. A grant has its
decision's number in `first`. A block by a rule that `is_explained` has the index of a mention there. Any
other is a budget's, and has its use and its limit.
"""

import ctypes
import struct
import weakref
from array import array
from collections.abc import Iterator, Sequence
from ctypes import c_char_p, c_int64, c_void_p
from typing import NamedTuple

from galewatch.native.fleet_columns import FleetColumns
from galewatch.native.library import kernel

NONE = -1
LAST_TICKET = 2**63 - 1
BARRIER, BUDGET, EXCLUSIVE, KEEP = range(4)
FULL, OUT_OF_TURN, SHORT, NOT_CONFIRMED, NOT_SURE = range(5)
IS_SHADOW, BY_PERSON, HAS_TURN, NEEDS_ANOTHER, IS_OUT_OF_TURN, IS_OPEN, IS_CALLED, LEAVES = (
    1 << bit for bit in range(8)
)
SPARES_NOBODY, SPARES_PEOPLE, SPARES_ALL = range(3)
"""An action that a budget spares still takes its place there."""
OPEN, CLOSED, CLOSED_UNTIL_PRESSED = range(3)
"""The last is closed too. The first of the agent's needs to meet it is reported, and makes it `CLOSED`."""

WAITER_ROW, ASK_ROW, RULING_ROW = struct.Struct("5q"), struct.Struct("8q"), struct.Struct("7q")
_MENTION = _USE = struct.Struct("4q")


class KindRow(NamedTuple):
    sort: int
    first_rule: int
    rule_count: int
    takes_out: bool
    unfinished: int
    """Its number among the kinds that `exclusive` rules name, or `NONE`."""


class RuleRow(NamedTuple):
    type: int
    operand: int
    """The barrier, the budget, the rival's `KindRow.unfinished`, or how many hosts to keep."""
    grouping: int = 0
    spares: int = SPARES_NOBODY
    is_explained: bool = True
    """Its blocks come with a mention, for Python to word."""


class BudgetRow(NamedTuple):
    """The limit is the largest of `floor`, `at_least` and the share, which is rounded down."""

    grouping: int
    floor: int
    at_least: int
    divisor: int
    """Unless this is 0, `at_least` is no more than the pool's size divided by it."""
    numerator: int
    denominator: int


class Reply(NamedTuple):
    rulings: bytes
    mentions: list[tuple[int, int, int, int]]
    """Each has a rule's type and operand, the pool or the service's slot, and a budget's places in use."""
    grants: int


_open = kernel("commons_open", *[c_void_p] * 6, brief=True)
_close = kernel("commons_close", c_void_p, brief=True)
_follow = kernel("commons_follow", c_void_p, c_int64, c_void_p, c_int64, c_void_p, c_char_p, brief=True)
_add_places = kernel("commons_add_places", c_void_p, *[c_int64] * 4, brief=True)
_set_barrier = kernel("commons_set_barrier", c_void_p, *[c_int64] * 3, brief=True)
_take_uses = kernel("commons_take_uses", c_void_p, brief=True)
_pressed = kernel("commons_pressed", c_void_p, brief=True)
_rule = kernel(
    "commons_rule", c_void_p, c_char_p, c_int64, c_char_p, c_char_p, c_void_p, *[c_int64] * 4, brief=True
)
_BufferFields, _ReplyFields = c_int64 * 3, c_int64 * 7


def budget_list(budgets: list[int]) -> bytes:
    """Packs the end of an ask's row."""
    return array("q", budgets).tobytes()


def _bytes_at(address: int, size: int) -> bytes:
    return ctypes.string_at(address, size) if size else b""


def _rows_in(buffer: int, row: struct.Struct) -> Iterator[tuple[int, ...]]:
    fields = _BufferFields.from_address(buffer)
    return row.iter_unpack(_bytes_at(fields[0], fields[1]))


class Counts:
    def __init__(
        self,
        fleet: FleetColumns,
        kinds: Sequence[KindRow],
        rules: Sequence[RuleRow],
        budgets: Sequence[BudgetRow],
        grouping_sorts: Sequence[int],
        barrier_count: int,
    ) -> None:
        """The counts start empty. Call `follow` for every slot."""
        rivals = 1 + max((kind.unfinished for kind in kinds), default=NONE)
        sizes = len(budgets), len(grouping_sorts), barrier_count, rivals
        tables = [[field for row in rows for field in row] for rows in (kinds, rules, budgets)]
        self._fleet, self._tables = fleet, [array("q", table) for table in (*tables, grouping_sorts, sizes)]
        self._handle = _open(*(table.buffer_info()[0] for table in (fleet.layout, *self._tables)))
        weakref.finalize(self, _close, self._handle)

    def follow(
        self, sort: int, slots: "array[int]", pools: "array[int] | None" = None, silent: bytes | None = None
    ) -> None:
        """Counts these targets again. `pools` has a column for each of the sort's groupings by label, and
        `silent` a byte for each host. Without them, those facts stay as they were."""
        _follow(self._handle, sort, *slots.buffer_info(), pools.buffer_info()[0] if pools else None, silent)

    def add_places(self, budget: int, pool: int, with_shadows: bool, change: int) -> None:
        _add_places(self._handle, budget, pool, with_shadows, change)

    def set_barrier(self, barrier: int, pool: int, state: int) -> None:
        _set_barrier(self._handle, barrier, pool, state)

    def rule(
        self,
        shares: bytes,
        waiters: list[bytes],
        asks: list[bytes],
        first_number: int,
        traits_in_use: int,
        called_max: int,
    ) -> list[Reply]:
        """`waiters` and `asks` have each decider's rows. `traits_in_use` are those that any service has."""
        ends = array("q")
        for rows in waiters, asks:
            end = 0
            ends.extend([end := end + len(part) for part in rows])
        joined = b"".join(waiters), b"".join(asks)
        address = _rule(
            self._handle,
            shares,
            len(shares),
            *joined,
            ends.buffer_info()[0],
            len(asks),
            first_number,
            traits_in_use,
            called_max,
        )
        replies = []
        for fields in (_ReplyFields * len(asks)).from_address(address):
            mentions = list(_MENTION.iter_unpack(_bytes_at(fields[3], fields[4])))
            replies.append(Reply(_bytes_at(fields[0], fields[1]), mentions, fields[6]))
        return replies

    def pressed(self) -> Iterator[tuple[int, ...]]:
        """Yields a mention of each `CLOSED_UNTIL_PRESSED` that the last exchange met."""
        return _rows_in(_pressed(self._handle), _MENTION)

    def take_uses(self) -> Iterator[tuple[int, ...]]:
        """Yields a budget, a pool, its use and its limit, wherever those may have changed."""
        return _rows_in(_take_uses(self._handle), _USE)
