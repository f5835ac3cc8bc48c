"""Read a kubeconfig's current context. Only the named file is read: there is no default and no search."""

import ssl
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from ruamel.yaml import YAML
from ruamel.yaml.error import YAMLError
from yarl import URL

from galewatch.actuators.http import parse_http_url
from galewatch.errors import InvalidInput


class _Cluster(msgspec.Struct, rename="kebab"):
    server: str
    certificate_authority: str | None = None
    certificate_authority_data: bytes | None = None


class _User(msgspec.Struct, rename="kebab"):
    token: str | None = None
    token_file: str | None = msgspec.field(default=None, name="tokenFile")
    client_certificate: str | None = None
    client_certificate_data: bytes | None = None
    client_key: str | None = None
    client_key_data: bytes | None = None


class _Context(msgspec.Struct):
    cluster: str
    user: str
    namespace: str = "default"


class _Named(msgspec.Struct):
    name: str
    cluster: _Cluster | None = None
    user: _User | None = None
    context: _Context | None = None


class _File(msgspec.Struct, rename="kebab"):
    current_context: str
    clusters: list[_Named]
    users: list[_Named]
    contexts: list[_Named]


@dataclass(frozen=True)
class Kubeconfig:
    server: URL
    tls: ssl.SSLContext
    namespace: str
    token: str | Path | None = field(repr=False)

    def headers(self) -> dict[str, str]:
        """A token file is read each time, because service account tokens rotate."""
        token = self.token.read_text().strip() if isinstance(self.token, Path) else self.token
        return {"Authorization": f"Bearer {token}"} if token else {}


def load_kubeconfig(path: Path) -> Kubeconfig:
    try:
        return _resolve(
            msgspec.convert(YAML(typ="safe", pure=True).load(path.read_bytes()), _File), path.parent
        )
    except (OSError, ValueError, YAMLError, msgspec.ValidationError, InvalidInput) as error:
        raise InvalidInput(f"kubeconfig {path}: {error}") from error


def _resolve(file: _File, folder: Path) -> Kubeconfig:
    def pem(inline: bytes | None, name: str | None) -> bytes:
        return inline or ((folder / name).read_bytes() if name else b"")

    context = next((each.context for each in file.contexts if each.name == file.current_context), None)
    if context is None:
        raise InvalidInput(f"the current context, {file.current_context!r}, is not defined")
    cluster = next((each.cluster for each in file.clusters if each.name == context.cluster), None)
    user = next((each.user for each in file.users if each.name == context.user), None)
    if cluster is None or user is None:
        raise InvalidInput(f"cluster {context.cluster!r} and user {context.user!r} must both be defined")

    authority = pem(cluster.certificate_authority_data, cluster.certificate_authority)
    tls = ssl.create_default_context(cadata=authority.decode() or None)
    token = folder / user.token_file if user.token_file else user.token
    if certificate := pem(user.client_certificate_data, user.client_certificate):
        with tempfile.NamedTemporaryFile() as chain:  # `ssl` loads a key only from a file.
            chain.write(certificate + b"\n" + pem(user.client_key_data, user.client_key))
            chain.flush()
            tls.load_cert_chain(chain.name)
    elif not token:
        raise InvalidInput(
            f"user {context.user!r} needs a token, a tokenFile or a client certificate; plugins are not run"
        )
    config = Kubeconfig(parse_http_url(cluster.server, "API server"), tls, context.namespace, token)
    config.headers()  # Find an unreadable token file now, and not during an incident.
    return config
