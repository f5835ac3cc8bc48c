"""Single sign-on: gives a person an ordinary token for an ID token. These routes need no token themselves."""

import asyncio
import base64
import contextlib
import hmac
from functools import partial

import msgspec
from aiohttp import web

from galewatch.cluster.config import token_digest
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gateway.api.controls import settings_at_head
from galewatch.gateway.api.orders import report
from galewatch.gateway.api.tokens import Token, append_change, check_members_keep_rights
from galewatch.gateway.backend import logins, sign_on
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.backend.issuer import Issuer
from galewatch.gateway.backend.logins import LOGIN_S
from galewatch.gateway.backend.sign_on import NotSignedIn, SignOn
from galewatch.gateway.backend.tokens import KEPT_CHANGING, TRIES
from galewatch.gateway.http.http import BACKEND, json_response, key_of, read_json
from galewatch.log.ledger.basis import Outdated
from galewatch.log.ledger.tokens import Grant

ISSUER = web.AppKey("issuer", Issuer)
_NOT_SET = f"this cluster has no single sign-on, since its setting `{sign_on.SETTING}` is not set"

routes = web.RouteTableDef()


class HowToLogIn(msgspec.Struct):
    client_id: str
    scope: str
    authorization_endpoint: str | None
    device_authorization_endpoint: str | None
    token_endpoint: str | None


class Login(msgspec.Struct, forbid_unknown_fields=True):
    """It has an ID token, or else the three fields of a code flow with PKCE."""

    id_token: str = ""
    code: str = ""
    code_verifier: str = ""
    redirect_uri: str = ""


async def _setting(backend: Backend) -> SignOn | None:
    return sign_on.parsed((await settings_at_head(backend)).controls.setting(sign_on.SETTING))


@routes.get("/v1/login")
async def get_login(request: web.Request) -> web.Response:
    if (setting := await _setting(request.app[BACKEND])) is None:
        raise web.HTTPNotFound(text=_NOT_SET)
    found = await request.app[ISSUER].endpoints(setting)
    endpoints = found.authorization_endpoint, found.device_authorization_endpoint, found.token_endpoint
    return json_response(HowToLogIn(setting.client_id, " ".join(setting.scopes), *endpoints))


@routes.post("/v1/login")
async def post_login(request: web.Request) -> web.Response:
    backend, issuer = request.app[BACKEND], request.app[ISSUER]
    try:
        given = await read_json(request, Login)
    except InvalidInput as error:
        raise web.HTTPUnauthorized(text=f"that is no login: {error}") from None
    if (setting := await _setting(backend)) is None:
        raise web.HTTPUnauthorized(text=_NOT_SET)
    try:
        id_token = given.id_token
        if given.code and not id_token:
            id_token = await issuer.exchange(setting, given.code, given.code_verifier, given.redirect_uri)
        claims = await issuer.verified_claims(setting, id_token)
        email, issued_at = sign_on.email_in(claims), float(claims["iat"])
        rights = sign_on.rights_in(claims, setting)
        await backend.tokens.amend(
            partial(logins.after_id_token, email=email, rights=rights, issued_at=issued_at)
        )
        if not rights:
            raise web.HTTPForbidden(text=f"{email} is in no group that the setting `{sign_on.SETTING}` lists")
        # Every copy of a request makes the same login, on whichever machine.
        made = hmac.digest(id_token.encode(), msgspec.json.encode([key_of(request), setting]), "sha256")
        digest = token_digest(token := base64.urlsafe_b64encode(made).decode().rstrip("="))
        grant = Grant.of(
            email, digest, rights, expires_s=LOGIN_S, is_login=True, author=email, key=token_digest(digest)
        )
        await _grant(backend, grant, issued_at)
    except NotSignedIn as error:
        raise web.HTTPUnauthorized(text=str(error)) from None
    if await _setting(backend) != setting:  # That change may have come first, and so have missed this login.
        await backend.tokens.amend(partial(logins.without_login, digest=digest))
        raise Unavailable(f"the setting `{sign_on.SETTING}` changed meanwhile: sign in again")
    if (login := backend.tokens.table.logins.get(digest)) is None:
        raise web.HTTPUnauthorized(text="the login that this request made has ended: sign in again")
    return json_response(Token.of(login, token))


async def _grant(backend: Backend, grant: Grant, issued_at: float) -> None:
    """The log takes the grant only while the table that it was checked against is its own."""
    await check_members_keep_rights(backend)
    for _ in range(TRIES):
        await backend.tokens.reach(await backend.log.barrier())
        if wait_s := logins.wait_s(backend.tokens.table, backend.log.clock.time()):
            await asyncio.sleep(wait_s)
        if refusal := backend.tokens.table.receipt_for(grant):
            raise InvalidInput(refusal)
        if refusal is not None:
            return report(grant)
        logins.check_not_void(backend.tokens.table, grant.name, issued_at, backend.log.clock.time())
        with contextlib.suppress(Outdated):
            await append_change(backend, grant, backend.tokens.basis)
    raise Unavailable(KEPT_CHANGING)
