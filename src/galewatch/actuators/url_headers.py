"""Headers that a URL's query asks for, as in `?header.X-Scope-OrgID=team-a&bearer_token_file=/run/token`.

A setting's query is kept out of the log and out of error messages, and goes wherever its URL goes. So these
need no setting of their own. They are taken out of the URL before it is sent.
"""

import re
from pathlib import Path

from yarl import URL

from galewatch.errors import InvalidInput

PREFIX, TOKEN_FILE = "header.", "bearer_token_file"
TOKEN_BYTES_MAX = 16 << 10

_NAME = re.compile(r"[A-Za-z0-9_-]+")
_TOKEN = re.compile(rb"[A-Za-z0-9._~+/-]+=*")
"""This is RFC 6750's form. A file that holds anything else, such as a key or a URL, is never sent."""


def check(url: URL) -> None:
    """Raises `InvalidInput` if the URL asks for a header that cannot be sent. The error quotes no value."""
    for name, value in _named(url).items():
        if not (_NAME.fullmatch(name) and value.isascii() and value.isprintable()):
            raise InvalidInput(f"a `{PREFIX}NAME=VALUE` in the URL needs a plain name, and a value in ASCII")
    if TOKEN_FILE in url.query and not Path(url.query[TOKEN_FILE]).is_absolute():
        raise InvalidInput(f"the URL's `{TOKEN_FILE}` must be an absolute path")
    logins = (
        url.raw_user or url.raw_password,
        TOKEN_FILE in url.query,
        "authorization" in map(str.lower, _named(url)),
    )
    if sum(map(bool, logins)) > 1:
        raise InvalidInput(
            f"the URL may have only one of a password, `{TOKEN_FILE}` and `{PREFIX}Authorization`"
        )


def parameters_of(url: URL) -> list[str]:
    """Returns the names of the parameters that stand for headers."""
    return [name for name in url.query if name.startswith(PREFIX) or name == TOKEN_FILE]


def headers_of(url: URL) -> dict[str, str]:
    """It reads the token's file each time, since such tokens are rotated. Raises `InvalidInput`."""
    check(url)
    if TOKEN_FILE not in url.query:
        return _named(url)
    try:
        with Path(url.query[TOKEN_FILE]).open("rb") as file:
            token = file.read(TOKEN_BYTES_MAX).strip()
    except (OSError, ValueError) as error:
        cause = error.strerror if isinstance(error, OSError) else "its path is not valid"
        raise InvalidInput(f"cannot read the URL's `{TOKEN_FILE}`: {cause}") from None
    if not _TOKEN.fullmatch(token):
        raise InvalidInput(f"the URL's `{TOKEN_FILE}` must hold one token and nothing else")
    return _named(url) | {"Authorization": f"Bearer {token.decode()}"}


def _named(url: URL) -> dict[str, str]:
    return {name.removeprefix(PREFIX): value for name, value in url.query.items() if name.startswith(PREFIX)}
