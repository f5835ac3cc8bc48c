"""An executor's copy of the cluster's settings, and of the credentials that they name."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping
from typing import Any, NoReturn

from galewatch.actuators import api, credentials
from galewatch.cluster.config import Port, Site
from galewatch.cluster.folder import write_file
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate.records import SettingName, role_of
from galewatch.gate.work import Work
from galewatch.log.client import LogClient
from galewatch.replica.models.setting import secret_names
from galewatch.wire.fanout import Fanout
from galewatch.wire.machine import MachineClient

TEND_EVERY_S = 1.0


def credential_files(settings: Mapping[Any, str | None]) -> dict[str, str]:
    """The name of each file in `secrets/` that these settings need, and the setting that needs it."""
    of_urls = (one for one in settings if role_of(one) in ("actuator", "pager", "inventory"))
    urls = {credentials.name_in(settings[one] or ""): one for one in of_urls}
    files = {name: setting for name, setting in urls.items() if name}
    return files | dict.fromkeys(secret_names(settings.get("reasoner")), "reasoner")


class Settings:
    def __init__(self, site: Site, log_client: LogClient) -> None:
        self._site, self._log = site, log_client
        self._values: dict[SettingName, str] = {}
        self._position: int | None = None
        self.actuators: dict[SettingName, str] = {}
        self.actuator_for: Callable[[str], str] = lambda kind: ""
        self._pager_file = site.data / "pager"
        """A machine that starts without a quorum cannot read the log, and has the most need to page."""
        try:
            self.pager = self._saved_pager = self._pager_file.read_text(errors="replace")
        except OSError:
            self.pager = self._saved_pager = site.cluster.pager or ""

    @property
    def discovers(self) -> bool:
        """Whether this machine takes turns to follow a source of the inventory."""
        return "inventory" in self._values and self._site.machine.holds_log

    def see(self, work: Work) -> None:
        if work.machines:  # Until the cluster is founded, the log has no settings.
            self._values, self._position = work.settings, work.position
            self.actuators, self.actuator_for = work.actuators, work.actuator_for
            self.pager = work.settings.get("pager", "")

    async def keep_applied(self) -> NoReturn:
        executors, supervisor = Fanout(self._site, Port.EXECUTOR), MachineClient(self._site)
        told: bool | None = None
        while True:
            for name in credential_files({**self._values, "pager": self.pager}):
                await self._fetch(name, executors)
            with contextlib.suppress(OSError):  # The disk may be full. It is tried again.
                if (pager := self.pager) != self._saved_pager:
                    await asyncio.to_thread(write_file, self._pager_file, pager.encode())
                    self._saved_pager = pager
            with contextlib.suppress(Unavailable):
                if self._position is not None and self._site.machine.holds_log:
                    await self._log.set_archive(self._values.get("archive"), self._position)
            with contextlib.suppress(Unavailable):
                if self._position is not None and (wanted := self.discovers) != told:
                    told = None  # A call that gets no answer may have had its effect.
                    await supervisor.discover(wanted)
                    told = wanted
            await asyncio.sleep(TEND_EVERY_S)

    async def give_credentials(self, name: str) -> api.Credentials:
        return credentials.read(self._site.folder, name)

    async def keep_credentials(self, given: api.Credentials) -> None:
        try:
            await asyncio.to_thread(credentials.keep, self._site.folder, given)
        except OSError as error:
            raise Unavailable(f"{self._site.machine.name} cannot keep the credentials: {error}") from None

    async def _fetch(self, name: str, executors: Fanout) -> None:
        """For a machine that was down when they were handed out, or that joined later."""
        with contextlib.suppress(InvalidInput):
            credentials.read(self._site.folder, name)
            return
        with contextlib.suppress(Unavailable, InvalidInput):
            found = await executors.ask(await self._log.members(), api.CREDENTIALS, name)
            if found:
                await self.keep_credentials(found[min(found)])
