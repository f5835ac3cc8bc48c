"""The cluster's bearer tokens. They are part of the log's ledger, so that a stop needs no gate.

The ledger folds the records that grant and revoke them. It can start doing so only from a *restatement*, an
entry that holds the whole table, because snapshots that 0.5.0 wrote have none. Until then a member knows no
tokens, and nobody is let in on its word.

Members of two releases fold one log side by side, so who holds a token must follow from the entries by rules
that never change. A gateway that has to end tokens by any other rule restates the table.
"""

import itertools
import re
import secrets
from collections.abc import Iterable, Sequence
from typing import Any, Literal

import msgspec

from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.orders import FORMAT, Order, Scope, Selector, content_hash, type_of

Role = Literal["send", "read", "approve", "operate", "admin"]
RoleOf09 = Literal["send", "read", "approve", "operate"]
SCOPED_ROLES = frozenset[Role]({"approve", "operate"})
"""Only these can be limited to some targets."""
_ALSO: dict[Role, tuple[Role, ...]] = {
    "admin": ("operate", "approve", "read"),
    "operate": ("approve", "read"),
    "approve": ("read",),
}

FIRST_TOKEN = "admin"
TOKENS_MAX = 10_000
LOGINS_MAX, LOGINS_EACH_MAX = 20_000, 20
"""Beyond the second, a person's new login ends their oldest."""
RECEIPTS_MAX = 40_000
CUTOFFS_MAX = 20_000
REVOKED_MAX = 10_000
CLOCKS_DIFFER_S = 30
"""How far the clock of an issuer of ID tokens may be from the log's."""
_SUCCESSOR = re.compile(rf"{FIRST_TOKEN}-[0-9a-f]{{8}}")


def name_a_successor() -> str:
    """For a token that a rotation or a recovery puts into `client.json`, in place of the first."""
    return f"{FIRST_TOKEN}-{secrets.token_hex(4)}"


def is_successor(name: str) -> bool:
    return _SUCCESSOR.fullmatch(name) is not None


def speaks_for(name: str, author: str) -> bool:
    """Whether the token `name` is that author's, or has taken its place in `client.json`."""
    return name == author or (is_successor(name) and (author == FIRST_TOKEN or is_successor(author)))


def person_named(name: str) -> str:
    """Returns what all spellings of an address share. Any other name stands only for itself."""
    return name.casefold() if "@" in name else name


class Right(msgspec.Struct, frozen=True, array_like=True):
    """A role, for the targets that match `select`. With no matchers it holds for the whole fleet."""

    role: Role
    select: Selector = ()

    def gives(self, role: Role) -> bool:
        return role == self.role or role in _ALSO.get(self.role, ())

    def __str__(self) -> str:
        return f"{self.role} for {', '.join(self.select)}" if self.select else self.role


class TokenChange(Order, frozen=True, kw_only=True):
    is_refused: bool = False
    """The gateway's word that the ledger will refuse it. Gates keep no tokens, and list the order by this."""


class Grant(TokenChange, frozen=True):
    """A token's rights are stored in two fields, so that release 0.9.0 never reads more into them."""

    name: str
    digest: str
    roles_of_0_9: list[RoleOf09] = msgspec.field(name="roles")
    """The rights that 0.9.0 has, by its names for them. Its `operate` is today's `admin`."""
    expires_s: float | None = None
    expires: float | None = None
    """A log time, which the ledger works out. It is not in the order, so that a repeat is the same order."""
    later_rights: tuple[Right, ...] = ()
    is_login: bool = False
    """It comes from single sign-on. A person may have several, all under one name."""

    @classmethod
    def of(cls, name: str, digest: str, rights: Sequence[Right], **fields: Any) -> "Grant":
        earlier = [old for right in rights for old, same in _RIGHTS_OF_0_9.items() if same == right]
        later = tuple(right for right in rights if right not in _RIGHTS_OF_0_9.values())
        return cls(name, digest, earlier, later_rights=later, **fields)

    @property
    def rights(self) -> list[Right]:
        return [*map(_RIGHTS_OF_0_9.__getitem__, self.roles_of_0_9), *self.later_rights]

    @property
    def roles(self) -> list[Role]:
        return list(dict.fromkeys(right.role for right in self.rights))

    def may(self, role: Role) -> bool:
        """Tells whether the token has the role, for at least some targets."""
        return any(right.gives(role) for right in self.rights)

    def scope_for(self, role: Role) -> Scope | None:
        """Returns the targets for which the token has the role, or None if it has it for all."""
        if role not in SCOPED_ROLES:
            return None
        selectors = {right.select for right in self.rights if right.gives(role)}
        return None if () in selectors else tuple(sorted(selectors))

    @property
    def is_lasting_admin(self) -> bool:
        return self.may("admin") and self.expires_s is None


class Revoke(TokenChange, frozen=True):
    name: str


_RIGHTS_OF_0_9: dict[RoleOf09, Right] = {
    "send": Right("send"),
    "read": Right("read"),
    "approve": Right("approve"),
    "operate": Right("admin"),
}
EVERY_RIGHT = Right("send"), Right("read"), Right("admin")


class _NewGeneration(Order, frozen=True, tag="generation"):
    revoke_tokens: bool = False


class Cutoff(msgspec.Struct, frozen=True, array_like=True):
    time: float
    """The person's ID tokens from before it sign nobody in. It is by the issuer's clock."""
    is_whole: bool
    """Since this spelling was last revoked, there has been a moment with no token under any other."""


class Tokens(msgspec.Struct):
    """The fields after `logins` only inform gateways. Release 0.10.0 drops them, so no fold rests on them."""

    granted: dict[str, Grant] = {}
    """By name. The first token is not among them: its digest is in the cluster's folder."""
    is_first_revoked: bool = False
    receipts: dict[int, str] = {}
    """By an order's fingerprint, as in `gate/state/answers.py`: why it was refused, or "". Oldest first."""
    logins: dict[str, Grant] = {}
    """By digest, the oldest first. Those that have expired go at the next change."""
    cutoffs: dict[str, Cutoff] = {}
    """By a revoked address, as it was spelt. Oldest first."""
    remembers_from: float | None = None
    """Any person may have a cutoff up to this time that is not in `cutoffs`. See `mind_gap`."""
    receipts_of_0_9: int = 0
    """How many of the oldest receipts are from before an upgrade from 0.9.0."""
    revoked: dict[str, str] = {}
    """By digest, the oldest first: the names of tokens that could send, whose senders may still be trying."""
    logins_wait_until: float = 0.0
    """A log time. Each login outdates a change of the setting `oidc`, so they let it go first."""

    def withdraw(self, name: str) -> None:
        if (grant := self.granted.pop(name, None)) and grant.may("send"):
            self.revoked[grant.digest] = name
            if len(self.revoked) > REVOKED_MAX:
                del self.revoked[next(iter(self.revoked))]

    def mind_gap(self, time: float) -> None:
        """Takes in a table as of `time`. One from an earlier release has forgotten who was revoked."""
        if self.remembers_from is None and self.receipts:
            self.remembers_from = time

    def cutoff_of(self, name: str) -> float:
        """Returns the time before which a person's ID tokens are void."""
        times = (self.cutoffs[spelt].time for spelt in _spellings(name, self.cutoffs))
        return max([self.remembers_from or 0.0, *times])

    def cut_off(self, name: str, time: float) -> None:
        earlier = self.cutoffs.pop(name, Cutoff(time, True))
        self.cutoffs[name] = Cutoff(max(time, earlier.time), earlier.is_whole)
        if len(self.cutoffs) > CUTOFFS_MAX:
            oldest = self.cutoffs.pop(next(iter(self.cutoffs)))
            self.remembers_from = max(self.remembers_from or 0.0, oldest.time)

    def _remember_revocation(self, name: str, time: float) -> None:
        if "@" in name and name not in self.granted:
            self.cut_off(name, time + CLOCKS_DIFFER_S)
            is_whole = not self._standing_as(name)
            for spelt in _spellings(name, self.cutoffs) if is_whole else [name]:
                self.cutoffs[spelt] = Cutoff(self.cutoffs[spelt].time, is_whole)

    def _standing_as(self, name: str) -> set[str]:
        return _spellings(name, [*self.granted, *(login.name for login in self.logins.values())])

    def steps_of(self, order: Revoke) -> tuple[list[Revoke], list[Revoke]]:
        """A record revokes one spelling of an address. Returns the order's records: logged, and still due."""
        standing = self._standing_as(order.name)
        names = standing | _spellings(order.name, self.cutoffs) | {order.name}
        # Its author's own token must last until the others have gone.
        ordered = sorted(names, key=lambda name: (name == order.author, name))
        steps = [msgspec.structs.replace(order, name=name) for name in ordered]
        logged = [step for step in steps if self.receipt_for(step) is not None]
        if any(step.name in self.cutoffs and self.cutoffs[step.name].is_whole for step in logged):
            return logged, []
        due = [step for step in steps if step.name in standing and step not in logged]
        return logged, due if logged or due else [order]

    def is_of_0_9(self, order: Grant) -> bool:
        return _fingerprint(order) in itertools.islice(self.receipts, self.receipts_of_0_9)

    def obey(self, order: Grant | Revoke, time: float) -> None:
        self.remembers_from = self.remembers_from or 0.0
        if self.receipt_for(order) is not None:
            return
        refusal = self.objection_to(order)
        if order.key:
            self.receipts[_fingerprint(order)] = refusal
            if len(self.receipts) > RECEIPTS_MAX:
                del self.receipts[next(iter(self.receipts))]
                self.receipts_of_0_9 = max(0, self.receipts_of_0_9 - 1)
        self._end_logins(digest for digest, login in self.logins.items() if (login.expires or 0) <= time)
        if refusal:
            if isinstance(order, Revoke):  # A person with no login may hold an ID token.
                self._remember_revocation(order.name, time)
            return
        own_logins = [digest for digest, login in self.logins.items() if login.name == order.name]
        if isinstance(order, Revoke):
            self.is_first_revoked |= order.name == FIRST_TOKEN
            self.withdraw(order.name)
            self._end_logins(own_logins)
            self._remember_revocation(order.name, time)
            return
        grant = msgspec.structs.replace(
            order, expires=None if order.expires_s is None else time + order.expires_s
        )
        if grant.is_login:
            self._end_logins(own_logins[: 1 - LOGINS_EACH_MAX])
            self.logins[grant.digest] = grant
        else:
            self.granted[grant.name] = grant

    def _end_logins(self, digests: Iterable[str]) -> None:
        for digest in list(digests):
            del self.logins[digest]

    def receipt_for(self, order: Grant | Revoke) -> str | None:
        """Returns None for a new order. For a repeat it returns why that was refused, or nothing."""
        return self.receipts.get(_fingerprint(order))

    def objection_to(self, order: Grant | Revoke) -> str:
        """Says why a new order would be refused, or nothing if it would be obeyed."""
        name, is_first = order.name, order.name == FIRST_TOKEN
        if isinstance(order, Grant) and order.is_login:
            return f"there are {LOGINS_MAX} logins, which is the limit" * (len(self.logins) >= LOGINS_MAX)
        if isinstance(order, Grant):
            if name in self.granted or name in (FIRST_TOKEN, "agent"):
                return f"the name {name!r} is taken"
            is_full = len(self.granted) >= TOKENS_MAX
            return f"there are already {TOKENS_MAX} tokens, which is the limit" if is_full else ""
        if not is_first and name not in self.granted:
            has_logins = any(login.name == name for login in self.logins.values())
            return "" if has_logins else f"no token is named {name!r}"
        if is_first and self.is_first_revoked:
            return f"no token is named {name!r} any more: `token list` shows those that took its place"
        has_other_admin = any(
            grant.is_lasting_admin and grant.name != name for grant in self.granted.values()
        )
        if not has_other_admin and (is_first or self.is_first_revoked):
            return "that is the last token that is an admin and has no expiry: create another first"
        return ""


def _spellings(name: str, names: Iterable[str]) -> set[str]:
    person = person_named(name)
    return {other for other in names if person_named(other) == person}


def _fingerprint(order: Grant | Revoke) -> int:
    return content_hash(msgspec.structs.replace(order, is_refused=False))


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
        change.mind_gap(entry.time)
        return change
    if tokens is None or change is None:
        return tokens
    if isinstance(change, _NewGeneration):
        for name in list(tokens.granted):
            tokens.withdraw(name)
        tokens.logins.clear()
        tokens.is_first_revoked, tokens.remembers_from = True, entry.time
    else:
        tokens.obey(change, entry.time)
    return tokens
