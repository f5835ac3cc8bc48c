"""An executor's copy of the cluster's settings, and of the credentials that they name."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping
from typing import Any, NoReturn

import msgspec

from galewatch.actuators import api, credentials
from galewatch.actuators.receivers import setting as receiver
from galewatch.cluster.config import LocalMachine, Port
from galewatch.cluster.folder import gateway_url, write_file
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate.records import SettingName, role_of
from galewatch.gate.work import ExecutorWork
from galewatch.log.client import LogClient
from galewatch.replica.models.setting import secret_names
from galewatch.wire.fanout import Fanout
from galewatch.wire.machine import MachineClient

TEND_EVERY_S = 1.0


def credential_files(settings: Mapping[Any, str | None]) -> dict[str, str]:
    """The name of each file in `secrets/` that these settings need, and the setting that needs it."""
    urls = {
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
        self.actuator_for: Callable[[str], str] = lambda kind: ""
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
    def console(self) -> str:
        cluster = self._local_machine.cluster
        return self._for_receivers.get("console") or gateway_url(cluster, cluster.machines[0])

    @property
    def discovers(self) -> bool:
        """Whether this machine takes turns to follow a source of the inventory."""
        return "inventory" in self._values and self._local_machine.machine.holds_log

    def see(self, work: ExecutorWork) -> None:
        if work.machines:  # Until the cluster is founded, the log has no settings.
            self._values, self._position = work.settings, work.position
            self.actuators, self.actuator_for = work.actuators, work.actuator_for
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

    async def _fetch(self, name: str, executors: Fanout) -> None:
        """For a machine that was down when they were handed out, or that joined later."""
        with contextlib.suppress(InvalidInput):
            credentials.read(self._local_machine.folder, name)
            return
        with contextlib.suppress(Unavailable, InvalidInput):
            found = await executors.ask(await self._log.members(), api.CREDENTIALS, name)
            if found:
                await self.keep_credentials(found[min(found)])
