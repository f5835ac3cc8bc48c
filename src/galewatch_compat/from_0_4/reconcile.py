"""From the settings of each machine of 0.4.0 to one set for the cluster."""

import hmac
from collections import Counter
from dataclasses import dataclass

import msgspec

from galewatch.actuators import credentials
from galewatch.cluster.config import LocalMachine
from galewatch.errors import InvalidInput
from galewatch_compat.from_0_4.old_settings import Written

_NAMES = "actuator", "pager", "reasoner", "archive"


@dataclass
class Settings:
    values: dict[str, str]
    """What most machines had."""
    disputes: dict[str, str]
    """For each on which they disagree: who had what."""
    compared: frozenset[str] = frozenset()
    """The machines that were up to say what they had."""
    only_actuator: str | None = None
    """The actuator, if they all called the same one, whatever its password."""


def reconcile(local_machine: LocalMachine, answers: dict[str, Written]) -> Settings:
    settings = Settings({}, {}, frozenset(answers))
    for name in _NAMES:
        had = {machine: _text(local_machine, name, written) for machine, written in answers.items()}
        if usual := Counter(had.values()).most_common(1)[0][0]:
            settings.values[name] = usual
        if len(set(had.values())) > 1:
            settings.disputes[name] = "; ".join(f"{who} has {text or 'none'}" for who, text in had.items())
        if name == "actuator" and len({credentials.address_of(text) for text in had.values() if text}) == 1:
            settings.only_actuator = usual or max(had.values())
    return settings


def _text(local_machine: LocalMachine, name: str, written: Written) -> str:
    """As the log will hold it. Credentials go into a file, whose name gives nothing away."""
    if name == "reasoner":
        return msgspec.json.encode(written.reasoner).decode()
    value: str = getattr(written, name) or ""
    if name == "archive" or not value.lower().startswith(("http://", "https://")):
        return value
    tag = hmac.digest(local_machine.cluster.secret.encode(), value.encode(), "sha256")[:4].hex()
    try:
        text, taken = credentials.split(value.partition("#")[0], name, f"{name}-{tag}")
    except InvalidInput:
        return ""  # 0.4.0 could not call it either, and `status` names the file.
    if taken:
        credentials.keep(local_machine.folder, taken)
    return text
