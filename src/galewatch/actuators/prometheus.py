"""An instant query to the `prometheus` setting's server."""

from yarl import URL

from galewatch.actuators.http import Answer, Caller

PATH = "api/v1/query"


async def send_query(caller: Caller, base: URL, query: str) -> Answer:
    return await caller.call("GET", (base / PATH).with_query({**base.query, "query": query}))
