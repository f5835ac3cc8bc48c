"""The setting `oidc`, and what it makes of a person's ID token. It does no IO."""

import ipaddress
from collections.abc import Mapping
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta
from yarl import URL

from galewatch.errors import InvalidInput
from galewatch.json_text import decode_written
from galewatch.log.ledger.tokens import SCOPED_ROLES, Right
from galewatch.matchers import as_typed, canonical

SETTING = "oidc"
CHARACTERS_MAX = 50_000
"""Of the setting. That is some 500 teams, and fits in a request."""
EMAIL_CHARACTERS_MAX = 254

_Text = Annotated[str, Meta(min_length=1, max_length=2000)]


class NotSignedIn(Exception):
    """What was presented does not prove who a person is."""


class Group(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    role: Literal["read", "approve", "operate", "admin"]
    select: Annotated[tuple[_Text, ...], Meta(min_length=1, max_length=16)] | None = None

    @property
    def right(self) -> Right:
        return Right(self.role, self.select or ())


class SignOn(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    issuer: _Text
    client_id: _Text
    groups: Annotated[dict[_Text, Group], Meta(min_length=1)]
    """By a name in the claim `groups`."""
    scopes: tuple[_Text, ...] = ("openid", "email")
    """What people's logins ask the issuer for."""


def is_safe_address(text: str) -> bool:
    """Tells whether nobody on the way could read or change what passes to an address."""
    try:
        url = URL(text)
        if not url.host or url.user or url.password or url.fragment:
            return False
        if url.scheme != "http":
            return url.scheme == "https"
        return url.host == "localhost" or ipaddress.ip_address(url.host).is_loopback
    except ValueError:
        return False


def parsed(text: str | None) -> SignOn | None:
    """`text` is the setting as it is logged."""
    return msgspec.json.decode(text, type=SignOn) if text else None


def checked(text: str) -> str:
    """Returns the setting as it is to be logged."""
    try:
        setting = decode_written(text.encode(), SignOn)
    except msgspec.DecodeError as error:
        raise InvalidInput(f"{SETTING} is a JSON object with issuer, client_id and groups: {error}") from None
    if not is_safe_address(setting.issuer) or "?" in setting.issuer:
        raise InvalidInput(
            "issuer: give an https:// address with no login or query. Only loopback may use http://"
        )
    if "openid" not in setting.scopes:
        raise InvalidInput("scopes: they must include openid")
    groups = {}
    for name, group in setting.groups.items():
        if group.select and group.role not in SCOPED_ROLES:
            raise InvalidInput(f"groups.{name}.select: only the roles approve and operate can be limited")
        select = group.select and canonical(as_typed(group.select, f"groups.{name}.select"))
        groups[name] = Group(group.role, select)
    return msgspec.json.encode(msgspec.structs.replace(setting, groups=groups)).decode()


def email_in(claims: Mapping[str, Any]) -> str:
    """An `@` keeps a person from having the name `admin` or `agent`."""
    email = claims.get("email")
    if not (
        isinstance(email, str) and "@" in email and email.isprintable() and len(email) <= EMAIL_CHARACTERS_MAX
    ):
        raise NotSignedIn("the ID token's claim `email` is missing, or is no address")
    if claims.get("email_verified", True) not in (True, "true"):
        raise NotSignedIn(f"the issuer has not verified the address {email}")
    return email


def rights_in(claims: Mapping[str, Any], setting: SignOn) -> list[Right]:
    """Each group gives its role only within its own `select`. One group may come as a bare name."""
    claimed = claims.get("groups")
    names = claimed if isinstance(claimed, list) else [claimed]
    groups = (group for name, group in setting.groups.items() if name in names)
    return list(dict.fromkeys(group.right for group in groups))
