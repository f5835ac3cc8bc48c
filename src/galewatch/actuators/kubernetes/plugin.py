"""Runs a kubeconfig's credential plugin.

The client library can, but it leaves a plugin that hangs running, with its pipes open, at every attempt.
"""

import asyncio
import base64
import contextlib
import functools
import logging
import os
import signal
import tempfile
from pathlib import Path

import msgspec

log = logging.getLogger(__name__)

OUTPUT_BYTES_MAX = 1 << 20
COMPLAINT_BYTES_MAX = 400


class _Variable(msgspec.Struct):
    name: str
    value: str


class _Status(msgspec.Struct, rename="camel"):
    token: str | None = None
    client_certificate_data: str | None = None
    client_key_data: str | None = None


class _Credential(msgspec.Struct):
    status: _Status


class Plugin(msgspec.Struct, rename="camel"):
    """A user's `exec` section."""

    command: str
    api_version: str
    args: list[str | int] | None = None
    env: list[_Variable] | None = None

    async def credentials(self, folder: Path) -> dict[str, str]:
        """As the fields of a kubeconfig's user. `folder` is the kubeconfig's. Raises `ValueError`."""
        try:
            status = msgspec.json.decode(await self._output(folder), type=_Credential).status
        except msgspec.DecodeError as error:
            raise ValueError(f"its credential plugin printed no ExecCredential: {error}") from None
        certificate, key = status.client_certificate_data or "", status.client_key_data or ""
        if not (status.token or (certificate and key)):
            raise ValueError("its credential plugin gave neither a token nor a certificate with its key")
        fields = {
            "token": status.token,
            "client-certificate-data": base64.b64encode(certificate.encode()).decode(),
            "client-key-data": base64.b64encode(key.encode()).decode(),
        }
        return {name: value for name, value in fields.items() if value}

    async def _output(self, folder: Path) -> bytes:
        request = {"apiVersion": self.api_version, "kind": "ExecCredential", "spec": {"interactive": False}}
        env = os.environ | {one.name: one.value for one in self.env or ()}
        env["KUBERNETES_EXEC_INFO"] = msgspec.json.encode(request).decode()
        # Files, since a child that the plugin leaves behind would keep a pipe open.
        with tempfile.TemporaryFile() as output, tempfile.TemporaryFile() as complaints:
            process = await asyncio.create_subprocess_exec(
                folder / self.command if "/" in self.command else self.command,  # Where kubectl looks for it.
                *map(str, self.args or ()),
                env=env,
                stdin=asyncio.subprocess.DEVNULL,
                stdout=output,
                stderr=complaints,
                start_new_session=True,
            )
            try:
                status = await process.wait()
            except asyncio.CancelledError:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                await process.wait()
                raise
            if status:
                _report(os.pread(complaints.fileno(), COMPLAINT_BYTES_MAX, 0).decode(errors="replace"))
                raise ValueError(
                    f"its credential plugin ended with status {status}, and this machine's output says why"
                )
            return os.pread(output.fileno(), OUTPUT_BYTES_MAX, 0)


@functools.lru_cache(maxsize=1)  # It is run every second while it fails.
def _report(complaint: str) -> None:
    """Only here. An error's text goes into the log and to whoever asks, and this may hold any secret."""
    log.error("the credential plugin said: %s", complaint.strip())
