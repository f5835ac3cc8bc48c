"""The query parameter `site`, by which a request says that it uses one site's own names."""

from aiohttp import web

from galewatch.errors import InvalidInput
from galewatch.gateway.http.http import BACKEND


async def named_site(request: web.Request) -> str | None:
    """Returns the site that the request names, if any. Raises `InvalidInput` if it has never been set."""
    if "site" not in request.query:
        return None
    if len(names := set(request.query.getall("site"))) > 1:
        raise InvalidInput(f"site: give one, and not {', '.join(sorted(names))[:200]}")
    backend, site = request.app[BACKEND], names.pop()
    if site not in backend.settings.controls.sites:  # It may have been set a moment ago.
        await backend.names.reach_settings(await backend.head_index())
    if site not in backend.settings.controls.sites:
        raise InvalidInput(f"site: there is no site {site[:100]!r}. `galewatch settings show` lists them")
    return site
