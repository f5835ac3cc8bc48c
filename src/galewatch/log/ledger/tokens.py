"""The cluster's bearer tokens. They are part of the log's ledger, so that a stop needs no gate.

The ledger folds the records that grant and revoke them. It can start doing so only from a *restatement*, an
entry that holds the whole table, because snapshots that 0.5.0 wrote have none. Until then a member knows no
tokens, and nobody is let in on its word.
"""

import re
import secrets
from typing import Literal

import msgspec

from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.orders import FORMAT, Order, content_hash, type_of

Role = Literal["send", "read", "approve", "operate"]
EVERY_RIGHT: list[Role] = ["send", "read", "operate"]
_ALSO: dict[Role, tuple[Role, ...]] = {"operate": ("approve", "read"), "approve": ("read",)}

FIRST_TOKEN = "admin"
TOKENS_MAX = 10_000
RECEIPTS_MAX = 40_000
_SUCCESSOR = re.compile(rf"{FIRST_TOKEN}-[0-9a-f]{{8}}")


def name_a_successor() -> str:
    """For a token that a rotation or a recovery puts into `client.json`, in place of the first."""
    return f"{FIRST_TOKEN}-{secrets.token_hex(4)}"


def is_successor(name: str) -> bool:
    return _SUCCESSOR.fullmatch(name) is not None


def speaks_for(name: str, author: str) -> bool:
    """Whether the token `name` is that author's, or has taken its place in `client.json`."""
    return name == author or (is_successor(name) and (author == FIRST_TOKEN or is_successor(author)))


class Grant(Order, frozen=True):
    name: str
    digest: str
    roles: list[Role]
    expires_s: float | None = None
    expires: float | None = None
    """A log time, which the ledger works out. It is not in the order, so that a repeat is the same order."""

    def may(self, role: Role) -> bool:
        return role in self.roles or any(role in _ALSO.get(own, ()) for own in self.roles)

    @property
    def operates_for_good(self) -> bool:
        return "operate" in self.roles and self.expires_s is None


class Revoke(Order, frozen=True):
    name: str


class _NewGeneration(Order, frozen=True, tag="generation"):
    revoke_tokens: bool = False


class Tokens(msgspec.Struct):
    granted: dict[str, Grant] = {}
    """By name. The first token is not among them: its digest is in the cluster's folder."""
    is_first_revoked: bool = False
    receipts: dict[int, str] = {}
    """By an order's fingerprint, as in `gate/state/answers.py`: why it was refused, or "". Oldest first."""

    def obey(self, order: Grant | Revoke, time: float) -> None:
        if (fingerprint := content_hash(order)) in self.receipts:
            return
        refusal = self._grant(order, time) if isinstance(order, Grant) else self._revoke(order.name)
        if order.key:
            self.receipts[fingerprint] = refusal
            if len(self.receipts) > RECEIPTS_MAX:
                del self.receipts[next(iter(self.receipts))]

    def _grant(self, grant: Grant, time: float) -> str:
        if grant.name in self.granted or grant.name in (FIRST_TOKEN, "agent"):
            return f"the name {grant.name!r} is taken"
        if len(self.granted) >= TOKENS_MAX:
            return f"there are already {TOKENS_MAX} tokens, which is the limit"
        expires = None if grant.expires_s is None else time + grant.expires_s
        self.granted[grant.name] = msgspec.structs.replace(grant, expires=expires)
        return ""

    def _revoke(self, name: str) -> str:
        is_first = name == FIRST_TOKEN
        if not is_first and name not in self.granted:
            return f"no token is named {name!r}"
        if is_first and self.is_first_revoked:
            return f"no token is named {name!r} any more: `token list` shows those that took its place"
        others_operate = any(one.operates_for_good and one.name != name for one in self.granted.values())
        if not others_operate and (is_first or self.is_first_revoked):
            return "that is the last token that can operate and has no expiry: create another first"
        self.is_first_revoked |= is_first
        self.granted.pop(name, None)
        return ""


class _Restatement(msgspec.Struct, array_like=True, tag="tokens"):
    """The payload of a `Kind.MARK` entry, which takes no position, and which 0.5.0 passes over."""

    tokens: Tokens


_RESTATEMENT_BEGINS = b"\x92\xa6tokens"
_orders: msgspec.msgpack.Decoder[Grant | Revoke | _NewGeneration] = msgspec.msgpack.Decoder(
    Grant | Revoke | _NewGeneration
)


def pack_restatement(tokens: Tokens) -> bytes:
    return msgspec.msgpack.encode(_Restatement(tokens))


def _change_in(entry: Entry) -> Tokens | Grant | Revoke | _NewGeneration | None:
    try:
        if entry.kind is Kind.MARK and entry.payload.startswith(_RESTATEMENT_BEGINS):
            return msgspec.msgpack.decode(entry.payload, type=_Restatement).tokens
        if entry.kind is Kind.MARK or type_of(entry) not in (b"grant", b"revoke", b"generation"):
            return None
        order = _orders.decode(entry.payload[len(FORMAT) :])
    except msgspec.DecodeError:
        return None  # Nothing that a client writes may stop the log.
    return None if isinstance(order, _NewGeneration) and not order.revoke_tokens else order


def bears_on_tokens(entry: Entry) -> bool:
    """A gateway makes the first restatement only while no entry has."""
    return _change_in(entry) is not None


def after(tokens: Tokens | None, entry: Entry) -> Tokens | None:
    """The tokens after an entry. It changes those that it is given. None stands for unknown."""
    change = _change_in(entry)
    if isinstance(change, Tokens):
        return change
    if tokens is None or change is None:
        return tokens
    if isinstance(change, _NewGeneration):
        tokens.granted.clear()
        tokens.is_first_revoked = True
    else:
        tokens.obey(change, entry.time)
    return tokens
