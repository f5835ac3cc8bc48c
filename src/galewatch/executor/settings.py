"""An executor's copy of the cluster's settings, and of the credentials that they name."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Mapping
from operator import attrgetter
from typing import Any, NoReturn

import msgspec

from galewatch.actuators import api, credentials, rate_setting
from galewatch.actuators.receivers import setting as receiver
from galewatch.cluster.config import LocalMachine, Port
from galewatch.cluster.folder import gateway_url, write_file
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate.records import SettingName, role_of
from galewatch.gate.state import sites
from galewatch.gate.work import ExecutorWork
from galewatch.log.client import LogClient
from galewatch.replica.models.setting import secret_names
from galewatch.wire.fanout import Fanout
from galewatch.wire.machine import MachineClient

TEND_EVERY_S = 1.0


def credential_files(settings: Mapping[Any, str | None]) -> dict[str, str]:
    """The name of each file in `secrets/` that these settings need, and the setting that needs it."""
    of_sites = {
        credentials.name_in(url or ""): name
        for name, value in settings.items()
        if value and role_of(name) == sites.ROLE
        for url in attrgetter("inventory", "prometheus", "actuator")(sites.fields_in(value))
    }
    urls = of_sites | {
        credentials.name_in(receiver.parse(value).url if role_of(one) == "receiver" else value): one
        for one, value in settings.items()
        if value and role_of(one) in ("actuator", "pager", "receiver", "inventory", "prometheus")
    }
    files = {name: setting for name, setting in urls.items() if name}
    return files | dict.fromkeys(secret_names(settings.get("reasoner")), "reasoner")


class ExecutorSettings:
    def __init__(self, local_machine: LocalMachine, log_client: LogClient) -> None:
        self._local_machine, self._log = local_machine, log_client
        self._values: dict[SettingName, str] = {}
        self._position: int | None = None
        self.actuators: dict[SettingName, str] = {}
        """The sites' own are among them, under the names of their sites' settings."""
        self.actuator_for: Callable[[str, str], str] = lambda kind, target: ""
        self.sites: dict[str, sites.Site] = {}
        self._site_actuators: dict[SettingName, str] = {}
        self._site_files: list[str] = []
        """Those of the sites' credentials that this machine is not known to have."""
        self._pager_file = local_machine.data / "pager"
        """A machine that starts without a quorum cannot read the log, and has the most need to page."""
        try:
            self.pager = self._saved_pager = self._pager_file.read_text(errors="replace")
        except OSError:
            self.pager = self._saved_pager = local_machine.cluster.pager or ""
        self._receivers_file = local_machine.data / "receivers"
        self._for_receivers: dict[SettingName, str] = {}
        with contextlib.suppress(OSError, msgspec.DecodeError, InvalidInput):
            saved = msgspec.json.decode(self._receivers_file.read_bytes(), type=dict[str, str])
            credential_files(saved)  # It raises if the file is damaged.
            self._for_receivers = saved
        self._saved_for_receivers = self._for_receivers

    @property
    def receivers(self) -> dict[SettingName, str]:
        return {name: value for name, value in self._for_receivers.items() if role_of(name) == "receiver"}

    @property
    def rates(self) -> dict[str, float]:
        """These are the calls a second that are set for actuators. Of two rates for one, the lower counts."""
        rates: dict[str, float] = {}
        for name, value in self._values.items():
            role, _, setting = name.partition(".")
            if role == rate_setting.ROLE and (actuator := self.actuators.get(setting)):
                rates[actuator] = min(float(value), rates.get(actuator, math.inf))
        return rates

    @property
    def console(self) -> str:
        cluster = self._local_machine.cluster
        return self._for_receivers.get("console") or gateway_url(cluster, cluster.machines[0])

    @property
    def discovers(self) -> bool:
        """Whether this machine takes turns to follow a source of the inventory."""
        if any(site.inventory for site in self.sites.values()):
            return True
        return "inventory" in self._values and self._local_machine.machine.holds_log

    def see(self, work: ExecutorWork) -> None:
        if work.machines:  # Until the cluster is founded, the log has no settings.
            self._values, self._position = work.settings, work.position
            if work.sites is not None and work.sites is not self.sites:
                self.sites, named = work.sites, work.sites.values()
                self._site_actuators = {site.setting: site.actuator for site in named if site.actuator}
                self._site_files = list(credential_files({site.setting: site.value for site in named}))
            self.actuators, self.actuator_for = self._site_actuators | work.actuators, work.actuator_for
            self.pager = work.settings.get("pager", "")
            self._for_receivers = {
                name: value
                for name, value in work.settings.items()
                if role_of(name) in ("receiver", "console")
            }

    async def keep_applied(self) -> NoReturn:
        executors, supervisor = Fanout(self._local_machine, Port.EXECUTOR), MachineClient(self._local_machine)
        told: bool | None = None
        while True:
            for name in credential_files({**self._values, **self.receivers, "pager": self.pager}):
                await self._fetch(name, executors)
            for name in list(missing := self._site_files):
                if await self._fetch(name, executors):
                    missing.remove(name)
            with contextlib.suppress(OSError):  # The disk may be full. It is tried again.
                if (pager := self.pager) != self._saved_pager:
                    await asyncio.to_thread(write_file, self._pager_file, pager.encode())
                    self._saved_pager = pager
                if (latest := self._for_receivers) != self._saved_for_receivers:
                    await asyncio.to_thread(write_file, self._receivers_file, msgspec.json.encode(latest))
                    self._saved_for_receivers = latest
            with contextlib.suppress(Unavailable):
                if self._position is not None and self._local_machine.machine.holds_log:
                    await self._log.set_archive(self._values.get("archive"), self._position)
                    kept = self._values.get("retention_s")
                    await self._log.set_retention(int(kept) if kept else None, self._position)
            with contextlib.suppress(Unavailable):
                if self._position is not None and (wanted := self.discovers) != told:
                    told = None  # A call that gets no answer may have had its effect.
                    await supervisor.discover(wanted)
                    told = wanted
            await asyncio.sleep(TEND_EVERY_S)

    async def give_credentials(self, name: str) -> api.CredentialsRequest:
        return credentials.read(self._local_machine.folder, name)

    async def keep_credentials(self, given: api.CredentialsRequest) -> None:
        try:
            await asyncio.to_thread(credentials.keep, self._local_machine.folder, given)
        except OSError as error:
            raise Unavailable(
                f"{self._local_machine.machine.name} cannot keep the credentials: {error}"
            ) from None

    async def _fetch(self, name: str, executors: Fanout) -> bool:
        """Gets credentials that this machine missed when they were handed out. True if it had them."""
        with contextlib.suppress(InvalidInput):
            credentials.read(self._local_machine.folder, name)
            return True
        with contextlib.suppress(Unavailable, InvalidInput):
            found = await executors.ask(await self._log.members(), api.CREDENTIALS, name)
            if found:
                await self.keep_credentials(found[min(found)])
        return False
