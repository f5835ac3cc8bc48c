"""Each scrape counts once, whatever the server's lag, and nothing clears because a series has vanished.

A real Prometheus answers. A server that lags is one that is asked about an earlier moment.
"""

import random
from importlib.resources import files
from itertools import accumulate

import pytest

from galewatch.policy.parse import parse_policy
from tests.runbooks.asking import POLICY, serving, states

SCRAPES, SEEDS = 64, range(24)
OF_COUNTERS = ["sum by (host) (rate(errors{%s}[1m]))", "max without (disk) (rate(errors{%s}[2m]))"]
OF_GAUGES = [
    "sum by (host) (level{%s})",
    "sum by (host) (missing or level{%s})",
    'sum by (host) (label_replace(level{%s}, "host", "$1", "host.name", "(.+)"))',
]


class Story:
    """One of a host's disks is bad for some scrapes. It then recovers, or is no longer exported."""

    def __init__(self, seed):
        rng = random.Random(seed)
        self.seed, self.vanishes, self.bad_scrapes = seed, seed % 2, rng.choice([1, 2, 9, 14])
        self.is_counter = self.bad_scrapes > 2 and rng.random() < 0.5
        self.text = rng.choice(OF_COUNTERS if self.is_counter else OF_GAUGES) % f'story="{seed}"'
        self.healthy_disks, self.begins = rng.randint(1, 4), rng.randint(8, 14)
        self.behind_s, self.unknown_after_s = rng.choice([(0, 120), (30, 60), (30, 120), (70, 120)])

    def history(self):
        levels = [0] * self.begins + [100] * self.bad_scrapes
        disks = [levels + [0] * (0 if self.vanishes else SCRAPES - len(levels))]
        for disk, values in enumerate(disks + [[0] * SCRAPES] * self.healthy_disks):
            labels = f'{{host="h0",story="{self.seed}",disk="{disk}"}}'
            yield f"level{labels}", values
            yield f"errors{labels}", list(accumulate(15 * value for value in values))


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    history = {series: values for seed in SEEDS for series, values in Story(seed).history()}
    good, bad = [0] * SCRAPES, [0] * 8 + [100] * 8
    history |= {
        'grown{host="h0",disk="a"}': bad + [0] * 48,
        'grown{host="h0",disk="b"}': [None] * 12 + [100] * 12,
    }
    history |= {'both{host="h0",disk="a"}': bad, 'both{host="h0",disk="b"}': bad + [100] * 28 + [0] * 20}
    history |= {'back{host="h0",disk="a"}': bad + [None] * 28 + [0] * 20, 'back{host="h0",disk="b"}': good}
    history |= {'fault{host="h0",why="x"}': [None] * 8 + [100] * 8, 'present{host="h0"}': good}
    history |= {'load{host="h0"}': bad + [0] * 48, 'load{host="h1"}': good, 'load{host="h2"}': [0] * 16}
    for exporter, values in ("old", bad), ("new", [None] * 14 + [100] * 26 + [0] * 24):
        labels = f'exported_node="h0",node="of-{exporter}",instance="{exporter}:8080",status="true"'
        history[f'kube_node_status_condition{{{labels},condition="KernelDeadlock"}}'] = values
    with serving(tmp_path_factory.mktemp("prometheus"), history) as ask:
        yield ask


@pytest.mark.parametrize("seed", SEEDS)
def test_a_sum_fires_on_three_bad_scrapes_alone_and_clears_only_if_its_bad_series_recovers(ask, seed):
    story = Story(seed)
    policy = POLICY + f"unknown_after_s: {story.unknown_after_s}\n"
    found = states(ask, story.text, 15 * SCRAPES, policy=policy, behind_s=story.behind_s)
    assert ("firing" in found) == (story.bad_scrapes >= 3), vars(story)
    if "firing" in found:
        assert ("clear" in found[found.index("firing") :]) != story.vanishes, vars(story)


@pytest.mark.parametrize(
    ("text", "ends"),
    [
        ("sum by (host) (grown)", "unknown"),
        ("sum by (host) (both)", "unknown"),
        ("sum by (host) (back)", "clear"),
        ("max by (host) (fault or 0 * present)", "clear"),
        ('sum by (host) (load{host="h0"}) - scalar(min(load))', "clear"),
    ],
    ids=[
        "a bad series comes later",
        "the other bad series recovers",
        "it returns",
        "`or` bridges its end",
        "another host leaves a yardstick",
    ],
)
def test_only_a_hosts_own_series_that_are_meant_to_last_are_awaited(ask, text, ends):
    found = states(ask, text, 15 * SCRAPES)
    assert "firing" in found and found[-1] == ends


def test_the_starters_node_recovers_after_its_exporter_was_replaced_while_it_was_bad(ask):
    """A drain may evict kube-state-metrics, whose old and new pods are then both scraped for a while."""
    starter = parse_policy((files("galewatch.policy") / "starter.yaml").read_bytes())
    found = states(ask, starter.signals["kernel_problem"].query, 15 * SCRAPES)
    assert "firing" in found and found[-1] == "clear"
