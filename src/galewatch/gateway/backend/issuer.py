"""A gateway's calls to the issuer of ID tokens: its description, its keys, and the exchange of a code."""

import asyncio
import math
import time
from typing import Any, TypeVar

import aiohttp
import msgspec

from galewatch.errors import Unavailable
from galewatch.gateway.backend.sign_on import NotSignedIn, SignOn, is_safe_address

T = TypeVar("T")

PATIENCE_S = 5.0
KEPT_S = 60.0
"""For this long the issuer's addresses are not fetched again. Its keys are fetched for every login."""
KEYS_APART_S = 0.1
"""Between two fetches of the keys. The logins that come meanwhile share the next."""


class Endpoints(msgspec.Struct, frozen=True):
    """The part of the issuer's `/.well-known/openid-configuration` that is used."""

    issuer: str
    jwks_uri: str
    authorization_endpoint: str | None = None
    token_endpoint: str | None = None
    device_authorization_endpoint: str | None = None


class _Keys(msgspec.Struct):
    keys: list[dict[str, Any]]


class _Exchanged(msgspec.Struct):
    id_token: str = ""
    error: str = ""


class Issuer:
    def __init__(self) -> None:
        self._endpoints = Endpoints("", "")
        self._keys: list[dict[str, Any]] | str = []
        """Or why they could not be fetched."""
        self._fetched_at, self._fetching = -math.inf, asyncio.Lock()
        self._keys_asked_at, self._keys_uri, self._fetching_keys = -math.inf, "", asyncio.Lock()

    async def endpoints(self, setting: SignOn) -> Endpoints:
        async with self._fetching:
            if self._endpoints.issuer != setting.issuer or time.monotonic() - self._fetched_at > KEPT_S:
                self._endpoints, self._fetched_at = await _endpoints_of(setting.issuer), time.monotonic()
            return self._endpoints

    async def verified_claims(self, setting: SignOn, id_token: str) -> dict[str, Any]:
        """An issuer may list several keys under one name, and a token need not name its key."""
        from galewatch.gateway.backend import id_tokens

        key_id = id_tokens.key_id_of(id_token)
        for key in await self._keys_now((await self.endpoints(setting)).jwks_uri):
            if key_id in (None, key.get("kid")) and key.get("use", "sig") == "sig":
                try:
                    return id_tokens.verified_claims(id_token, key, setting)
                except id_tokens.WrongKey:
                    continue
        raise NotSignedIn("the ID token is not signed with a key of the issuer's")

    async def exchange(self, setting: SignOn, code: str, verifier: str, redirect_uri: str) -> str:
        """Returns the ID token for a code that the console got. The page itself may call only its gateway."""
        if not (url := (await self.endpoints(setting)).token_endpoint):
            raise NotSignedIn("the issuer has no token_endpoint")
        form = {"code": code, "code_verifier": verifier, "redirect_uri": redirect_uri}
        answer = await _ask(
            url, _Exchanged, form | {"grant_type": "authorization_code", "client_id": setting.client_id}
        )
        if not answer.id_token:
            raise NotSignedIn(f"the issuer gave no ID token for that code: {answer.error[:200]}")
        return answer.id_token

    async def _keys_now(self, uri: str) -> list[dict[str, Any]]:
        """Returns keys that the issuer was asked for after this call began, so none that it has withdrawn."""
        began = time.monotonic()
        async with self._fetching_keys:
            if self._keys_uri != uri or self._keys_asked_at < began:
                await asyncio.sleep(max(0, self._keys_asked_at + KEYS_APART_S - time.monotonic()))
                asked_at = time.monotonic()
                try:
                    self._keys = (await _ask(uri, _Keys)).keys
                except Unavailable as error:
                    self._keys, self._fetched_at = str(error), -math.inf
                self._keys_asked_at, self._keys_uri = asked_at, uri
            if isinstance(self._keys, str):
                raise Unavailable(self._keys)
            return self._keys


async def _endpoints_of(issuer: str) -> Endpoints:
    endpoints = await _ask(f"{issuer.rstrip('/')}/.well-known/openid-configuration", Endpoints)
    if endpoints.issuer != issuer:
        raise Unavailable(f"the issuer calls itself {endpoints.issuer[:200]!r}: set `issuer` to that")
    if not all(map(is_safe_address, filter(None, msgspec.structs.astuple(endpoints)))):
        raise Unavailable("the issuer names an address that does not use https://")
    return endpoints


async def _ask(url: str, shape: type[T], form: dict[str, str] | None = None) -> T:
    """With a `form`, a refusal is an answer too."""
    try:
        async with (
            aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=PATIENCE_S)) as session,
            session.request("POST" if form else "GET", url, data=form, allow_redirects=False) as response,
        ):
            if response.status not in ((200, 400, 401) if form else (200,)):
                raise Unavailable(f"the issuer answered {response.status} at {url}")
            return msgspec.json.decode(await response.read(), type=shape)
    except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
        raise Unavailable(f"the issuer gave no usable answer at {url}: {error!r}") from None
