"""A tenant's or a service's sum shows no recovery while a target that fed its bad values is down.

A real Prometheus and a real VictoriaMetrics answer, and a gate decides.
"""

import random
from itertools import accumulate
from pathlib import Path
from urllib.parse import urlencode

import pytest

from galewatch.evidence.conditions.labels import TARGETS, TARGETS_DOWN
from galewatch.ingest import sum_targets
from galewatch.ingest.directory import Directory
from galewatch.ingest.queries import decode_answer, elements_of
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.scrape_dates import Query
from galewatch.ingest.series import SeriesReader
from galewatch.policy.parse import parse_policy
from tests.ingest.decoding import write_request
from tests.monitoring import fetch, victoria_metrics
from tests.programs import eventually
from tests.runbooks.asking import START, measure, serving, with_dates
from tests.runbooks.site import Site

POLICY = """
signals: {cpu: {of: %s, query: '%s'}}
conditions: {greedy: {signal: cpu, fires: {above: 40}, clears: {below: 30}}}
actions:
  throttle: {target: %s, stays_in_service: true, when: [{condition: greedy, is: firing}]}
  unthrottle: {target: %s, undoes: throttle, when: [{condition: greedy, is: clear}]}
rules: {hold_down: {type: hold_down, seconds: 0}}
"""
RUNBOOK = Path(__file__).parents[2] / "examples/runbooks/noisy-tenant.yaml"
QUERIES = [
    ("tenant", "sum by (tenant) (cpu{OWN})"),
    ("service", "max by (service) (rate(cpu_total{OWN}[1m]))"),
    ("tenant", "sum by (tenant) (cpu{OWN}) or 0 * group by (tenant) (owner{OWN})"),
    ("tenant", "sum by (tenant) (cpu{OWN} * on (pod) group_left () owner{OWN})"),
    ("tenant", "runbook"),
]
SCRAPES = 80
FATES = {
    "its exporter stays down": False,
    "its exporter goes down while another pod is still bad": False,
    "its exporter returns, and it is still bad": False,
    "its exporter returns, and it has recovered": True,
    "it is deleted from a host that goes on answering": True,
    "it is deleted, and its own exporter is down until it is no longer listed": True,
    "it recovers": True,
}
"""What becomes of the bad pod, and whether that calls for the undo."""
SEEDS = range(len(FATES) * len(QUERIES))


class Story:
    """One pod is bad for a while. Another tenant's target goes down too, and a third was down all along."""

    def __init__(self, seed):
        rng = random.Random(seed)
        self.seed, self.fate = seed, list(FATES)[seed % len(FATES)]
        self.of, text = QUERIES[seed // len(FATES)]
        if text == "runbook":
            text = parse_policy(RUNBOOK.read_bytes()).signals["cpu_of_requested"].query
            text = text.replace('container_cpu_usage_seconds_total{container!=""}', "cpu_total{OWN}")
            text = text.replace('kube_pod_container_resource_requests{resource="cpu"', "owner{OWN")
        self.text = text.replace("OWN", f'story="{seed}"')
        self.ends, self.modest_pods = rng.randint(12, 20), rng.randint(1, 3)
        self.others_fail = self.ends + rng.randint(-4, 4)

    def history(self):
        bad, rest = [1000] * self.ends, SCRAPES - self.ends
        answered, gone, down = [1] * self.ends, [None] * rest, [0] * rest
        returned = answered + down[:30] + [1] * (rest - 30)
        values, ups = [
            (bad + gone, answered + down),
            (bad + gone, answered + down),
            (bad + gone[:30] + [1000] * (rest - 30), returned),
            (bad + gone[:30] + [0] * (rest - 30), returned),
            (bad + gone, [1] * SCRAPES),
            (bad + gone, answered + down[:3]),
            (bad + [0] * rest, [1] * SCRAPES),
        ][list(FATES).index(self.fate)]
        yield from self._pod("greedy", values, ups)
        bad_for = self.ends + 28 if "another pod" in self.fate else 0
        for number in range(self.modest_pods):
            yield from self._pod(
                f"modest{number}", [1000] * bad_for + [1] * (SCRAPES - bad_for), [1] * SCRAPES
            )
        fails = [1] * self.others_fail
        yield from self._pod("other", fails, fails + [0] * (SCRAPES - len(fails)), "u", "blog")
        yield from self._pod("dead", [], [0] * SCRAPES)

    def _pod(self, pod, values, ups, tenant="t", service="cart"):
        target = f'job="kubelet",instance="{pod}-{self.seed}"'
        own = f'story="{self.seed}",pod="{pod}",tenant="{tenant}",namespace="{tenant}",service="{service}"'
        totals = accumulate(15 * (value or 0) for value in values)
        yield f"cpu{{{own},{target}}}", values
        yield (
            f"cpu_total{{{own},{target}}}",
            [v if v is None else n for v, n in zip(values, totals, strict=True)],
        )
        yield f'owner{{{own},job="state",instance="state"}}', [1] * SCRAPES
        yield f"up{{{target}}}", ups


@pytest.fixture(scope="module", params=["prometheus", "victoria"])
def ask(request, tmp_path_factory):
    history = {series: values for seed in SEEDS for series, values in Story(seed).history()}
    history['up{job="state",instance="state"}'] = [1] * SCRAPES
    recorded = [1000] * 15 + [1] * (SCRAPES - 15)
    history['tenant:cpu:sum{tenant="t",job="rules"}'] = history['unscraped{tenant="t",job="pushed"}'] = (
        recorded
    )
    history['pod:cpu:sum{tenant="t",job="state",instance="state"}'] = recorded
    folder = tmp_path_factory.mktemp(request.param)
    if request.param == "prometheus":
        with serving(folder, history) as ask:
            yield ask
        return
    lines = [
        f"{series} {value} {1000 * (START + 15 * number)}"
        for series, values in history.items()
        for number, value in enumerate(values)
        if value is not None
    ]
    with victoria_metrics(folder, "-retentionPeriod=100y") as address:

        def ask(text, ts):
            parameters = urlencode({"query": text, "time": ts, "nocache": 1, "step": 15})
            return elements_of(fetch(f"http://{address}/api/v1/query?{parameters}"))

        def has_all():
            fetch(f"http://{address}/internal/force_flush")
            counts = ask('count_over_time({job!=""}[1d]) keep_metric_names', START + 15 * SCRAPES)
            return sum(float(element.value[1]) for element in counts) == len(lines)

        fetch(f"http://{address}/api/v1/import/prometheus", "\n".join(lines).encode())
        eventually(has_all, "the history")
        yield ask


def play(ask, story, policy=POLICY, match=()):
    site = Site(policy % (story.of, story.text, story.of, story.of))
    query, shift = Query.all_of(site.policy_in_force, match)["cpu"], site.time - START
    reader = SeriesReader(site.policy_in_force, Directory())
    for now in range(START + 1, START + 15 * SCRAPES, 15):
        site.run_until(now + shift)
        for measurement in (measured := measure(ask, query, now)):
            measurement.ts += shift
        site.send_rows(decode_answer("cpu", measured, reader, site.time).rows(site.series, Directory()))
    return site


def undone_at(site):
    acted = {name.split()[0]: time for name, time in site.acted().items()}
    assert "throttle" in acted
    return acted.get("unthrottle")


@pytest.mark.parametrize("seed", SEEDS)
def test_an_action_is_undone_unless_a_target_that_fed_its_fault_is_down(ask, seed):
    site = play(ask, story := Story(seed))
    assert (undone_at(site) is not None) == FATES[story.fate], vars(story)
    if "has recovered" in story.fate:
        assert undone_at(site) > 15 * (story.ends + 30)
    if "stays down" in story.fate:
        (summary,) = [page.summary for page in site.pages if page.key == "lost cpu"]
        assert "`up == 0`" in summary


@pytest.mark.parametrize("fate", [fate for fate in FATES if "returns" in fate])
def test_a_rate_is_no_recovery_while_it_has_only_one_sample_of_a_target_that_is_back(ask, fate):
    story = Story(len(FATES) + list(FATES).index(fate))
    site = play(ask, story, POLICY.replace("{below: 30}", "{below: 30, samples: 1}"))
    assert "rate(" in story.text and (undone_at(site) is not None) == FATES[fate]


@pytest.mark.parametrize(
    ("text", "is_vouched_for"),
    [
        ("tenant:cpu:sum", False),
        ("sum by (tenant) (tenant:cpu:sum)", False),
        ("sum by (tenant) (unscraped)", False),
        ("sum by (tenant) (pod:cpu:sum)", True),
        ("unscraped", True),
    ],
)
def test_an_undo_waits_for_a_person_if_no_up_can_vouch_for_a_sum(ask, text, is_vouched_for):
    story = Story(0)
    story.text = text
    site = play(ask, story)
    assert (
        (undone_at(site) is not None) == is_vouched_for == ("lost cpu" not in {one.key for one in site.pages})
    )


@pytest.mark.parametrize("target", [{}, {"job": "pods", "instance": "10.0.0.1:80"}])
def test_a_pushed_recording_rule_supports_an_undo_only_if_it_is_one_targets(target):
    site = Site(
        (POLICY % ("tenant", "t:cpu:sum", "tenant", "tenant")).replace("query:", "metric:")
        + "scrape_interval_s: 5"
    )
    reader = SeriesReader(site.policy_in_force, Directory())
    for value in [50] * 6 + [0] * 30:
        site.wait(5)
        body = write_request(("t:cpu:sum", {"tenant": "t", **target}, [value]), start=site.time)
        site.send_rows(decode_remote_write(body, reader, RuleDetector()).rows(site.series, Directory()))
    assert (undone_at(site) is not None) == bool(target)
    assert [page.key for page in site.pages] == ([] if target else ["unsettled under throttle"])


@pytest.mark.parametrize("fate", ["its exporter stays down", "it recovers"])
def test_an_up_that_the_match_setting_hides_vouches_for_nothing(ask, fate):
    site = play(ask, Story(list(FATES).index(fate)), match=("tenant=t",))
    assert undone_at(site) is None and "lost cpu" in [page.key for page in site.pages]


def test_only_the_targets_that_the_match_setting_chooses_are_named(ask):
    story = Story(len(FATES))
    policy = Site(POLICY % (story.of, story.text, story.of, story.of)).policy_in_force
    query = Query.all_of(policy, (f"instance=~(greedy|modest.)-{story.seed}",))["cpu"]
    (measured,) = measure(ask, query, START + 15 * (story.ends + 20))
    assert len(measured.labels[TARGETS_DOWN].split()) == 1


def test_with_too_many_targets_to_name_any_that_is_down_holds_the_undo(ask, monkeypatch):
    monkeypatch.setattr(sum_targets, "NAMES_MAX", 0)
    assert undone_at(play(ask, Story(0))) is None


def test_the_targets_are_asked_for_only_while_a_value_is_bad(ask):
    story = Story(list(FATES).index("it recovers"))
    query = Query.all_of(Site(POLICY % ("tenant", story.text, "tenant", "tenant")).policy_in_force)["cpu"]
    for scrape, is_bad in (story.ends - 1, True), (story.ends, False):
        questions = query.questions_of_origin(ask(with_dates(query), START + 15 * scrape + 1))
        assert [TARGETS in question for question in questions] == [True, False] * is_bad
