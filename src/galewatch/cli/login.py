"""`login`, which signs a person in by OAuth's device flow (RFC 8628)."""

import asyncio
import base64
import hashlib
import secrets
import time

import aiohttp
import msgspec
import typer

from galewatch.cli.connection import HERE, ClusterOption, JsonOption, connect
from galewatch.cli.output import printable, say, say_json
from galewatch.client.client import Json
from galewatch.errors import InvalidInput, Unavailable

PATIENCE_S = 15.0
SLOWER_BY_S = 5.0


class _Answer(msgspec.Struct):
    """From either of the issuer's two endpoints."""

    device_code: str = ""
    user_code: str = ""
    verification_uri: str = ""
    expires_in: float = 600
    interval: float = 5
    id_token: str = ""
    error: str = ""
    error_description: str = ""


def login(cluster: ClusterOption = HERE, json: JsonOption = False) -> None:
    """Sign in through a browser, and print a token for 12 hours: export GALEWATCH_TOKEN=$(galewatch login)"""

    async def run() -> Json:
        async with connect(cluster, None) as client:
            id_token = await _id_token(await client.call("GET", "/v1/login"))
            made: Json = await client.call("POST", "/v1/login", {"id_token": id_token}, repeatable=True)
            return made

    made = asyncio.run(run())
    typer.echo(
        printable(f"Signed in as {made['name']}. Give this token as GALEWATCH_TOKEN or --token:"), err=True
    )
    say_json(made) if json else say(made["token"])


async def _id_token(how: Json) -> str:
    if not (how["device_authorization_endpoint"] and how["token_endpoint"]):
        raise InvalidInput("the issuer does not offer the device flow: sign in with the console instead")
    client = {"client_id": how["client_id"]}
    # An issuer that requires PKCE of the console may require it here too. Any other ignores these fields.
    verifier = secrets.token_urlsafe(32)
    challenge = base64.urlsafe_b64encode(hashlib.sha256(verifier.encode()).digest()).decode().rstrip("=")
    asked = {"scope": how["scope"], "code_challenge": challenge, "code_challenge_method": "S256"}
    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=PATIENCE_S)) as session:
        answer = begun = await _post(session, how["device_authorization_endpoint"], client | asked)
        if begun.device_code:
            typer.echo(
                printable(f"Open {begun.verification_uri} and enter the code {begun.user_code}"), err=True
            )
        poll = client | {
            "grant_type": "urn:ietf:params:oauth:grant-type:device_code",
            "device_code": begun.device_code,
            "code_verifier": verifier,
        }
        interval_s, deadline = begun.interval, time.monotonic() + begun.expires_in
        while begun.device_code and time.monotonic() < deadline:
            await asyncio.sleep(interval_s)
            try:
                answer = await _post(session, how["token_endpoint"], poll)
            except Unavailable as error:  # The person may still be typing, so the next poll may do.
                answer, interval_s = _Answer(error=str(error)), min(2 * interval_s, interval_s + SLOWER_BY_S)
                continue
            if answer.id_token:
                return answer.id_token
            if answer.error not in ("authorization_pending", "slow_down"):
                break
            interval_s += SLOWER_BY_S * (answer.error == "slow_down")
    raise InvalidInput(
        printable(f"the issuer gave no ID token: {answer.error} {answer.error_description}".strip())
    )


async def _post(session: aiohttp.ClientSession, url: str, form: dict[str, str]) -> _Answer:
    try:
        async with session.post(url, data=form, allow_redirects=False) as response:
            if response.status >= 500 or response.status == 429:
                raise Unavailable(f"the issuer answered {response.status} at {url}")
            return msgspec.json.decode(await response.read(), type=_Answer)
    except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
        raise Unavailable(f"the issuer gave no usable answer at {url}: {error!r}") from None
