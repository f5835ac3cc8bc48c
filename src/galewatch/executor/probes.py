"""Whether an actuator or Prometheus answers this machine now, for `galewatch doctor`.

A probe changes nothing at its target, and nothing in the executor: it has a connection of its own.
"""

import asyncio
from collections.abc import Awaitable, Callable
from functools import cache, partial
from pathlib import Path

from yarl import URL

from galewatch.actuators import credentials
from galewatch.actuators.api import PROBE_PATIENCE_S
from galewatch.actuators.http import Caller, NoAnswer
from galewatch.actuators.kubernetes import kubeconfig_in
from galewatch.actuators.open import open_kubernetes
from galewatch.actuators.prometheus import send_query
from galewatch.errors import InvalidInput
from galewatch.ingest.queries import elements_of

_WEBHOOK_PROBLEMS = {
    **dict.fromkeys((401, 407), "so the password in its URL is wrong or missing"),
    403: "so it refuses the password in its URL, this machine, or the method OPTIONS",
    **dict.fromkeys((301, 302, 303, 307, 308), "and a redirect is never followed"),
    **dict.fromkeys((502, 503, 504), "so it is out of service"),
}
"""A webhook need not know the method OPTIONS, so any other status shows that it is there."""


async def probe_all(folder: Path, settings: dict[str, str]) -> dict[str, str | None]:
    return await _probe_each(partial(_probe, folder), settings)


async def probe_sites(folder: Path, sites: dict[str, dict[str, str]]) -> dict[str, dict[str, str | None]]:
    """A webhook or a store that many sites share is probed once."""

    @cache
    def probe_once(name: str, setting: str, source: Path | None) -> Awaitable[str | None]:
        return asyncio.create_task(_probe(folder, name, setting, source))

    problems = await asyncio.gather(*(_probe_each(probe_once, fields) for fields in sites.values()))
    return dict(zip(sites, problems, strict=True))


async def _probe_each(
    probe: Callable[[str, str, Path | None], Awaitable[str | None]], settings: dict[str, str]
) -> dict[str, str | None]:
    """The inventory's source is not probed itself. Each Kubernetes actuator is compared with it."""
    source = kubeconfig_in(settings.get("inventory", "").partition("?")[0])
    names = [name for name in settings if name != "inventory"]
    sources = {name: source for name in names if kubeconfig_in(settings[name])}
    problems = await asyncio.gather(*(probe(name, settings[name], sources.get(name)) for name in names))
    return dict(zip(names, problems, strict=True))


async def _probe(folder: Path, name: str, setting: str, source: Path | None) -> str | None:
    url = partial(credentials.resolve, folder, setting)
    try:
        async with asyncio.timeout(PROBE_PATIENCE_S):
            if kubeconfig := kubeconfig_in(setting):
                return await _kubernetes(kubeconfig, source)
            caller = Caller(status_suffices=name != "prometheus")
            try:
                return await (_prometheus if name == "prometheus" else _webhook)(caller, url())
            finally:
                await caller.close()
    except TimeoutError:
        return f"it gave no answer within {PROBE_PATIENCE_S:g} s"
    except (NoAnswer, InvalidInput) as error:
        return str(error)
    except Exception as error:  # A probe must not end the executor. The error's text could hold a password.
        return f"calling it raised {type(error).__name__}"


async def _kubernetes(kubeconfig: Path, source: Path | None) -> str | None:
    actuator = await asyncio.to_thread(open_kubernetes, kubeconfig)
    discovery = open_kubernetes(source or kubeconfig)
    try:
        return await actuator.probe() or (await actuator.compare_with(discovery) if source else None)
    finally:
        await actuator.close()
        await discovery.close()


async def _webhook(caller: Caller, url: URL) -> str | None:
    """Settling even a made-up attempt would leave a record at the target, so this posts nothing."""
    status = (await caller.call("OPTIONS", (url / "settle").with_query(url.query))).status
    return f"it answered {status}, {_WEBHOOK_PROBLEMS[status]}" if status in _WEBHOOK_PROBLEMS else None


async def _prometheus(caller: Caller, base: URL) -> str | None:
    await send_query(caller, base, "vector(1)", elements_of)
    return None
