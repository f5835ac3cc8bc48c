"""Load a kubeconfig's current context with the client library, and add what the library leaves out.

Only the named file is read: there is no default, no search and no in-cluster address.
"""

import asyncio
import base64
import contextlib
import copy
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, NamedTuple
from urllib.parse import quote

import msgspec
from kubernetes_asyncio.client import Configuration
from kubernetes_asyncio.config import ConfigException, kube_config
from ruamel.yaml.error import YAMLError

from galewatch.actuators.kubernetes.plugin import Plugin
from galewatch.errors import InvalidInput
from galewatch.policy.parse import load_yaml

PLUGIN_TIMEOUT_S = 30.0
SKIP_VERIFY = "insecure-skip-tls-verify"

_HttpUrl = Annotated[str, msgspec.Meta(pattern="^https?://[^/]")]


class _Cluster(msgspec.Struct, rename="kebab"):
    server: _HttpUrl  # Without one, the library would call localhost.
    proxy_url: _HttpUrl | None = None
    insecure_skip_tls_verify: bool | str = False

    def skips_verification(self) -> bool:
        """kubectl reads YAML 1.1, in which `no` is false. Here it is a string, and so would be true."""
        word = str(self.insecure_skip_tls_verify).lower()
        if word not in ("true", "yes", "y", "on", "false", "no", "n", "off"):
            raise ValueError(f"{SKIP_VERIFY} must be true or false")
        return word in ("true", "yes", "y", "on")


class _User(msgspec.Struct, rename="kebab"):
    exec: Plugin | None = None
    as_user: str = msgspec.field(default="", name="as")
    as_uid: str = ""
    as_groups: list[str] | None = None
    as_user_extra: dict[str, list[str]] | None = None

    def impersonation(self) -> list[tuple[str, str]]:
        """The library ignores these fields, and would act with the credential's own rights."""
        headers = [("Impersonate-User", self.as_user), ("Impersonate-Uid", self.as_uid)]
        headers += [("Impersonate-Group", group) for group in self.as_groups or ()]
        for key, values in (self.as_user_extra or {}).items():
            headers += [(f"Impersonate-Extra-{quote(key, safe='')}", value) for value in values]
        return [(name, value) for name, value in headers if value]


@dataclass(frozen=True, repr=False)
class Kubeconfig:
    path: Path
    cluster: dict[str, Any]
    user: dict[str, Any]
    plugin: Plugin | None
    namespace: str
    impersonation: list[tuple[str, str]]

    async def log_in(self) -> "Login":
        """Read the credentials, or run their plugin. Raises `InvalidInput`."""
        configuration, cluster, user = Configuration(), dict(self.cluster), copy.deepcopy(self.user)
        with contextlib.ExitStack() as files:
            try:
                async with asyncio.timeout(PLUGIN_TIMEOUT_S):
                    if self.plugin:
                        del user["exec"]
                        user |= await self.plugin.credentials(self.path.parent)
                    _move_to_files(cluster, files)
                    _move_to_files(user, files)
                    await _loader(self.path, cluster, user).load_and_set(configuration)
            except TimeoutError as error:
                raise InvalidInput(f"kubeconfig {self.path}: its credential plugin did not answer") from error
            except Exception as error:  # The library passes on whatever an identity provider causes.
                raise InvalidInput(f"kubeconfig {self.path}: {error}") from error
            # A token file may end in a newline.
            configuration.api_key = {name: token.strip() for name, token in configuration.api_key.items()}
            # The server would take the caller for anonymous, and its 403 would fail the action for good.
            if "tokenFile" in user and not configuration.api_key.get("BearerToken", "").removeprefix(
                "Bearer"
            ):
                raise InvalidInput(f"kubeconfig {self.path}: its tokenFile is empty")
            # Python 3.13 demands certificate extensions that older cluster authorities lack.
            configuration.disable_strict_ssl_verification = True
            configuration.trust_env = False  # Only the file names a proxy or a password.
            return Login(self, configuration, files.pop_all().close)


class Login(NamedTuple):
    kubeconfig: Kubeconfig
    configuration: Configuration
    close: Callable[[], None]
    """Frees the files that `configuration` names."""


def read_kubeconfig(path: Path) -> Kubeconfig:
    """Read and check the file, without running a plugin. Raises `InvalidInput`."""
    try:
        content = msgspec.convert(load_yaml(path.read_bytes()), dict[str, Any])
        context = _named(content, "context", content.get("current-context"))
        cluster = _named(content, "cluster", context.get("cluster"))
        user = _named(content, "user", context.get("user"))
        cluster[SKIP_VERIFY] = msgspec.convert(cluster, _Cluster).skips_verification()
        if cluster[SKIP_VERIFY] and cluster.keys() & {"certificate-authority", "certificate-authority-data"}:
            raise ValueError(f"it names a certificate authority, and {SKIP_VERIFY} would ignore that")
        fields = msgspec.convert(user, _User)
        files = [user.get(key) for key in ("tokenFile", "client-certificate", "client-key")]
        for name in filter(None, [*files, cluster.get("certificate-authority")]):
            (path.parent / name).open("rb").close()  # Find an unreadable file now, and not in an incident.
        if "tokenFile" in user:
            user.pop("token", None)  # As in kubectl, the one that can rotate wins.
        _loader(path, cluster, user)
    except (YAMLError, RecursionError) as error:  # Its message quotes the file, which holds secrets.
        raise InvalidInput(f"kubeconfig {path}: it is not valid YAML") from error
    except KeyError as error:
        raise InvalidInput(f"kubeconfig {path}: the field {error} is missing") from error
    except (OSError, TypeError, ValueError, ConfigException, msgspec.ValidationError) as error:
        raise InvalidInput(f"kubeconfig {path}: {error}") from error
    namespace = str(context.get("namespace") or "default")
    return Kubeconfig(path, cluster, user, fields.exec, namespace, fields.impersonation())


def _move_to_files(section: dict[str, Any], files: contextlib.ExitStack) -> None:
    """TLS takes keys only from files. The library would leave one on the disk, and open, for each new key.

    These have no name, so they go when they are closed, however the process ends.
    """
    for key in "certificate-authority", "client-certificate", "client-key":
        if data := section.pop(f"{key}-data", None):
            file = files.enter_context(tempfile.TemporaryFile(buffering=0))  # noqa: SIM115
            file.write(base64.b64decode(data))
            section[key] = f"/dev/fd/{file.fileno()}"


def _loader(path: Path, cluster: dict[str, Any], user: dict[str, Any]) -> kube_config.KubeConfigLoader:
    content = {
        "current-context": "only",
        "contexts": [{"name": "only", "context": {"cluster": "only", "user": "only"}}],
        "clusters": [{"name": "only", "cluster": cluster}],
        "users": [{"name": "only", "user": user}],
    }
    return kube_config.KubeConfigLoader(content, config_base_path=str(path.parent))


def _named(content: dict[str, Any], section: str, name: object) -> dict[str, Any]:
    """An empty field is left out. The library would let it hide another, such as an authority's file."""
    for entry in content.get(f"{section}s") or ():
        if entry["name"] == name and isinstance(entry[section], dict):
            return {key: value for key, value in entry[section].items() if value not in (None, "")}
    raise ValueError(f"the {section} {name!r} is not defined")
