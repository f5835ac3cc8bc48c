"""Scrape targets that have left a list for good."""

import pytest

from tests.discovery.test_partial_targets import Following, nodes, target


def with_and_without(name, reason):
    known = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize(name, [False, pytest.param(True, marks=known)])


def after_a_batch_job(monkeypatch, targets, had_batch):
    following = Following(monkeypatch)
    following.read([*nodes(), *targets, *[target("batch", "box1:9300")] * had_batch])
    following.read([*nodes(), *targets])
    return following


@with_and_without("had_batch", "2382: a departed target's lack of a label outweighs an edit of the others")
def test_2382_a_label_that_is_put_on_all_of_a_hosts_targets_counts_at_once(monkeypatch, had_batch):
    following = after_a_batch_job(monkeypatch, [target("node", "box1:9100")], had_batch)
    table = following.read([*nodes(), target("node", "box1:9100", maintenance="true")])
    assert table.hosts["box1"].labels.get("maintenance") == "true"


@with_and_without("had_batch", "2383: a departed target's last health keeps its host ready")
def test_2383_a_host_whose_targets_fail_in_turn_is_not_ready(monkeypatch, had_batch):
    def own(node, logs):
        return [target("node", "box1:9100", node), target("logs", "box1:9080", logs)]

    following = after_a_batch_job(monkeypatch, own("up", "up"), had_batch)
    following.read([*nodes(), *own("up", "down")])
    assert not following.read([*nodes(), *own("down", "down")]).hosts["box1"].ready
