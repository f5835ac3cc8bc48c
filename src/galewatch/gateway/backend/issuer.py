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
KEPT_S, KEPT_S_MIN = 60.0, 2.0
"""What the issuer has said is fetched again after the first, or for an unknown key after the second."""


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
        self._endpoints, self._keys = Endpoints("", ""), list[dict[str, Any]]()
        self._fetched_at, self._fetching = -math.inf, asyncio.Lock()

    async def endpoints(self, setting: SignOn) -> Endpoints:
        return (await self._fetched(setting.issuer, KEPT_S))[0]

    async def verified_claims(self, setting: SignOn, id_token: str) -> dict[str, Any]:
        """A token need not name its key if the issuer has only one."""
        from galewatch.gateway.backend import id_tokens

        key_id = id_tokens.key_id_of(id_token)
        for age_s in KEPT_S, KEPT_S_MIN:
            _, keys = await self._fetched(setting.issuer, age_s)
            if len(fitting := [key for key in keys if key_id in (None, key.get("kid"))]) == 1:
                return id_tokens.verified_claims(id_token, fitting[0], setting)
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

    async def _fetched(self, issuer: str, age_s: float) -> tuple[Endpoints, list[dict[str, Any]]]:
        async with self._fetching:
            if self._endpoints.issuer != issuer or time.monotonic() - self._fetched_at > age_s:
                endpoints = await _ask(f"{issuer.rstrip('/')}/.well-known/openid-configuration", Endpoints)
                if endpoints.issuer != issuer:
                    raise Unavailable(
                        f"the issuer calls itself {endpoints.issuer[:200]!r}: set `issuer` to that"
                    )
                if not all(map(is_safe_address, filter(None, msgspec.structs.astuple(endpoints)))):
                    raise Unavailable("the issuer names an address that does not use https://")
                listed = (await _ask(endpoints.jwks_uri, _Keys)).keys
                self._keys = [key for key in listed if key.get("use", "sig") == "sig"]
                self._endpoints, self._fetched_at = endpoints, time.monotonic()
            return self._endpoints, self._keys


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
