"""Which ID tokens are void, and which logins have lost their grounds. It does no IO.

The functions that return a table leave the given one as it is, and return None if nothing has to change.
"""

import math
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from galewatch.gateway.backend.sign_on import NotSignedIn, SignOn
from galewatch.log.ledger.tokens import Grant, Right, Tokens, person_named

LOGIN_S = 12 * 3600.0
LAST_ORDER_S = 30.0
"""How long a login lasts once it has begun to change the setting in a way that ends it."""
WAIT_S = 2.0
"""How long new logins wait for a change of the setting."""
WAITS_APART_S = 10.0
"""Asking them to wait outdates the change too, so one that ends no login asks only this often."""


def wait_s(table: Tokens, now: float) -> float:
    return min(WAIT_S, max(0.0, table.logins_wait_until - now))


def check_not_void(table: Tokens, email: str, issued_at: float, now: float) -> None:
    if issued_at < (cutoff := table.cutoff_of(email)):
        when = f" in {math.ceil(cutoff - now) + 1} s" if cutoff > now else ""
        raise NotSignedIn(
            f"the ID token may be from before {email} was revoked or left a group: sign in again{when}"
        )


def after_id_token(table: Tokens, email: str, rights: Sequence[Right], issued_at: float) -> Tokens | None:
    """A person's newer ID token ends each earlier login that has a right which its groups do not give."""
    person = person_named(email)
    ended = [
        login
        for login in table.logins.values()
        if person_named(login.name) == person
        and (login.expires or 0) - (login.expires_s or 0) < issued_at
        and not all(_is_among(right, rights) for right in login.rights)
    ]
    if not ended:
        return None
    amended = replace(_without(table, ended), cutoffs=dict(table.cutoffs))
    amended.cut_off(email, issued_at)
    return amended


def before_setting(
    table: Tokens, old: SignOn | None, new: SignOn | None, sender: str, now: float
) -> Tokens | None:
    """Ends the logins that may rest on what the new setting takes away. `sender` is a token's digest.

    A login does not say which groups gave it a right, so it ends if any group with that right changes.
    New logins are asked to wait, or a stream of them would keep the setting out of the log.
    """
    if old is None or new is None or (old.issuer, old.client_id) != (new.issuer, new.client_id):
        ended = list(table.logins.values())
    else:
        lost = {group.right for name, group in old.groups.items() if new.groups.get(name) != group}
        ended = [login for login in table.logins.values() if lost.intersection(login.rights)]
    amended = _without(table, ended)
    if (own := table.logins.get(sender)) in ended and own:
        expires = min(own.expires or 0, now + LAST_ORDER_S)
        lifetime_s = (own.expires_s or 0) - ((own.expires or 0) - expires)
        amended.logins[sender] = replace(own, expires=expires, expires_s=lifetime_s)
    may_be_held_off = table.logins and old != new and now > table.logins_wait_until + WAITS_APART_S
    if amended.logins == table.logins and not may_be_held_off:
        return None
    return replace(amended, logins_wait_until=now + WAIT_S)


def after_setting(table: Tokens, sender: str) -> Tokens | None:
    """Ends the sender's own login, if `before_setting` has cut it short."""
    own = table.logins.get(sender)
    return without_login(table, sender) if own and (own.expires_s or 0) < LOGIN_S else None


def without_login(table: Tokens, digest: str) -> Tokens | None:
    return _without(table, [table.logins[digest]]) if digest in table.logins else None


def _without(table: Tokens, ended: Iterable[Grant]) -> Tokens:
    digests = {login.digest for login in ended}
    return replace(table, logins={key: login for key, login in table.logins.items() if key not in digests})


def _is_among(right: Right, rights: Iterable[Right]) -> bool:
    return any(one.gives(right.role) and set(one.select) <= set(right.select) for one in rights)
