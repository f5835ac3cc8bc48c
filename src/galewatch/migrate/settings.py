"""From the settings in each machine's `cluster.json` to one set for the cluster."""

import asyncio
import contextlib
import hmac
from collections import Counter
from dataclasses import dataclass

import msgspec

from galewatch.actuators import credentials
from galewatch.cluster.config import Machine, Port, Site
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate.records import SettingName
from galewatch.migrate.start import POLL_S, SETTINGS, Written
from galewatch.wire.link import Link

_NAMES: tuple[SettingName, ...] = "actuator", "pager", "reasoner", "archive"
PATIENCE_S = 4.0
"""How long a machine may start after the first three, and still have its file compared."""


@dataclass
class Settings:
    values: dict[SettingName, str]
    """What most machines had."""
    disputes: dict[SettingName, str]
    """For each on which they disagree: who had what."""
    compared: frozenset[str] = frozenset()
    """The machines that were up to say what they had."""
    only_actuator: str | None = None
    """The actuator, if they all called the same one, whatever its password."""


async def ask_everyone(site: Site) -> dict[str, Written]:
    async def ask(machine: Machine) -> None:
        with contextlib.closing(Link(site, machine, Port.SUPERVISOR)) as link:
            while machine.name not in answers:
                try:
                    answers[machine.name] = await link.call(SETTINGS, None, PATIENCE_S)
                except Unavailable:
                    await asyncio.sleep(POLL_S)

    answers = {site.machine.name: msgspec.convert(site.cluster, Written, from_attributes=True)}
    asking = [asyncio.create_task(ask(machine)) for machine in site.cluster.machines]
    for late in (await asyncio.wait(asking, timeout=PATIENCE_S))[1]:
        late.cancel()
    return dict(sorted(answers.items()))


def reconcile(site: Site, answers: dict[str, Written]) -> Settings:
    settings = Settings({}, {}, frozenset(answers))
    for name in _NAMES:
        had = {machine: _text(site, name, written) for machine, written in answers.items()}
        if usual := Counter(had.values()).most_common(1)[0][0]:
            settings.values[name] = usual
        if len(set(had.values())) > 1:
            settings.disputes[name] = "; ".join(f"{who} has {text or 'none'}" for who, text in had.items())
        if name == "actuator" and len({credentials.address_of(text) for text in had.values() if text}) == 1:
            settings.only_actuator = usual or max(had.values())
    return settings


def _text(site: Site, name: SettingName, written: Written) -> str:
    """As the log will hold it. Credentials go into a file, whose name gives nothing away."""
    if name == "reasoner":
        return msgspec.json.encode(written.reasoner).decode()
    value: str = getattr(written, name) or ""
    if name == "archive" or not value.lower().startswith(("http://", "https://")):
        return value
    tag = hmac.digest(site.cluster.secret.encode(), value.encode(), "sha256")[:4].hex()
    try:
        text, taken = credentials.split(value.partition("#")[0], name, f"{name}-{tag}")
    except InvalidInput:
        return ""  # 0.4.0 could not call it either, and `status` names the file.
    if taken:
        credentials.keep(site.folder, taken)
    return text
