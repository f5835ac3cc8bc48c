"""The cluster's `reasoner` setting: checking it, and keeping providers' keys out of it.

A key is given as its URL's password. All the URLs, whole and in order, go into one file of `DIR/secrets`, and
the setting names that file as any other setting does: `https://host/v1#credentials=NAME`.
"""

import os
from importlib.metadata import EntryPoint, entry_points
from pathlib import Path

import msgspec
from msgspec.structs import replace
from yarl import URL

from galewatch.actuators import credentials
from galewatch.actuators.api import CredentialsRequest
from galewatch.actuators.urls import parse_http_url
from galewatch.cluster.config import ZONES, Calls, ModelSettings, ReasonerSettings
from galewatch.errors import InvalidInput
from galewatch.json_text import decode_written

ENTRY_POINTS = "galewatch.reasoners"
PYTHON = "python:"
"""Comes before an entry point's name, in place of a URL."""
REASONER_S_MAX = 3600
OPENAI = "https://api.openai.com/v1"


def parse(text: str | None) -> ReasonerSettings:
    """The JSON of the settings, or just one model's address. Unset, it is the stand-in."""
    if text and text.lower().startswith(("http://", "https://", PYTHON)):
        return with_models((ModelSettings(text),))
    try:
        settings = decode_written((text or "{}").encode(), ReasonerSettings)
        is_unsaid = settings.models and "calls" not in msgspec.json.decode(text or "{}")
        return with_models(settings.models) if is_unsaid else settings
    except (msgspec.DecodeError, RecursionError) as error:
        example = '{"models": [{"url": "https://HOST/v1", "name": "MODEL"}]} or {"median_s": 2, "p99_s": 8}'
        raise InvalidInput(
            f"the reasoner must be a URL, python:NAME, or JSON like {example}: {error}"
        ) from None


def with_models(models: tuple[ModelSettings, ...]) -> ReasonerSettings:
    """A model's calls cost money, and a budget spent on false alarms would be missed in an incident."""
    return ReasonerSettings(calls="thrifty", models=models)


def as_text(settings: ReasonerSettings) -> str:
    """It leaves out what does not apply: the stand-in's fields if there is a model, or else the models."""
    fields = msgspec.structs.asdict(settings)
    unused = ("median_s", "p99_s", "error", "correlation", "seed") if settings.models else ("models",)
    return msgspec.json.encode({name: fields[name] for name in fields if name not in unused}).decode()


def shown(text: str) -> str:
    """With no key, nor the name of a key's file, and the same however the setting was spelt."""
    settings = parse(text)
    urls = (
        one.url if one.url.startswith(PYTHON) else credentials.split(one.url, "reasoner", "x")[0]
        for one in settings.models
    )
    models = (
        replace(one, url=credentials.address_of(url)) for one, url in zip(settings.models, urls, strict=True)
    )
    return as_text(replace(settings, models=tuple(models)))


def from_options(
    urls: list[str], names: list[str], calls: Calls | None, otherwise: ReasonerSettings
) -> ReasonerSettings:
    """Those of a command. One URL may serve several names, and one name several URLs."""
    if names and not urls:
        raise InvalidInput("a model's name needs the URL of its server")
    if len(urls) > 1 and len(names) > 1 and len(urls) != len(names):
        raise InvalidInput(f"{len(urls)} reasoners do not go with {len(names)} models: give one of either")
    names = names or [""]
    count = max(len(urls), len(names)) if urls else 0
    models = tuple(ModelSettings(urls[at % len(urls)], names[at % len(names)]) for at in range(count))
    settings = with_models(models) if models else otherwise
    return replace(settings, calls=calls or settings.calls)


def check(text: str, secret_name: str) -> tuple[str, CredentialsRequest | None]:
    """The text to log, and the credentials that were taken out of it, to be kept under `secret_name`."""
    settings = parse(text)
    if not 0 < settings.median_s <= settings.p99_s <= REASONER_S_MAX:
        raise InvalidInput(f"the reasoner needs 0 < median_s <= p99_s <= {REASONER_S_MAX}")
    if not (0 <= settings.error <= 1 and 0 <= settings.correlation <= 1 and abs(settings.seed) < 2**63):
        raise InvalidInput(
            "the reasoner's error and correlation must be from 0 to 1, and its seed fit 64 bits"
        )
    if len(settings.models) > ZONES:
        raise InvalidInput(f"there are {ZONES} zones, so at most {ZONES} models")
    models, secret_urls = [], []
    for model in settings.models:
        if model.url.startswith(PYTHON):
            entry_point(model)
            models.append(model)
            continue
        url, taken = credentials.split(model.url, "reasoner", secret_name)
        if URL(credentials.address_of(url)).path.rstrip("/").endswith("/chat/completions"):
            raise InvalidInput("give the reasoner's base URL, without /chat/completions")
        models.append(replace(model, url=url))
        secret_urls += [taken.url] if taken else []
    kept = CredentialsRequest(secret_name, "\n".join(secret_urls)) if secret_urls else None
    return as_text(replace(settings, models=tuple(models))), kept


def secret_names(text: str | None) -> list[str]:
    """The files that every machine needs."""
    return list(filter(None, (credentials.name_in(model.url) for model in parse(text).models)))


def entry_point(model: ModelSettings) -> EntryPoint:
    """Only what an installed package declares can be named, so a setting cannot run just any code."""
    name, installed = model.url.removeprefix(PYTHON), entry_points(group=ENTRY_POINTS)
    if name not in installed.names:
        found = ", ".join(sorted(installed.names)) or "none"
        raise InvalidInput(
            f"no installed package has the entry point {name!r} in {ENTRY_POINTS}: found {found}"
        )
    return installed[name]


def url_with_key(folder: Path, settings: ReasonerSettings, place: int, own: ReasonerSettings) -> URL:
    """The URL of the model at this place in the settings, with its key as the password.

    `OPENAI_API_KEY` goes only where the machine's owner has said: to OpenAI, to `OPENAI_BASE_URL`, or to a
    model in `own`, which is from the machine's folder. Otherwise a setting could send it anywhere.
    """
    model = settings.models[place]
    address, name = (
        parse_http_url(credentials.address_of(model.url), "reasoner"),
        credentials.name_in(model.url),
    )
    if name is None:
        trusted = OPENAI, os.environ.get("OPENAI_BASE_URL", ""), *(one.url for one in own.models)
        is_trusted = any(one.startswith("http") and URL(one).origin() == address.origin() for one in trusted)
        return address.with_password(os.environ.get("OPENAI_API_KEY") if is_trusted else None)
    line = sum(credentials.name_in(one.url) == name for one in settings.models[:place])
    for text in credentials.read(folder, name).url.split()[line : line + 1]:
        if (url := parse_http_url(text, "reasoner")).with_user(None).with_query(None) == address:
            return url
    raise InvalidInput(f"line {line + 1} of secrets/{name} must hold {address}, with its key")
