"""The web console: a few static files, served as they are. They hold no data, so they need no token.

`console.js` is where the page starts, and `shell.js` lists its views. There is no build step: the `lib.*`
files are unchanged copies of Preact and htm.
"""

from importlib import resources

from aiohttp import web

TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript"}
FILES = {
    file.name: TYPES[ending]
    for file in resources.files(__package__).iterdir()
    if (ending := file.name.rpartition(".")[2]) in TYPES
}
HEADERS = {
    # Trusted Types with no policy: the browser itself refuses to turn any string into markup or script.
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'; trusted-types 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}

routes = web.RouteTableDef()


@routes.get("/")
@routes.get("/console/{file}")
async def get_file(request: web.Request) -> web.Response:
    name = request.match_info.get("file", "index.html")
    if name not in FILES:
        raise web.HTTPNotFound(text=f"the console has no file {name!r}")
    body = resources.files(__package__).joinpath(name).read_bytes()
    return web.Response(body=body, content_type=FILES[name], charset="utf-8", headers=HEADERS)
