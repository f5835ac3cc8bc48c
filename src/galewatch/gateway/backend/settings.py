"""The cluster's settings, such as its actuators, receivers, reasoner, archive and the inventory's source.

They live in the log. `cluster.json` holds only those that a new cluster is founded with.
"""

import contextlib
import math
import re
import secrets
from pathlib import Path

import msgspec
from yarl import URL

from galewatch.actuators import credentials, rate_setting
from galewatch.actuators.api import CredentialsRequest
from galewatch.actuators.open import check_kubeconfig, kubeconfig_in
from galewatch.actuators.receivers import setting as receiver
from galewatch.cluster.config import Cluster, LocalMachine, ReasonerSettings
from galewatch.discovery.open import check_source
from galewatch.errors import InvalidInput
from galewatch.gate.records import SettingName, role_of
from galewatch.gate.state import sites
from galewatch.gate.state.controls import Controls, check_tenants
from galewatch.gate.state.served_kinds import check_kinds
from galewatch.gate.state.sites import SiteFields
from galewatch.gateway.backend import sign_on
from galewatch.ingest import site_match
from galewatch.json_text import decode_written
from galewatch.log.archive.archive import check_address
from galewatch.log.ledger import retention
from galewatch.policy.schema import Policy
from galewatch.replica.models import setting as reasoner
from galewatch.trouble import Trouble

VALUE_MAX = 4096
HEAL_AFTER, NEVER = "heal_after_s", "off"
HEAL_AFTER_S, HEAL_AFTER_S_MIN, HEAL_AFTER_S_MAX = 300, 10, 30 * 86400
_ONCE_THE_DEFAULT = ReasonerSettings(error=0.05)
"""Up to 0.5.0, `cluster.json` had this where nobody had chosen a reasoner."""


class _TypedSite(msgspec.Struct, forbid_unknown_fields=True):
    """A site as a person writes it."""

    inventory: str | None = None
    prometheus: str | None = None
    actuator: str | None = None
    match: str | list[str] | None = None


def value_max(name: SettingName) -> int:
    return sign_on.CHARACTERS_MAX if name == sign_on.SETTING else VALUE_MAX


def check_any(
    name: SettingName, value: str, policy: Policy, tag: str
) -> tuple[str, list[CredentialsRequest]]:
    """As `check`, but it also takes a site, each of whose URLs may have credentials."""
    if role_of(name) != sites.ROLE:
        text, secret = check(name, value, policy, tag)
        return text, [secret] if secret else []
    try:
        typed = decode_written(value.encode(), _TypedSite)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InvalidInput(
            f"a site is a JSON object with any of inventory, prometheus, actuator and match: {error}"
        ) from None
    fields, taken = dict[str, str](), list[CredentialsRequest]()
    for field, given in msgspec.structs.asdict(typed).items():
        if given is not None:
            text = given if isinstance(given, str) else msgspec.json.encode(given).decode()
            fields[field], secret = check(field, text, policy, tag)
            if secret:  # A file's name has room for only one letter of the field's.
                taken.append(CredentialsRequest(f"{name}-{tag}{field[0]}", secret.url))
                fields[field] = credentials.naming(credentials.address_of(fields[field]), taken[-1].name)
    match = site_match.parsed(fields.pop("match", None))
    return msgspec.json.encode(SiteFields(**fields, match=match)).decode(), taken


def check_source_url(
    name: SettingName, text: str, taken: list[CredentialsRequest], controls: Controls, folder: Path
) -> None:
    """Refuses a source that another site has, where only the URLs' credentials could tell them apart."""
    if role_of(name) == sites.ROLE:
        site, new = sites.name_in(name), sites.fields_in(text)
    elif name == "inventory":
        site, new = "", SiteFields(text, match=controls.site("").match)
    else:
        return
    urls = [secret.url for secret in taken if secret.name == credentials.name_in(new.inventory or "")]
    for other in controls.all_sites if urls else ():
        is_alike = credentials.address_of(other.inventory or "") == credentials.address_of(
            new.inventory or ""
        )
        if is_alike and other.name != site and other.match == new.match:
            theirs = credentials.resolve(folder, other.inventory or "")
            if theirs.with_password(None) == URL(urls[0]).with_password(None):
                raise sites.same_source(other.name)


def check(name: SettingName, value: str, policy: Policy, tag: str) -> tuple[str, CredentialsRequest | None]:
    """The text to log, and any credentials that were taken out of it. `tag` goes into their file's name."""
    if role_of(name) in (
        "reasoner",
        "receiver",
        "match",
        sign_on.SETTING,
    ):  # JSON, which may come from a file with several lines.
        value = re.sub(r"[\r\n\t]+", " ", value.removeprefix("\ufeff"))
    if not 0 < len(value) <= value_max(name) or not value.isprintable():
        raise InvalidInput(f"the {name} must be 1 to {value_max(name)} printable characters")
    if name == "reasoner":
        return reasoner.check(value, f"{name}-{tag}")
    if role_of(name) == "receiver":
        return receiver.check(value, f"{name}-{tag}")
    if name == sign_on.SETTING:
        return sign_on.checked(value), None
    if name == site_match.SETTING:
        return site_match.checked(value), None
    if role_of(name) == rate_setting.ROLE:
        return f"{rate_setting.rate_in(value):g}", None
    if name == HEAL_AFTER:
        return value if _seconds_until_healing(value) == math.inf else f"{float(value):.12g}", None
    if name == "console":
        return receiver.check_console(value), None
    if name == retention.SETTING:
        return str(retention.seconds_in(value)), None
    if name == "archive":
        check_address(value)
        return value, None
    if name == "prometheus" and re.search("/api/v1(/|$)", value.partition("?")[0]):
        raise InvalidInput("the prometheus must be the server's base address, without /api/v1")
    if name == "inventory" and not _is_http(value):
        check_source(value)
        return value, None
    if role_of(name) == "actuator" and (path := kubeconfig_in(value)):
        check_kubeconfig(path)
        check_kinds({name: value}.get, policy)
        return value, None
    if role_of(name) == "actuator" and not _is_http(value):
        raise InvalidInput(
            f"the {name} must be an http:// or https:// URL, or kubernetes:///PATH/TO/KUBECONFIG"
        )
    return credentials.split(value, role_of(name), f"{name}-{tag}")


def heal_after_s(controls: Controls) -> float:
    """Returns for how long a member must be lost before it is replaced. That may be infinite."""
    return _seconds_until_healing(controls.setting(HEAL_AFTER) or str(HEAL_AFTER_S))


def _seconds_until_healing(text: str) -> float:
    if text == NEVER:
        return math.inf
    with contextlib.suppress(ValueError):
        if HEAL_AFTER_S_MIN <= float(text) <= HEAL_AFTER_S_MAX:
            return float(text)
    raise InvalidInput(
        f"{HEAL_AFTER} must be {NEVER}, or from {HEAL_AFTER_S_MIN} to {HEAL_AFTER_S_MAX} seconds,"
        f" and {text[:40]!r} is neither"
    )


def prepare(folder: Path, name: SettingName, value: str | None, policy: Policy) -> str | None:
    """For `init`: checks a setting, keeps its credentials in the folder, and gives the text to write down."""
    if value is None:
        return None
    text, taken = check(name, value, policy, secrets.token_hex(4))
    if taken:
        credentials.keep(folder, taken)
    return text


def founding(local_machine: LocalMachine) -> dict[SettingName, str]:
    """What a new cluster's log gets from `cluster.json`. A password written there goes to its own file."""
    settings = _in_file(local_machine.cluster)
    check_tenants([settings.get("actuator")], settings.get("inventory"))
    for name, value in settings.items():
        secret_name, taken = f"{name}-{secrets.token_hex(4)}", None
        if name == "reasoner":
            settings[name], taken = reasoner.check(value, secret_name)
        elif name == "archive":
            check_address(value)
        elif _is_http(value):
            settings[name], taken = credentials.split(value, name, secret_name)
        if taken:
            credentials.keep(local_machine.folder, taken)
    return settings


def differences(cluster: Cluster, controls: Controls) -> list[Trouble]:
    """Where the log's settings may not be what a person thinks, as after an edit of `cluster.json`."""
    found = []
    error, at_init = (
        _error_in(text) for text in (controls.setting("reasoner"), controls.founded_with.get("reasoner"))
    )
    if error and not at_init:
        summary = (
            f"The reasoner errs on purpose in {error:.0%} of its calls. Unless this is a benchmark,"
            " run `galewatch settings set reasoner` again with no `error`."
        )
        found.append(Trouble("reasoner_errs", summary))
    for name, written in _in_file(cluster).items():
        if name == "reasoner" and cluster.reasoner == _ONCE_THE_DEFAULT:
            continue
        logged = controls.setting(name) or (
            reasoner.as_text(ReasonerSettings()) if name == "reasoner" else ""
        )
        here, there, at_first = (
            _shown(name, v) for v in (written, logged, controls.founded_with.get(name, ""))
        )
        if here not in (there, at_first):
            summary = (
                f"cluster.json's {name} ({here}) is ignored. The cluster's is "
                f"{there or 'unset'}: change it with `galewatch settings set {name}`, "
                "or take it out of the file."
            )
            found.append(Trouble(f"{name}_in_file", summary))
    return found


def _in_file(cluster: Cluster) -> dict[SettingName, str]:
    written: dict[SettingName, str | None] = {
        "actuator": cluster.actuator,
        "pager": cluster.pager,
        "reasoner": None if cluster.reasoner == ReasonerSettings() else reasoner.as_text(cluster.reasoner),
        "archive": cluster.archive,
        "inventory": cluster.inventory,
        "prometheus": cluster.prometheus or None,
    }
    return {name: value for name, value in written.items() if value}


def _shown(name: SettingName, value: str) -> str:
    try:
        if name == "reasoner":
            return reasoner.shown(value)
        logged = credentials.split(value, name, "x")[0] if _is_http(value) else value
        return credentials.place_of(logged) if name == "actuator" else credentials.address_of(logged)
    except InvalidInput:
        return "not a valid URL"


def _is_http(value: str) -> bool:
    return value.lower().startswith(("http://", "https://"))


def _error_in(setting: str | None) -> float:
    return reasoner.parse(setting).error
