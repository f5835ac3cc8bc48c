"""Keeps a drill and its original from taking each other's requests. They may share addresses and keys."""

from aiohttp import web

from galewatch.client.client import DRILL_HEADER
from galewatch.gateway.http.http import BACKEND, Handler


@web.middleware
async def only_if_meant(request: web.Request, handler: Handler) -> web.StreamResponse:
    """A request that does not say whom it means is left to its token, which a drill has replaced."""
    own = request.app[BACKEND].local_machine.cluster.drill_number
    if request.headers.get(DRILL_HEADER, str(own)) != str(own):
        cause = f'a drill answers here, whose client.json has "drill": {own}' if own else "this is no drill"
        raise web.HTTPMisdirectedRequest(text=f"the request is meant for another cluster: {cause}")
    return await handler(request)
