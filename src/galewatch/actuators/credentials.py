"""Keeps a URL's credentials out of the log, which every reader can see and nobody can erase.

The credentials are the user, the password and the query, and a receiver's or an actuator's path too:
services put their keys there.
The whole URL goes into the file `DIR/secrets/NAME`, and the setting is what is left:
`https://host/path#credentials=NAME`. The file is read at each call. It must name the setting's own address,
so a setting cannot send a password anywhere else.

The log must tell two actuators on one host apart, so their paths are *veiled*: a short hash stands for each.

A pager or a receiver may list several URLs: the peers of an Alertmanager cluster. They share one file.
"""

import hashlib
import re
from pathlib import Path

from yarl import URL

from galewatch.actuators.api import CredentialsRequest
from galewatch.actuators.urls import parse_http_url
from galewatch.cluster.folder import write_file
from galewatch.errors import InvalidInput

ALERTMANAGER_PATH = "/api/v2/alerts"
_MARKER = "#credentials="
_NAME = re.compile(r"\w[\w.-]{0,63}", re.ASCII)
_VEIL = re.compile(r"/(~[0-9a-f]{8})?")
_BETWEEN_URLS = re.compile(r"(?:,?\s+|(?<=/alerts),)(?=https?://)", re.IGNORECASE)
"""A comma alone may be part of a webhook's query."""
_PASSWORD_WITH_SLASH = re.compile(r"://[^/@\s]*:\d*/[^@\s?]*@")
"""Such a user and password read as a host, a port and a path, which would be logged."""


def split(text: str, role: str, name: str) -> tuple[str, CredentialsRequest | None]:
    """The setting for a URL and, if it has credentials, what to keep under `name`."""
    is_receiver = role in ("pager", "receiver")
    urls = _parse(text, role) if is_receiver else [parse_http_url(text, role)]
    if _PASSWORD_WITH_SLASH.search(text):
        raise InvalidInput(
            f"the {role} URL is ambiguous. Write a password's '/' as %2F, or a path's '@' as %40"
        )
    has_fragment = any(url.raw_fragment for url in urls)
    to_log = (
        _address
        if has_fragment
        else {"pager": URL.origin, "receiver": URL.origin, "actuator": _veiled}.get(role, _address)
    )
    addresses = [to_log(url) for url in urls]
    has_credentials = any(
        url.raw_user or url.raw_password or url.raw_query_string or url.path != address.path
        for url, address in zip(urls, addresses, strict=True)
    )
    if has_fragment and (has_credentials or not _NAME.fullmatch(name_in(text) or "")):
        raise InvalidInput(f"the {role} URL has a '#'. In a password or a query, write that as %23")
    if len(urls) > 1 and not has_fragment and not all(map(is_alertmanager, urls)):
        raise InvalidInput(f"only Alertmanagers can be listed, and each URL must end in {ALERTMANAGER_PATH}")
    if not has_credentials:
        return text, None
    return naming(" ".join(map(str, addresses)), name), CredentialsRequest(name, text)


def is_alertmanager(url: URL) -> bool:
    return url.path.rstrip("/").endswith(ALERTMANAGER_PATH)


def naming(address: str, name: str) -> str:
    return f"{address}{_MARKER}{name}"


def name_in(setting: str) -> str | None:
    return setting.partition(_MARKER)[2] or None


def address_of(setting: str) -> str:
    return setting.partition(_MARKER)[0]


def place_of(actuator: str) -> str:
    """The same for all settings of one actuator, whatever their credentials, and veiled or not."""
    address = address_of(actuator)
    try:
        return str(_veiled(parse_http_url(address, "actuator")))
    except InvalidInput:  # Such as Kubernetes.
        return address


def keep(folder: Path, credentials: CredentialsRequest) -> None:
    """A name is never used for other content, so a file that exists is a person's, or already right."""
    path = _path(folder, credentials.name)
    if not path.exists():
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_file(path, credentials.url.encode() + b"\n")


def read(folder: Path, name: str) -> CredentialsRequest:
    path = _path(folder, name)
    try:
        return CredentialsRequest(name, path.read_text(errors="replace").strip())
    except OSError as error:
        raise InvalidInput(f"cannot read {path}: {error.strerror}") from None


def resolve(folder: Path, setting: str) -> URL:
    """The URL to call, with its credentials. Raises `InvalidInput` if their file is missing or wrong."""
    return resolve_all(folder, setting)[0]


def resolve_all(folder: Path, setting: str) -> list[URL]:
    """The same, for a setting that may list several."""
    addresses, name = _parse(address_of(setting), "setting's"), name_in(setting)
    if name is None:
        return addresses
    urls = _parse(read(folder, name).url, name)
    if len(urls) != len(addresses) or any(
        _address(address) not in (_address(url), url.origin(), _veiled(url))
        for url, address in zip(urls, addresses, strict=True)
    ):
        raise InvalidInput(f"{_path(folder, name)} must hold {address_of(setting)}, with its credentials")
    return urls


def _parse(text: str, role: str) -> list[URL]:
    return [parse_http_url(one, role) for one in _BETWEEN_URLS.split(text)]


def _address(url: URL) -> URL:
    return url.with_user(None).with_query(None).with_fragment(None)


def _veiled(url: URL) -> URL:
    address = _address(url)
    if _VEIL.fullmatch(address.path):
        return address
    return address.with_path(f"/~{hashlib.sha256(address.raw_path.encode()).hexdigest()[:8]}")


def _path(folder: Path, name: str) -> Path:
    if not _NAME.fullmatch(name):
        raise InvalidInput(f"{name[:80]!r} is not a name for credentials")
    return folder / "secrets" / name
