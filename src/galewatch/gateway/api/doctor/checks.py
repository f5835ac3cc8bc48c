"""Judges what has been gathered, and words each finding with its cause and its remedy. It does no IO."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from galewatch.actuators.credentials import address_of
from galewatch.actuators.receivers import setting as receiver
from galewatch.client.checks import Check, CheckName, check
from galewatch.evidence.conditions.conditions import is_a_pushed_sum, signals_awaited_by_undos
from galewatch.evidence.conditions.heard import LastHeard
from galewatch.gate.records import SettingName, role_of
from galewatch.gate.state.page import Page
from galewatch.gateway.backend.scrapers import ScrapersView, interval_warnings
from galewatch.gateway.backend.unmatched import UnmatchedView
from galewatch.log.ledger.tokens import Grant
from galewatch.matchers import Matcher
from galewatch.policy.schema import Policy, Signal
from galewatch.times import clock

WEEK_S = 7 * 86400
TOKENS_NAMED_MAX = SERVICES_NAMED_MAX = 20
_NOTHING_SCRAPED = ScrapersView()

Values = Mapping[SettingName, str]
"""The settings that are set, as the log has them: without their credentials."""
Probed = Mapping[str, Mapping[SettingName, str | None] | None]
"""By machine: each setting's problem, if it has one. None if the machine's executor did not answer."""


def signals(
    policy: Policy,
    heard: LastHeard,
    strays: UnmatchedView,
    queried: Mapping[str, str],
    now: float,
    pages: Iterable[Page] = (),
    scrapers: ScrapersView = _NOTHING_SCRAPED,
    undated: Mapping[str, float] | None = None,
    unvouched: Iterable[str] = (),
) -> Check:
    """`queried` says what is wrong with the answers to some queries. `undated` is as in `api.UNDATED`.
    The `unvouched` queries sum series that have no `up`."""
    examples = {example.signal: example for example in strays.examples}
    samples = {name: one for name, one in policy.signals.items() if one.role == "sample"}
    problems = [page.summary for page in pages if page.key == "two_clusters" and not page.resolved]
    problems += [warning.summary for warning in interval_warnings(scrapers.without_interval, policy)]
    problems += undated_notices(undated or {})
    pushed_sums = [name for name in signals_awaited_by_undos(policy) if is_a_pushed_sum(policy, name)]
    notes = [
        f"No `up` can vouch for {name}, as with a recording rule that drops `job` and `instance`. A failed"
        " exporter would look like a recovery, so its undos will page and wait for a person. Query a sum of"
        " series that keep those labels, from a store that has their `up`."
        for name in sorted([*unvouched, *pushed_sums])
    ]
    if scrapers.with_targets and not scrapers.has_up and policy.follow_exporters != "always":
        notes.append(
            f"No `up` comes with {', '.join(scrapers.with_targets)}, so an exporter that moves, or an alert"
            " that resolves, will page and undo nothing. Send `up`."
        )
    for name, signal in samples.items():
        if ts := heard.get(name):
            if now - ts > policy.unknown_after_s:
                cause = queried.get(name, "")
                (problems if cause else notes).append(
                    f"{name} was last heard at {clock(ts)}. {cause}".strip()
                )
        elif name in examples:
            cause = f"What is sent matches nothing, such as {examples[name]}: see `unmatched`."
            problems.append(f"{name} has never arrived for any {signal.about} in the inventory. {cause}")
        else:
            problems.append(f"{name} has never arrived. {queried.get(name) or _what_to_send(name, signal)}")
    return check("signals", problems, f"Each sample signal has arrived ({len(samples)} in all).", notes)


def _what_to_send(name: str, signal: Signal) -> str:
    if signal.query:
        return "No answer to its query has been stored yet: see `prometheus`, and wait for its `every_s`."
    what = "texts named" if signal.pattern else "the counter" if signal.rate_s else "the metric"
    subject = "service and its pod or host" if signal.of == "instance" else signal.of
    where = f" and match {', '.join(signal.where)}" if signal.where else ""
    labels = f" with labels that name its {subject}{where}"
    if signal.is_of_site:
        labels = f" with labels that match {', '.join(signal.where)}" if signal.where else ""
    return f"Send {what} {signal.metric or name}{labels}, or change the policy to read what you do send."


def undated_notices(arrivals: Mapping[str, float]) -> list[str]:
    """Words the problems of the services whose rollback is barred by a deploy notice with no time."""
    newest = sorted(arrivals, key=lambda service: (-arrivals[service], service))[:SERVICES_NAMED_MAX]
    problems = [
        f"Services that are not rolled back, because a deploy notice had no time: {len(arrivals):,}. Give"
        " each deploy's log record a `timeUnixNano`. Rollbacks resume once a dated version has served.",
        *(f"{service} had such a notice at {clock(arrivals[service])}." for service in newest),
    ]
    return problems if arrivals else []


def unmatched(view: UnmatchedView, unasked: Sequence[str]) -> Check:
    problems = [
        f"Telemetry matches nothing in the inventory, and is ignored ({view.series:,} series or more)."
        " Add its subjects or their aliases, or mend the senders' labels or the policy's `labels`:",
        *map(str, view.examples),
    ]
    notes = [f"What was sent to {', '.join(unasked)} is not known."] if unasked else []
    return check("unmatched", problems if view.series else [], "No telemetry is unmatched lately.", notes)


def actuators(policy: Policy, values: Values, probed: Probed, needs_default: bool = True) -> Check:
    """The default actuator is not needed if every site has its own."""
    named, users = policy.named_actuators(), defaultdict[str, list[str]](list)
    for kind in policy.actions:
        users[named.get(kind, "actuator")].append(kind)
    unset = [
        f"{name} is not set, so these run only in shadow: {', '.join(kinds)}. {_set(name)}"
        for name, kinds in users.items()
        if name not in values and (needs_default or name != "actuator")
    ]
    its = {name: value for name, value in values.items() if role_of(name) == "actuator"}
    return _answering(
        "actuators",
        unset,
        its,
        probed,
        "The policy has no action." if needs_default else "Each site has its own: see `sites`.",
    )


def prometheus(policy: Policy, values: Values, probed: Probed, any_site_has_one: bool = False) -> Check:
    its = {name: value for name, value in values.items() if name == "prometheus"}
    users = ", ".join(name for name, signal in policy.signals.items() if signal.query)
    unset = [f"prometheus is not set, so these are never queried: {users}. {_set('prometheus')}"]
    if any_site_has_one:
        return _answering("prometheus", [], its, probed, "Only named sites have one: see `sites`.")
    return _answering("prometheus", unset if users and not its else [], its, probed, "No signal has a query.")


def _answering(name: CheckName, unset: list[str], values: Values, probed: Probed, if_unused: str) -> Check:
    """A machine that is down calls nothing, and is the business of `machines`."""
    if not values:
        return check(name, unset, if_unused)
    answers = {machine: its for machine, its in probed.items() if its is not None}
    machines = defaultdict[tuple[str, str], list[str]](list)
    for setting in values:
        for machine, its in answers.items():
            if why := its.get(setting):
                machines[setting, why].append(machine)
    problems = unset + [
        f"{setting} ({address_of(values[setting])}) cannot be used from {', '.join(where)}: {why}."
        f" Mend that server or the way to it, or run `galewatch settings set {setting} URL`."
        for (setting, why), where in machines.items()
    ]
    silent = ", ".join(machine for machine in probed if machine not in answers)
    notes = [f"Not tried from {silent}, where no executor answers."] if silent else []
    if not answers:
        return check(name, [*problems, *notes], "")
    return check(name, problems, f"{len(answers)} machines get an answer from {', '.join(values)}.", notes)


def paging(values: Values) -> Check:
    receivers = {name: receiver.parse(text) for name, text in values.items() if role_of(name) == "receiver"}
    of_pages = {name: one.where for name, one in receivers.items() if one.gets == "pages"}
    get_all = ["pager"] * ("pager" in values)
    get_all += [name for name, where in of_pages.items() if all(map(_matches_every_page, where))]
    problems = [
        f"There is no pager and no receiver of every page, so {'some' if of_pages else 'all'} pages reach"
        " nobody. Run `galewatch settings set pager URL`, or add a receiver of pages with no `where`.",
        *(f"{name} gets only pages that match {', '.join(where)}." for name, where in of_pages.items()),
    ]
    return check("paging", [] if get_all else problems, f"Every page goes to {', '.join(get_all)}.")


def _matches_every_page(text: str) -> bool:
    matcher = Matcher(text)
    return str(matcher) in (f"{matcher.label}=~.*", "page=~.+", "page!=")


def tokens(grants: Iterable[Grant], now: float, with_names: bool) -> Check:
    """One that has expired counts until it is revoked, or the check would pass just as its user fails."""
    ending = sorted((one.expires, one.name) for one in grants if one.expires and one.expires <= now + WEEK_S)
    names = [
        f"{name} {'expired' if expires <= now else 'expires'} at {clock(expires)}."
        for expires, name in ending[:TOKENS_NAMED_MAX]
    ]
    problems = [
        f"Tokens that expire within a week, or have expired: {len(ending):,}. Give their users new ones with"
        " `galewatch token create`, and then run `galewatch token revoke NAME`.",
        *(names if with_names else ["Only a token that may operate is told their names."]),
    ]
    return check("tokens", problems if ending else [], "No token expires within a week.")


def _set(name: SettingName) -> str:
    return f"Run `galewatch settings set {name} URL`."
