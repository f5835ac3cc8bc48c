"""The query parameter `site`, by which a request says that it uses one site's own names."""

from aiohttp import web

from galewatch.errors import InvalidInput
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http.http import BACKEND


class UnknownSite(InvalidInput):
    """Another copy of the same request may yet find the site set."""


async def named_site(request: web.Request) -> str | None:
    """Returns the site that the request names, if any. Raises `InvalidInput` if it has never been set."""
    check_known(request.app[BACKEND], site := await asked_site(request))
    return site


async def asked_site(request: web.Request) -> str | None:
    """The same, for a caller that will `check_known` later."""
    if "site" not in request.query:
        return None
    if len(names := set(request.query.getall("site"))) > 1:
        raise InvalidInput(f"site: give one, and not {', '.join(sorted(names))[:200]}")
    backend, site = request.app[BACKEND], names.pop()
    if site not in backend.settings.controls.sites:  # It may have been set a moment ago.
        await backend.names.reach_settings(await backend.head_index())
    return site


def check_known(backend: Backend, site: str | None) -> None:
    if site is not None and site not in backend.settings.controls.sites:
        raise UnknownSite(f"site: there is no site {site[:100]!r}. `galewatch settings show` lists them")
