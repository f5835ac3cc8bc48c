"""The rows behind a count, a page, a rack or a target."""

from typing import cast, get_args

from aiohttp import web

from galewatch.errors import InvalidInput
from galewatch.gate.view.listings import LIST, OF_INVENTORY, PAGE, ListingRequest, ListName
from galewatch.gateway.api.overview import PageView
from galewatch.gateway.http.http import BACKEND, authorize, head_of, json_response, query_limit, query_number

LIMIT_MAX = 500
NAMES = get_args(ListName)

routes = web.RouteTableDef()


@routes.get("/v1/lists/{name}")
async def get_list(request: web.Request) -> web.Response:
    authorize(request, "read")
    name, id_ = request.match_info["name"], request.query.get("id", "")
    if name not in NAMES:
        raise web.HTTPNotFound(text=f"there is no list {name!r}. There are {', '.join(NAMES)}")
    if bool(id_) != (name in ("page", "incident", *OF_INVENTORY)):
        raise InvalidInput(f"the list {name} takes no id" if id_ else f"give id: that of the {name}")
    if name == "incident" and not (id_.isascii() and id_.isdecimal() and len(id_) < 19):
        raise InvalidInput(f"id: {id_!r} is not the number of an incident")
    part = query_number(request, "offset", 0, 0, 2**32), query_limit(request, 50, LIMIT_MAX)
    wanted = ListingRequest(head_of(request).index, cast(ListName, name), id_, *part)
    return json_response(await request.app[BACKEND].gates.ask_any(LIST, wanted))


@routes.get("/v1/page")
async def get_page(request: web.Request) -> web.Response:
    authorize(request, "read")
    if not (key := request.query.get("key")):
        raise InvalidInput("give key: that of a page")
    page = await request.app[BACKEND].gates.ask_any(PAGE, (head_of(request).index, key))
    if page is None:
        raise web.HTTPNotFound(text=f"no page {key!r} stands, or was resolved in the last hour")
    return json_response(PageView.of(page))
