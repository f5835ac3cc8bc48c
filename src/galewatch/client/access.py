"""How an outside client reaches a cluster: `client.json`, and an HTTP session made from it."""

import ssl
from pathlib import Path

import aiohttp
import msgspec

from galewatch.errors import InvalidInput


class Access(msgspec.Struct, frozen=True):
    urls: dict[str, str]
    token: str
    ca: str | None = None

    @classmethod
    def load(cls, path: Path) -> "Access":
        try:
            access = msgspec.json.decode(path.read_bytes(), type=cls)
        except (OSError, msgspec.DecodeError) as error:
            raise InvalidInput(f"{path}: {error}") from None
        return msgspec.structs.replace(access, ca=access.ca and str(path.parent / access.ca))

    def session(self, timeout_s: float) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                limit=0, ssl=ssl.create_default_context(cafile=self.ca) if self.ca else True
            ),
            headers={"Authorization": f"Bearer {self.token}"},
            timeout=aiohttp.ClientTimeout(total=timeout_s),
        )
