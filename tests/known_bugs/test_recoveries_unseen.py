"""A target has recovered, and stays drained or throttled."""

from galewatch.ingest import sum_targets
from galewatch.ingest.directory import Directory
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.series import SeriesReader
from tests.ingest.decoding import STALE, write_request
from tests.known_bugs.staging import given, with_control
from tests.known_bugs.test_false_pages import misses_of, starter
from tests.runbooks import test_sums_over_pods as sums
from tests.runbooks.asking import serving
from tests.runbooks.gateway import Gateway
from tests.runbooks.test_unit_tests import with_prometheus  # noqa: F401

# ruff: noqa: F811

ERRORS = """
scrape_interval_s: 1
signals: {errors: {of: host}}
conditions: {bad: {signal: errors, fires: {above: 40}, clears: {below: 30}}}
"""


@with_control("end", "0x30", "stale", "5092: each redundant exporter counts as a series of the maximum")
def test_5092_a_repaired_node_is_undrained_though_one_of_two_exporters_has_gone(
    tmp_path, with_prometheus, end
):
    first, second = (f'job="kube-state-metrics",instance="10.0.0.{number}:8080"' for number in (1, 2))
    deadlock = 'kube_node_status_condition{node="node-0",condition="KernelDeadlock",status="true",%s}'
    series = {deadlock % first: "0x3 1x7 0x30", deadlock % second: f"0x3 1x7 {end}"}
    series |= {f"up{{{first}}}": "1x42", f"up{{{second}}}": f"1x11 {end.replace('0x', '1x')}"}
    drained = {"at": "5m", "actions": ["drain_host node-0"]}
    undrained = {"at": "20m", "actions": ["drain_host node-0", "undrain_host node-0"]}
    misses = misses_of(tmp_path, starter(), series, drained, undrained)
    given(len(misses) < 2 and all(miss.actions for miss in misses))
    assert not misses


@with_control("down", 20, 260, "5092: past a million names, any target that is down holds every undo")
def test_5092_a_tenant_is_unthrottled_though_another_jobs_targets_are_down(tmp_path, monkeypatch, down):
    """The one tenant has the share of the names that each of 4,000 would."""
    monkeypatch.setattr(sum_targets, "NAMES_MAX", sum_targets.NAMES_MAX // 4000)
    story = sums.Story(0)
    story.text = "sum by (tenant) (requests)"
    history = {'requests{tenant="t",job="proxy",instance="a"}': [500] * 15 + [1] * (sums.SCRAPES - 15)}
    history['up{job="proxy",instance="a"}'] = [1] * sums.SCRAPES
    history |= {f'up{{job="printers",instance="p{number}"}}': [0] * sums.SCRAPES for number in range(down)}
    with serving(tmp_path, history) as ask:
        acted = sums.play(ask, story).acted()
    given("throttle t" in acted)
    assert "unthrottle t" in acted


@with_control("has_left", False, True, "5092: a series that names a pod which has left is given no host")
def test_5092_the_stale_marker_of_an_evicted_pods_gpu_reaches_its_host(has_left):
    def stored(value):
        labels = {"node": "h0", "namespace": "gpus", "pod": "exporter-0", "gpu": "0"}
        labels |= {"exported_pod": "web-0", "exported_namespace": "shop"}
        gateway.time += 1
        body = write_request(("errors", labels, [value]), start=gateway.time)
        gateway.take(decode_remote_write(body, reader, RuleDetector()))
        return gateway.state("h0", "bad")

    gateway, directory, pod = Gateway(ERRORS), Directory(), "shop/web-0"
    reader = SeriesReader(gateway.world.policy, directory)
    directory.update({"h0": []}, {"shop/web": {pod: "h0"}}, {"shop/web": {pod: pod}})
    given([stored(50) for _ in range(3)][-1] == "firing")
    directory.update({}, {}, {}, [("shop/web", pod, None, None)] * has_left)
    assert stored(STALE) != "firing"
