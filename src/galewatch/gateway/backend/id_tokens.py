"""Checks ID tokens with PyJWT. That takes 9 MB, so a gateway imports this only at its first login."""

from typing import Any

import jwt

from galewatch.gateway.backend.sign_on import NotSignedIn, SignOn
from galewatch.log.ledger.tokens import CLOCKS_DIFFER_S

ALGORITHMS = ["RS256", "ES256"]


class WrongKey(NotSignedIn):
    """Another of the issuer's keys may fit."""


def key_id_of(id_token: str) -> str | None:
    """Returns the name of the key that the token says it is signed with. Nothing is checked yet."""
    try:
        return jwt.get_unverified_header(id_token).get("kid")
    except (jwt.PyJWTError, UnicodeError) as error:
        raise NotSignedIn(f"that is no ID token: {error}") from None


def verified_claims(id_token: str, key: dict[str, Any], setting: SignOn) -> dict[str, Any]:
    """`key` is one of the issuer's, as it lists them."""
    try:
        claims = jwt.decode(
            id_token,
            jwt.PyJWK(key),
            ALGORITHMS,
            {"require": ["exp", "iat", "iss", "aud"]},
            audience=setting.client_id,
            issuer=setting.issuer,
            leeway=CLOCKS_DIFFER_S,
        )
    except (jwt.InvalidSignatureError, jwt.InvalidAlgorithmError, jwt.InvalidKeyError, jwt.PyJWKError):
        raise WrongKey from None
    except (jwt.PyJWTError, TypeError, OverflowError) as error:
        raise NotSignedIn(f"the ID token is not valid: {error}") from None
    if claims.get("azp", setting.client_id) != setting.client_id:
        raise NotSignedIn("the ID token was issued to another client")
    return claims
