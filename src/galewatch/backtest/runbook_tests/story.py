"""Reads a test's file into a story, and refuses one that could pass on nothing."""

import contextlib
import dataclasses
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

import msgspec
import promql_parser
from msgspec.structs import replace
from ruamel.yaml.error import YAMLError

from galewatch.backtest.runbook_tests.readers import direct_readers, lacking_metric, querying_readers
from galewatch.backtest.runbook_tests.values import Value, expand
from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event, parse_time
from galewatch.ingest.series import NAME
from galewatch.policy.folder import is_test, read_policy_text
from galewatch.policy.inventory import Inventory, parse_inventory
from galewatch.policy.parse import load_yaml, parse_policy, with_advice
from galewatch.policy.promql_text import metric_of, parsed
from galewatch.policy.schema import Policy, Signal
from galewatch.policy.sites.names import prefix_of
from galewatch.policy.sites.patches import check_patch, with_site_labels
from galewatch.policy.sites.replacing import as_inventory, as_patch
from galewatch.policy.sites.stand_ins import STAND_IN
from galewatch.policy.source_labels import SHOWN_SITE
from galewatch.times import duration_s

STORY_S_MAX = 366 * 86400.0
Result = Literal["done", "failed"]


class _Fields(msgspec.Struct, forbid_unknown_fields=True, kw_only=True):
    """Every scalar is read as the text that was written, since `0x10` means eleven zeros here."""


class _Series(_Fields):
    values: str
    series: str | None = None
    site: str = ""
    signal: str | None = None
    host: str | None = None
    tenant: str | None = None
    service: str | None = None
    instance: str | None = None
    labels: dict[str, str] | None = None


class _Expectation(_Fields):
    at: str
    actions: list[str] | None = None
    pages: list[str] | None = None


class _File(_Fields):
    inventory: str | dict[str, Any]
    series: list[_Series]
    expect: list[_Expectation]
    policy: str = "."
    sites: list[str] | None = None
    interval: str = "1m"
    start: str = "2024-01-01T00:00:00Z"
    results: dict[str, Result] = {}


@dataclass(frozen=True)
class SignalValues:
    """A signal's own values. `event` has the signal's name, the subject and the labels."""

    event: Event
    values: list[Value]


@dataclass(frozen=True)
class MetricValues:
    """A series as Prometheus would scrape it. The labels include its name."""

    labels: dict[str, str]
    values: list[Value]
    site: str
    queries: set[str]
    """The signals whose queries read it."""


@dataclass(frozen=True)
class Expectation:
    at: str
    at_s: float
    actions: list[str] | None
    pages: list[str] | None


@dataclass(frozen=True)
class Story:
    policy: Policy
    """A signal whose values the story gives is a plain one here, with no query, metric or rate."""
    inventory: Inventory
    start: float
    interval_s: float
    signals: list[SignalValues]
    metrics: list[MetricValues]
    unread: list[MetricValues]
    """The series that the policy does not read."""
    results: dict[str, Result]
    expectations: list[Expectation]
    """In the order of their times."""

    def ms_of(self, step: int) -> int:
        """Returns the time of each series' value at this place, in Unix milliseconds."""
        return round(1000 * (self.start + step * self.interval_s))


def find_tests(path: Path) -> list[Path]:
    """Returns the file itself, or the tests in a folder and its subfolders that are not hidden."""
    if not path.is_dir():
        return [path]
    visible = (file for file in path.rglob("*") if "/." not in f"/{file.relative_to(path)}")
    if not (tests := sorted(filter(is_test, visible))):
        raise InvalidInput(f"{path} has no test: it needs a file named *.test.yaml")
    return tests


def read_story(file: Path) -> Story:
    text = file.read_bytes()
    try:
        fields = msgspec.convert(load_yaml(text, as_text=True), _File)
    except YAMLError as error:
        raise InvalidInput(with_advice(error, text)) from None
    except msgspec.ValidationError as error:
        raise InvalidInput(str(error)) from None
    declared = parse_policy(read_policy_text(file.parent / fields.policy))
    inventory = _inventory(file, text, fields.inventory)
    with _naming("sites"):
        sites = _sites(inventory, fields.sites)
        check_patch(labelled := with_site_labels(as_patch(inventory), sites), sites)
        inventory = as_inventory(labelled)
    with _naming("interval"):
        if not 0.001 <= (interval_s := _duration(fields.interval)) <= STORY_S_MAX:
            raise InvalidInput("it must be from a millisecond to a year")
    with _naming("start"):
        if not 86400 <= (start := parse_time(fields.start)) < 1e10:
            raise InvalidInput("it must be a time after 1970, such as 2024-01-01T00:00:00Z")
    if not fields.series:
        raise InvalidInput("series: it has none, so nothing could happen")
    if unknown := fields.results.keys() - declared.actions.keys():
        raise InvalidInput(f"results: the policy has no kind of action {min(unknown)!r}")
    given = {series.signal for series in fields.series}
    plain = {
        name: Signal(signal.about, signal.role) for name, signal in declared.signals.items() if name in given
    }
    scrape_s = declared.scrape_interval_s or interval_s
    policy = replace(declared, signals=declared.signals | plain, scrape_interval_s=scrape_s)
    signals, scraped = list[SignalValues](), dict[int, MetricValues]()
    for number, series in enumerate(fields.series):
        with _naming(f"series[{number}]"):
            if series.site and series.site not in sites:
                raise InvalidInput(f"there is no site {series.site!r}: list it in `sites`")
            if series.series is None:
                signals.append(_signal_values(series, policy))
            else:
                scraped[number] = _metric_values(series, series.series)
    metrics, unread = list[MetricValues](), list[MetricValues]()
    for number, metric in scraped.items():
        at_its_site = {other.labels[NAME] for other in scraped.values() if other.site == metric.site}
        with _naming(f"series[{number}]"):
            queries = _queries_that_read(metric.labels[NAME], at_its_site, policy, declared)
        if queries is None:
            unread.append(metric)
        else:
            metrics.append(dataclasses.replace(metric, queries=queries))
    events = (repr(given.event) for given in signals)
    _refuse_repeats([*events, *(repr((metric.site, metric.labels)) for metric in metrics)])
    expectations = _expectations(fields.expect, policy, inventory)
    return Story(policy, inventory, start, interval_s, signals, metrics, unread, fields.results, expectations)


@contextlib.contextmanager
def _naming(place: str) -> Iterator[None]:
    try:
        yield
    except InvalidInput as error:
        raise InvalidInput(f"{place}: {error}") from None


def _duration(text: str) -> float:
    """Takes the command line's durations, such as `90` and `1.5h`, and Prometheus's, such as `1h30m`."""
    if (seconds := duration_s(text)) is not None:
        return seconds
    try:
        return promql_parser.parse_duration(text).total_seconds()
    except (ValueError, OverflowError):
        raise InvalidInput(f"{text!r} is not a duration, such as 90s, 15m or 1h30m") from None


def _inventory(file: Path, text: bytes, given: str | dict[str, Any]) -> Inventory:
    if isinstance(given, str):
        return parse_inventory((file.parent / given).read_bytes())
    typed = load_yaml(text)
    assert isinstance(typed, dict)
    return parse_inventory(msgspec.json.encode(typed["inventory"]))


def _sites(inventory: Inventory, listed: list[str] | None) -> set[str]:
    """By default they are those whose prefix and label a subject has, as `inventory show` prints them."""
    subjects = [subject for subjects in as_patch(inventory).items().values() for subject in subjects]
    prefixes = [(subject.id.split("/")[0], subject) for subject in subjects if "/" in subject.id]
    if listed is None:
        return {first for first, subject in prefixes if subject.labels.get(SHOWN_SITE) == first}
    if empty := set(listed) - {first for first, _ in prefixes}:
        raise InvalidInput(f"no id of the inventory begins with {prefix_of(min(empty))!r}")
    return set(listed)


def _signal_values(series: _Series, policy: Policy) -> SignalValues:
    if series.signal is None:
        raise InvalidInput("give `signal`, with its subject, or `series`")
    if (signal := policy.signals.get(series.signal)) is None:
        raise InvalidInput(f"the policy has no signal {series.signal!r}")
    if signal.is_of_site and (series.service or series.host or series.tenant):
        raise InvalidInput(f"{series.signal} is about a site, so give it no subject but `site`")
    names = series.service, series.host, STAND_IN if signal.is_of_site else series.tenant
    service, host, tenant = (name and prefix_of(series.site) + name for name in names)
    event = Event(0.0, series.signal, service, host, tenant, instance=series.instance)
    event.labels = dict(sorted(series.labels.items())) if series.labels else None
    return SignalValues(event, expand(series.values, are_texts=signal.role == "deploy"))


def _metric_values(series: _Series, text: str) -> MetricValues:
    if series != _Series(values=series.values, series=text, site=series.site):
        raise InvalidInput("`series` names its subject by its labels, so only `values` and `site` go with it")
    node = parsed(text)
    if isinstance(node, promql_parser.VectorSelector) and not (node.offset or node.at):
        matchers = node.matchers.matchers
        labels = {NAME: metric_of(node)} | {matcher.name: matcher.value for matcher in matchers}
        is_exact = all(matcher.op == promql_parser.MatchOp.Equal for matcher in matchers)
        if labels[NAME] and is_exact and len({matcher.name for matcher in matchers}) == len(matchers):
            present = sorted((name, value) for name, value in labels.items() if value)
            return MetricValues(dict(present), expand(series.values), series.site, set())
    raise InvalidInput(f'{text!r} is not a series, such as node_load1{{instance="h1:9100"}}')


def _queries_that_read(metric: str, given: set[str], policy: Policy, declared: Policy) -> set[str] | None:
    """Returns None if the policy has no use for the metric, and raises if this test keeps it from its use."""
    queries = querying_readers(metric, policy)
    lacking = {name: lacking_metric(policy.signals[name].query or "", given) for name in sorted(queries)}
    answered = {name for name in queries if not lacking[name]}
    if answered or direct_readers(metric, policy) or metric == "up":
        return answered
    for name, other_metric in lacking.items():
        raise InvalidInput(f"the query of {name} has no answer without a series of {other_metric}")
    if replaced := querying_readers(metric, declared) | direct_readers(metric, declared):
        raise InvalidInput(f"{metric} would feed {min(replaced)}, whose values this test gives by `signal`")
    return None


def _refuse_repeats(names: list[str]) -> None:
    if len(set(names)) < len(names):
        raise InvalidInput("series: two have the same name, subject and labels")


def _expectations(listed: list[_Expectation], policy: Policy, inventory: Inventory) -> list[Expectation]:
    if not listed:
        raise InvalidInput("expect: it has nothing to check")
    hosts, tenants, services = inventory.hosts, inventory.tenants, inventory.services
    ids = {
        "host": {host.id for host in hosts},
        "tenant": {tenant.id for tenant in tenants},
        "service": {service.id for service in services},
    }
    expectations = []
    for number, expected in enumerate(listed):
        with _naming(f"expect[{number}]"):
            if expected.actions is None and expected.pages is None:
                raise InvalidInput("it has nothing to check: give `actions` or `pages`")
            if (at_s := _duration(expected.at)) > STORY_S_MAX:
                raise InvalidInput("at: a story may last a year at most")
            actions = expected.actions and [_action(text, policy, ids) for text in expected.actions]
            expectations.append(Expectation(expected.at, at_s, actions, expected.pages))
    return sorted(expectations, key=lambda expectation: expectation.at_s)


def _action(text: str, policy: Policy, ids: dict[str, set[str]]) -> str:
    if len(words := text.split(maxsplit=1)) != 2:
        raise InvalidInput(f"actions: {text!r} is not `KIND TARGET`")
    kind, target = words[0], words[1].strip()
    if (action := policy.actions.get(kind)) is None:
        raise InvalidInput(f"actions: the policy has no kind of action {kind!r}")
    if target not in ids[action.target]:
        raise InvalidInput(f"actions: the inventory has no {action.target} {target!r}")
    return f"{kind} {target}"
