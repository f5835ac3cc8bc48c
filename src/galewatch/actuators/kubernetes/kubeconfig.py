"""Load a kubeconfig's current context with the client library, and add what the library leaves out.

Only the named file is read: there is no default, no search and no in-cluster address.
"""

import asyncio
import copy
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import quote

import msgspec
from kubernetes_asyncio.client import Configuration
from kubernetes_asyncio.config import ConfigException, kube_config
from ruamel.yaml import YAML
from ruamel.yaml.error import YAMLError

from galewatch.errors import InvalidInput

PLUGIN_TIMEOUT_S = 30.0

_HttpUrl = Annotated[str, msgspec.Meta(pattern="^https?://[^/]")]


class _Cluster(msgspec.Struct, rename="kebab"):
    server: _HttpUrl  # Without one, the library would call localhost.
    proxy_url: _HttpUrl | None = None


class _User(msgspec.Struct, rename="kebab"):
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
    content: dict[str, Any]
    namespace: str
    impersonation: list[tuple[str, str]]

    async def log_in(self) -> Configuration:
        """Read the credentials, or run their plugin. Raises `InvalidInput`."""
        configuration = Configuration()
        try:
            async with asyncio.timeout(PLUGIN_TIMEOUT_S):
                await _loader(self.path, copy.deepcopy(self.content)).load_and_set(configuration)
        except TimeoutError as error:
            raise InvalidInput(f"kubeconfig {self.path}: its credential plugin did not answer") from error
        except Exception as error:  # The library passes on whatever a plugin or an identity provider causes.
            # It keeps inline certificates in temporary files, and does not notice if a cleaner deletes them.
            kube_config._cleanup_temp_files()
            raise InvalidInput(f"kubeconfig {self.path}: {error}") from error
        # A token file may end in a newline.
        configuration.api_key = {name: token.strip() for name, token in configuration.api_key.items()}
        # Python 3.13 demands certificate extensions that older cluster authorities lack.
        configuration.disable_strict_ssl_verification = True
        configuration.trust_env = False  # Only the file names a proxy or a password.
        return configuration


def read_kubeconfig(path: Path) -> Kubeconfig:
    """Read and check the file, without running a plugin. Raises `InvalidInput`."""
    try:
        content = msgspec.convert(YAML(typ="safe", pure=True).load(path.read_bytes()), dict[str, Any])
        context = _named(content, "context", content.get("current-context"))
        cluster = _named(content, "cluster", context.get("cluster"))
        user = _named(content, "user", context.get("user"))
        msgspec.convert(cluster, _Cluster)
        impersonation = msgspec.convert(user, _User).impersonation()
        files = [user.get(key) for key in ("tokenFile", "client-certificate", "client-key")]
        for name in filter(None, [*files, cluster.get("certificate-authority")]):
            (path.parent / name).open("rb").close()  # Find an unreadable file now, and not in an incident.
        if (plugin := user.get("exec")) and "/" in plugin["command"]:
            plugin["command"] = str(path.parent / plugin["command"])  # Where kubectl looks for it.
        _loader(path, content)
    except YAMLError as error:  # Its message quotes the file, which holds secrets.
        raise InvalidInput(f"kubeconfig {path}: it is not valid YAML") from error
    except KeyError as error:
        raise InvalidInput(f"kubeconfig {path}: the field {error} is missing") from error
    except (OSError, TypeError, ValueError, ConfigException, msgspec.ValidationError) as error:
        raise InvalidInput(f"kubeconfig {path}: {error}") from error
    return Kubeconfig(path, content, str(context.get("namespace") or "default"), impersonation)


def _loader(path: Path, content: dict[str, Any]) -> kube_config.KubeConfigLoader:
    return kube_config.KubeConfigLoader(content, config_base_path=str(path.parent))


def _named(content: dict[str, Any], section: str, name: object) -> dict[str, Any]:
    for entry in content.get(f"{section}s") or ():
        if entry["name"] == name and isinstance(entry[section], dict):
            found: dict[str, Any] = entry[section]
            return found
    raise ValueError(f"the {section} {name!r} is not defined")
