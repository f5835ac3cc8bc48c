"""Creates, lists and revokes tokens. The log's ledger obeys these orders, so they need no gate."""

import base64
from functools import partial
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta

from galewatch.cluster.config import token_digest
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gateway.api.controls import Lifetime, Reasoned, Select, derived, read_order, signature
from galewatch.gateway.api.orders import check_generation, check_sender_waits, report
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.backend.sign_on import EMAIL_CHARACTERS_MAX
from galewatch.gateway.http.http import BACKEND, authorize, json_response, while_authorized
from galewatch.log.ledger.basis import Basis
from galewatch.log.ledger.tokens import SCOPED_ROLES, Grant, Revoke, Right, Role
from galewatch.matchers import as_typed, canonical

routes = web.RouteTableDef()


class TokenName(Reasoned):
    name: Annotated[str, Meta(min_length=1, max_length=EMAIL_CHARACTERS_MAX)]
    """A person's address stands for all their logins, in whichever capitals."""


class TokenOrder(Reasoned):
    name: Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}(?!\n)$")]
    roles: Annotated[list[Role], Meta(min_length=1, max_length=5)]
    select: Select | None = None
    """Matchers on the inventory's labels. The token may give orders only for the targets that match all."""
    expires_s: Lifetime | None = None


class Token(msgspec.Struct, omit_defaults=True):
    name: str
    roles: list[Role]
    author: str
    expires: float | None
    """A Unix time."""
    select: tuple[str, ...] = ()
    token: str | None = None
    """Shown once, when it is made. The log holds only its SHA-256."""
    reason: str = ""
    login: list[str] = []
    """If it is a person's login: each role that their groups give, with the targets that it is for."""

    @classmethod
    def of(cls, grant: Grant, token: str | None = None) -> "Token":
        if grant.is_login:
            login = list(map(str, grant.rights))
            return cls(grant.name, grant.roles, grant.author, grant.expires, token=token, login=login)
        select = max((right.select for right in grant.rights), default=())
        return cls(grant.name, grant.roles, grant.author, grant.expires, select, token, grant.reason)


@routes.get("/v1/tokens")
async def get_tokens(request: web.Request) -> web.Response:
    authorize(request, "admin")
    tokens, now = request.app[BACKEND].tokens, request.app[BACKEND].log.clock.time()
    logins = [login for login in tokens.table.logins.values() if (login.expires or 0) > now]
    return json_response(list(map(Token.of, tokens.listed() + logins)))


@routes.post("/v1/tokens")
async def post_token(request: web.Request) -> web.Response:
    given, backend = await read_order(request, TokenOrder, role="admin"), request.app[BACKEND]
    signed, rights, tokens = signature(request, given, "admin"), _rights_in(given), backend.tokens
    key = signed.pop("key")

    def made_from(rights: list[Right], *parts: str) -> tuple[str, Grant]:
        """A repeat must show the same token, so it follows from the key, which is then not logged."""
        token = base64.urlsafe_b64encode(derived(request, key, given.name, *parts)).decode().rstrip("=")
        fields = {"expires_s": given.expires_s, "key": token_digest(key), **signed}
        return token, Grant.of(given.name, token_digest(token), rights, **fields)

    def each_making(rights: list[Right]) -> list[tuple[str, Grant]]:
        oldest = _, grant = made_from(rights)  # Up to 0.6.0 the key and the name alone made it.
        # Another request, or the same one after a recovery, must not bring a revoked token back.
        lifetime = [] if given.expires_s is None else [str(given.expires_s)]
        roles = *grant.roles_of_0_9, *map(str, grant.later_rights)
        parts = str(tokens.basis.generation), signed["author"], given.reason, *roles, *lifetime
        return [oldest, made_from(rights, *parts), made_from(rights, *parts, repr(grant.roles))]

    # It may repeat an order from before an upgrade, when `operate` meant today's `admin`.
    as_of_0_9 = [Right("admin") if right == Right("operate") else right for right in rights]
    today = each_making(rights)
    repeats = [one for one in today if tokens.table.receipt_for(one[1]) is not None]
    repeats += [one for one in each_making(as_of_0_9) if tokens.table.is_of_0_9(one[1])]
    # The usual making, which 0.10.0 shares, gives `admin` and `operate` one secret. The last one does not.
    twins = (each_making([Right(role)])[1] for role in ("admin", "operate"))
    _, usual, apart = today
    is_used = any(secret == usual[0] and tokens.table.receipt_for(twin) is not None for secret, twin in twins)
    token, grant = repeats[0] if repeats else apart if is_used else usual
    if grant.later_rights:
        await check_members_keep_rights(backend)
    check_generation(request, grant)
    await _obey_in_log(request, grant)
    expires = tokens.table.granted.get(given.name, grant).expires
    return json_response(Token.of(msgspec.structs.replace(grant, expires=expires), token))


async def check_members_keep_rights(backend: Backend) -> None:
    if not (await backend.log.status()).is_after_0_9:
        raise Unavailable(
            "a login, or a token with the role operate or with `select`, can be made once all five log"
            " members have run this release: one of 0.9.0 would forget its limits"
        )


def _rights_in(given: TokenOrder) -> list[Right]:
    roles = sorted(set(given.roles))
    if given.select is None:
        return [Right(role) for role in roles]
    if "admin" in roles:
        raise InvalidInput("select: an admin can make any token, so its own cannot be limited")
    if "send" in roles:
        raise InvalidInput("select: telemetry may be about any target, so make another token for sending")
    if not SCOPED_ROLES.intersection(roles):
        raise InvalidInput("select: it limits only orders, so give the role approve or operate")
    select = canonical(as_typed(given.select, "select"))
    return [Right(role, select if role in SCOPED_ROLES else ()) for role in roles]


@routes.post("/v1/tokens/revoke")
async def post_revocation(request: web.Request) -> web.Response:
    given = await read_order(request, TokenName, role="admin")
    order, backend = Revoke(given.name, **signature(request, given, "admin")), request.app[BACKEND]

    async def append_next_step(basis: Basis) -> None:
        for step in backend.tokens.table.steps_of(order)[1][:1]:
            await append_change(backend, step, basis)

    await check_sender_waits(request)
    while backend.tokens.table.steps_of(order)[1]:
        await while_authorized(request, append_next_step)
        await backend.tokens.reach(await backend.log.barrier())
    for step in backend.tokens.table.steps_of(order)[0]:
        if refusal := backend.tokens.table.receipt_for(step):
            is_person = "@" in step.name and step.name not in backend.tokens.table.granted
            raise InvalidInput(refusal + ", but any ID token that they already had is void" * is_person)
    report(order)
    return json_response({"revoked": given.name})


async def append_change(backend: Backend, order: Grant | Revoke, basis: Basis) -> None:
    """The log takes it only if the gateway's table is still its own, so it can tell gates its outcome."""
    table = backend.tokens.table
    if table.receipt_for(order) is None:
        foretold = msgspec.structs.replace(order, is_refused=bool(table.objection_to(order)))
        await backend.gates.append(foretold, basis=basis)


async def _obey_in_log(request: web.Request, order: Grant) -> None:
    backend = request.app[BACKEND]
    await check_sender_waits(request)
    await while_authorized(request, partial(append_change, backend, order))
    await backend.tokens.reach(await backend.log.barrier())
    if refusal := backend.tokens.table.receipt_for(order):
        raise InvalidInput(refusal)
    report(order)
