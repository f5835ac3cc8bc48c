"""The two kinds of place that an archive can be: a shared folder, and S3-compatible storage."""

import base64
import contextlib
import functools
import hashlib
import os
import re
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Protocol, cast
from urllib.parse import urlsplit

from galewatch.errors import InvalidInput, Unavailable
from galewatch.log.storage.disk import Folder, replace_file

if TYPE_CHECKING:
    from botocore.loaders import Loader
    from types_boto3_s3 import S3Client

FSTAB, MOUNTS = Path("/etc/fstab"), Path("/proc/self/mounts")
RECONNECT_EVERY_S = 10.0
"""While a bucket fails, its keys are looked up again this often: they may have been renewed."""
DRILLS_CLAIM = "drill"
"""A drill's first object in an archive. Its members' signs follow, and may be named like the original's."""
_URL = re.compile(r"s3://[\w.-]+(/.*)?|https?://([\w.-]+|\[[0-9a-f:.]+\])(:\d+)?/+[^/].*", re.IGNORECASE)


class ObjectStore(Protocol):
    """One cluster's objects. Every method blocks, and raises `Unavailable` if it fails."""

    def create(self) -> None:
        """Makes the place for them. Nothing else does."""

    def size(self, name: str) -> int | None:
        """None if there is no such object."""

    def read(self, name: str, offset: int, length: int) -> bytes: ...

    def put(self, name: str, data: bytes) -> None: ...

    def delete(self, name: str) -> None:
        """It is no failure if there is no such object."""

    def device(self) -> int | None:
        """The number of the file system that holds them, if one of this machine's does."""


class DrillsStore:
    """An archive as a drill uses it: it refuses every write to its original's.

    One place has many addresses, and a mount may change what an address leads to. So before each write it
    looks at what the place holds.
    """

    def __init__(
        self, store: ObjectStore, address: str, is_known: bool, is_originals: Callable[[ObjectStore], bool]
    ) -> None:
        """It `is_known` if the original's log names this very address."""
        self.size, self.read, self.device = store.size, store.read, store.device
        self._store, self._is_known, self._is_originals = store, is_known, is_originals
        self._refusal = f"{address} is the original's archive, which a drill only reads: set another"

    def create(self) -> None:
        if self._is_known:
            raise Unavailable(self._refusal)
        self._store.create()  # It changes nothing in a place that is there.

    def put(self, name: str, data: bytes) -> None:
        self._refuse_the_originals()
        if self.size(DRILLS_CLAIM) is None:
            self._store.put(DRILLS_CLAIM, b"drill")
        self._store.put(name, data)

    def delete(self, name: str) -> None:
        self._refuse_the_originals()
        self._store.delete(name)

    def _refuse_the_originals(self) -> None:
        if self._is_known or self._is_originals(self._store):
            raise Unavailable(self._refusal)


def connect(address: str, cluster: str, machine: str) -> ObjectStore:
    """`address` is a folder, `s3://BUCKET/PREFIX`, or `http(s)://HOST:PORT/BUCKET/PREFIX`."""
    return _Bucket(address, cluster) if "://" in address else _SharedFolder(Path(address) / cluster, machine)


def check_address(address: str) -> None:
    if "://" not in address:
        if not Path(address).is_absolute():
            raise InvalidInput(f"the archive folder {address!r} must be an absolute path")
        return
    # No parser can tell where a password ends that has a slash in it, so this goes by the characters alone.
    if any(mark in address for mark in "@?#"):
        raise InvalidInput(
            "the archive's URL may have no '@', '?' or '#'. "
            "Its keys go in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        )
    if not _URL.fullmatch(address):
        forms = "a folder, s3://BUCKET/PREFIX or https://HOST/BUCKET/PREFIX"
        raise InvalidInput(f"the archive must be {forms}")


def _locate(address: str) -> tuple[str | None, str, list[str]]:
    """The endpoint, the bucket and the parts of the prefix."""
    url = urlsplit(address)
    parts = [part for part in url.path.split("/") if part]
    if url.scheme == "s3":
        return None, url.netloc, parts
    return f"{url.scheme}://{url.netloc}", "".join(parts[:1]), parts[1:]


@contextlib.contextmanager
def _failing_as_unavailable(*errors: type[Exception]) -> Iterator[None]:
    try:
        yield
    except errors as error:
        raise Unavailable(f"the archive failed: {str(error) or type(error).__name__}") from None


def _mount_points(table: Path) -> set[Path]:
    """But for the root, which a chroot does not list as mounted."""
    lines = os.fsdecode(table.read_bytes()).splitlines() if table.exists() else []
    rows = [line.split() for line in lines if not line.lstrip().startswith("#")]
    points = (re.sub(r"\\([0-7]{3})", lambda code: chr(int(code[1], 8)), row[1]) for row in rows if row[1:])
    return {Path(point) for point in points} - {Path("/")}


class _SharedFolder:
    def __init__(self, path: Path, machine: str) -> None:
        self._path = path
        self._machine = machine

    def create(self) -> None:
        with _failing_as_unavailable(OSError):
            self._path.parent.stat()
            for point in _mount_points(FSTAB) & set(self._path.resolve().parents):
                if point not in _mount_points(MOUNTS):
                    raise Unavailable(f"{FSTAB} lists {point}, which is not mounted")
            Folder(self._path)

    def size(self, name: str) -> int | None:
        with _failing_as_unavailable(OSError):
            self._require_mount()
            return (self._path / name).stat().st_size if (self._path / name).exists() else None

    def read(self, name: str, offset: int, length: int) -> bytes:
        with _failing_as_unavailable(OSError), open(self._path / name, "rb") as file:
            file.seek(offset)
            return file.read(length)

    def put(self, name: str, data: bytes) -> None:
        own_name = f"{name}.{self._machine}"  # Several members may be writing this segment at once.
        with _failing_as_unavailable(OSError):
            self._require_mount()
            with contextlib.closing(Folder(self._path)) as folder:
                replace_file(folder, own_name, data)
                folder.rename(own_name, name)
                folder.sync_folder()

    def delete(self, name: str) -> None:
        with _failing_as_unavailable(OSError):
            self._require_mount()
            (self._path / name).unlink(missing_ok=True)
            with contextlib.closing(Folder(self._path)) as folder:
                folder.sync_folder()

    def device(self) -> int | None:
        with _failing_as_unavailable(OSError):
            return self._path.stat().st_dev

    def _require_mount(self) -> None:
        """A mount point without its mount is an empty folder on the local disk."""
        if not self._path.is_dir():
            raise Unavailable(
                f"the archive's folder {self._path} is missing: is {self._path.parent} mounted, "
                "or has a disk been mounted over it?"
            )


class _Bucket:
    """Credentials and region come from wherever the AWS tools look for them."""

    def __init__(self, address: str, cluster: str) -> None:
        self._endpoint, self._bucket, prefix = _locate(address)
        self._prefix = "/".join([*prefix, cluster, ""])
        self._client: S3Client | None = None
        self._connected_at = 0.0

    def create(self) -> None:
        """A prefix needs no making."""

    def size(self, name: str) -> int | None:
        with self._calling() as client:
            try:
                return client.head_object(Bucket=self._bucket, Key=self._prefix + name)["ContentLength"]
            except client.exceptions.ClientError as error:
                # To a caller without s3:ListBucket, S3 reports a missing object as forbidden.
                if error.response["ResponseMetadata"]["HTTPStatusCode"] not in (403, 404):
                    raise
                return None

    def read(self, name: str, offset: int, length: int) -> bytes:
        if length <= 0:
            return b""
        with self._calling() as client:
            wanted = f"bytes={offset}-{offset + length - 1}"
            found = client.get_object(Bucket=self._bucket, Key=self._prefix + name, Range=wanted)
            return found["Body"].read()

    def put(self, name: str, data: bytes) -> None:
        # A bucket under Object Lock refuses an upload without a checksum. Every server knows this one.
        checksum = base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()
        with self._calling() as client:
            client.put_object(Bucket=self._bucket, Key=self._prefix + name, Body=data, ContentMD5=checksum)

    def delete(self, name: str) -> None:
        # S3 answers 204 for a missing object, but not every compatible server does.
        with self._calling() as client, contextlib.suppress(client.exceptions.NoSuchKey):
            client.delete_object(Bucket=self._bucket, Key=self._prefix + name)

    def device(self) -> int | None:
        return None

    @contextlib.contextmanager
    def _calling(self) -> Iterator["S3Client"]:
        """boto3's failures share no class: expired keys raise `RuntimeError`, a bad answer `KeyError`."""
        with _failing_as_unavailable(Exception):
            if (client := self._client) is None:
                client = self._client = _new_client(self._endpoint)
                self._connected_at = time.monotonic()
            try:
                yield client
            except Exception:
                if time.monotonic() - self._connected_at >= RECONNECT_EVERY_S:
                    self._client = None
                raise


@functools.cache
def _service_models() -> "Loader":
    """Shared, since each session would parse megabytes of them anew, and leave that as cyclic garbage."""
    from botocore.loaders import create_loader

    return create_loader()


def _new_client(endpoint: str | None) -> "S3Client":
    import botocore.session  # Here, because it takes longer to import than all the rest of the log.
    from botocore.config import Config

    config = Config(
        connect_timeout=1,
        read_timeout=10,
        retries={"total_max_attempts": 1},
        # We compare every byte ourselves, and not every compatible server knows the newer checksums.
        request_checksum_calculation="when_required",
        response_checksum_validation="when_required",
    )
    session = botocore.session.get_session()
    session.register_component("data_loader", _service_models())
    return cast("S3Client", session.create_client("s3", endpoint_url=endpoint, config=config))
