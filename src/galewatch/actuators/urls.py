"""Checks addresses. It is apart from `http.py` so that a process which makes no calls loads no client."""

from yarl import URL

from galewatch.actuators import url_headers
from galewatch.errors import InvalidInput


def parse_http_url(text: str, role: str) -> URL:
    """Parse the address of an HTTP service. `role` names it in the error."""
    try:
        url = URL(text)
    except ValueError as error:
        raise InvalidInput(f"the {role} URL is not valid: {error}") from error
    if url.scheme not in ("http", "https") or not url.host:
        raise InvalidInput(f"the {role} URL must start with http:// or https:// and name a host")
    url_headers.check(url)
    return url
