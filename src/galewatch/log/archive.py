"""Moving old sealed segments to a folder or to S3-compatible storage, and reading them there.

Invariant: a member removes its copy of a segment only after it has itself read the very same bytes back from
the archive, and has durably left a marker in its place. All members share one object for each segment.

Everything here blocks, so the server runs it in threads.
"""

import contextlib
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Protocol
from urllib.parse import urlsplit

from galewatch.errors import InvalidInput, Malformed, Unavailable
from galewatch.log import segment
from galewatch.log.disk import Disk, Folder, read_file, replace_file
from galewatch.log.entries import Entry
from galewatch.log.segment import Segment, Span


class _Objects(Protocol):
    """Every method raises `Unavailable` if it fails."""

    def size(self, name: str) -> int | None:
        """None if there is no such object."""

    def read(self, name: str, offset: int, length: int) -> bytes: ...

    def put(self, name: str, data: bytes) -> None: ...


class Archive:
    def __init__(self, address: str, cluster: str, machine: str) -> None:
        """`address` is a folder, `s3://BUCKET/PREFIX`, or `http(s)://HOST:PORT/BUCKET/PREFIX`."""
        check_address(address)
        self._objects: _Objects
        if "://" in address:
            self._objects = _Bucket(address, cluster)
        else:
            self._objects = _SharedFolder(Path(address), cluster, machine)

    def take(self, disk: Disk, local: Segment) -> Segment:
        """Returns the marker that may now stand for `local`.

        Raises `Malformed` if the local copy is damaged.
        """
        try:
            data = read_file(disk, local.name)
        except OSError as error:
            raise Malformed(str(error)) from None
        segment.verify_is(local, data)
        held = self._fetch(local.name)
        if held != data:
            if held is not None and _is_sound(held):
                raise Unavailable(
                    f"the archive holds another log's {local.name}, which will not be overwritten"
                )
            self._objects.put(local.name, data)
            if self._fetch(local.name) != data:
                raise Unavailable(f"the archive did not give back {local.name} as it was written")
        marker = local._replace(archived=True)
        replace_file(disk, marker.name, b"")
        return marker

    def read(self, marker: Segment, span: Span) -> list[Entry]:
        name = marker._replace(archived=False).name
        size = self._objects.size(name)
        if size is None:
            raise Unavailable(f"the archive has lost {name}")
        try:
            return segment.read(partial(self._objects.read, name), size, span)
        except Malformed as error:
            raise Unavailable(f"{name} is damaged in the archive: {error}") from None

    def _fetch(self, name: str) -> bytes | None:
        size = self._objects.size(name)
        return None if size is None else self._objects.read(name, 0, size)


def check_address(address: str) -> None:
    if "://" not in address:
        if not Path(address).is_absolute():
            raise InvalidInput(f"the archive folder {address!r} must be an absolute path")
        return
    url = urlsplit(address)
    if url.scheme not in ("s3", "http", "https") or not url.netloc or not _locate(address)[1]:
        forms = "a folder, s3://BUCKET/PREFIX or https://HOST/BUCKET/PREFIX"
        raise InvalidInput(f"the archive must be {forms}")
    if url.username is not None:
        raise InvalidInput(
            "the archive's keys go in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, not in its URL"
        )


def _locate(address: str) -> tuple[str | None, str, list[str]]:
    """The endpoint, the bucket and the parts of the prefix."""
    url = urlsplit(address)
    parts = [part for part in url.path.split("/") if part]
    if url.scheme == "s3":
        return None, url.netloc, parts
    return f"{url.scheme}://{url.netloc}", "".join(parts[:1]), parts[1:]


def _is_sound(data: bytes) -> bool:
    try:
        segment.verify(data)
    except Malformed:
        return False
    return True


@contextlib.contextmanager
def _failing_as_unavailable(*errors: type[Exception]) -> Iterator[None]:
    try:
        yield
    except errors as error:
        raise Unavailable(f"the archive failed: {error}") from None


class _SharedFolder:
    def __init__(self, root: Path, cluster: str, machine: str) -> None:
        self._root = root
        self._path = root / cluster
        self._machine = machine

    def size(self, name: str) -> int | None:
        with _failing_as_unavailable(OSError):
            self._root.stat()  # It may be a missing mount. Creating it would archive to the local disk.
            return (self._path / name).stat().st_size if (self._path / name).exists() else None

    def read(self, name: str, offset: int, length: int) -> bytes:
        with _failing_as_unavailable(OSError):
            return Folder(self._path).read(name, offset, length)

    def put(self, name: str, data: bytes) -> None:
        own_name = f"{name}.{self._machine}"  # Several members may be writing this segment at once.
        with _failing_as_unavailable(OSError), contextlib.closing(Folder(self._path)) as folder:
            replace_file(folder, own_name, data)
            folder.rename(own_name, name)
            folder.sync_folder()


class _Bucket:
    """Credentials and region come from wherever the AWS tools look for them."""

    def __init__(self, address: str, cluster: str) -> None:
        import boto3  # Here, because it takes longer to import than all the rest of the log.
        from botocore.config import Config
        from botocore.exceptions import BotoCoreError, ClientError

        endpoint, self._bucket, prefix = _locate(address)
        self._prefix = "/".join([*prefix, cluster, ""])
        self._errors = (BotoCoreError, ClientError)
        config = Config(
            connect_timeout=1,
            read_timeout=10,
            retries={"total_max_attempts": 1},
            # We compare every byte ourselves, and not every compatible server knows the newer checksums.
            request_checksum_calculation="when_required",
            response_checksum_validation="when_required",
        )
        self._client = boto3.client("s3", endpoint_url=endpoint, config=config)

    def size(self, name: str) -> int | None:
        with _failing_as_unavailable(*self._errors):
            try:
                return self._client.head_object(Bucket=self._bucket, Key=self._prefix + name)["ContentLength"]
            except self._client.exceptions.ClientError as error:
                if error.response["ResponseMetadata"]["HTTPStatusCode"] != 404:
                    raise
                return None

    def read(self, name: str, offset: int, length: int) -> bytes:
        if length <= 0:
            return b""
        with _failing_as_unavailable(*self._errors):
            wanted = f"bytes={offset}-{offset + length - 1}"
            return self._client.get_object(Bucket=self._bucket, Key=self._prefix + name, Range=wanted)[
                "Body"
            ].read()

    def put(self, name: str, data: bytes) -> None:
        with _failing_as_unavailable(*self._errors):
            self._client.put_object(Bucket=self._bucket, Key=self._prefix + name, Body=data)
