"""The real gate and replicas under random runbooks, as the checker judges them.

To plant a bug in a construct, the gate is given a policy in which that construct means something else, or one
of its own rules is replaced. The checker still goes by the policy as it was written.
"""

from collections import Counter
from contextlib import nullcontext
from functools import cache
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.gate.commons.hold_orders import HoldOrders
from galewatch.gate.rulebook.hold_table import HoldTable
from galewatch.policy.parse import parse_policy
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import DAYS
from tests.check.rehearsed import rehearse

SECONDS = 250


def verdict_on(seed, options, bug=None):
    with bug or nullcontext():
        cluster = rehearse(seed, SECONDS, **dict.fromkeys(options.split(), True))
    return judge(cluster.record())


honest_verdict_on = cache(verdict_on)


@pytest.mark.parametrize(
    ("options", "checks"),
    [
        ("runs", "ADMISSIBLE NEED_MET OUTCOME"),
        ("selects", "ADMISSIBLE NEED_MET"),
        ("unions", "ADMISSIBLE NEED_MET"),
        ("windows", "COMPATIBLE NEED_MET"),
        ("readers", "ROUTED NEED_MET"),
        ("meters", "ADMISSIBLE NEED_MET"),
        ("brakes", "COMPATIBLE LIMIT_PAGES NEED_MET"),
        ("silences", "ADMISSIBLE NEED_MET"),
        ("ladders", "IN_TURN OUTCOME NO_BETTER_PAGES NEED_MET"),
        ("items", "OLDEST_FIRST LABEL_PAGES NEED_MET"),
        ("items instances", "OLDEST_FIRST OUTCOME NEED_MET"),
        ("items ladders", "IN_TURN OUTCOME NEED_MET"),
        ("items undos instances", "ADMISSIBLE OUTCOME NEED_MET"),
        ("holds", "HELD NEED_MET"),
        ("people holds", "HELD NEED_MET"),
        ("caps rivals", "COMPATIBLE LIMIT_PAGES NEED_MET"),
        ("caps items", "COMPATIBLE LIMIT_PAGES NEED_MET"),
        ("racks", "COMPATIBLE LIMIT_PAGES NEED_MET"),
        ("pools", "COMPATIBLE LIMIT_PAGES NEED_MET"),
        ("pools brakes items", "COMPATIBLE LIMIT_PAGES NEED_MET"),
        ("shadows", "QUIET_SHADOW SHADOW"),
        ("undated", "ADMISSIBLE NEED_MET"),
        ("backlogs", "ADMISSIBLE NEED_MET"),
        ("second_groups", "SUPPORTED MAJORITY NEED_MET"),
    ],
)
def test_the_gate_and_the_checker_agree(options, checks):
    judged = Counter()
    for seed in range(25):
        verdict = honest_verdict_on(seed, options)
        assert verdict.violations == [], f"seed {seed}"
        judged.update(verdict.judged)
        if seed >= 2 and all(judged[check] for check in checks.split()):
            break
    assert all(judged[check] for check in checks.split()), judged


@pytest.mark.parametrize(("seed", "option"), [(4, "brakes"), (6, "items")])
def test_seeds_on_which_one_rollbacks_excuse_held_back_another_kind(seed, option):
    assert judge(rehearse(seed, **{option: True}).record()).violations == []


def misread(section, field, change):
    """The gate gets the policy with that field changed wherever it is given. None leaves it out."""

    def parse(text):
        policy = msgspec.json.decode(text)
        for part in policy.get(section, {}).values():
            if field in part and (wrong := change(part.pop(field))) is not None:
                part[field] = wrong
        return parse_policy(msgspec.json.encode(policy))

    return mock.patch("tests.check.rehearsed.parse_policy", parse)


def ignored(section, field):
    return misread(section, field, lambda _: None)


def without_racks_in_brakes():
    def parse(text):
        policy = msgspec.json.decode(text)
        policy["rules"].get("rack_storm", {}).pop("per", None)
        return parse_policy(msgspec.json.encode(policy))

    return mock.patch("tests.check.rehearsed.parse_policy", parse)


def replaced(rule, answer):
    return mock.patch(f"galewatch.gate.decider.{rule}", return_value=answer)


def misheard(**changes):
    """The gate takes each hold with these fields changed, if it has them."""
    obey = HoldOrders.obey

    def wrongly(holds, order):
        given = {name: getattr(order, name) for name in changes}
        return obey(holds, replace(order, **{name: changes[name](its) for name, its in given.items() if its}))

    return mock.patch.object(HoldOrders, "obey", wrongly)


def without_a_run(clears):
    return {name: value for name, value in clears.items() if name in ("above", "below")}


BY_STATE = "ADMISSIBLE NEED_MET OUTCOME"
"""A condition that is in the wrong state may break any of these."""
BUGS = {
    "for_s is halved": ("runs", "ADMISSIBLE", misread("conditions", "for_s", lambda s: s / 2)),
    "for_s is doubled": ("runs", "NEED_MET", misread("conditions", "for_s", lambda s: 2 * s)),
    "out_of is ignored": ("runs", BY_STATE, ignored("conditions", "out_of")),
    "out_of looks too far back": ("runs", "ADMISSIBLE", misread("conditions", "out_of", lambda _: 64)),
    "clearing has no run of its own": ("runs", BY_STATE, misread("conditions", "clears", without_a_run)),
    "overrides are ignored": ("selects", "ADMISSIBLE", ignored("conditions", "overrides")),
    "the last override wins": (
        "selects",
        "ADMISSIBLE",
        misread("conditions", "overrides", lambda its: its[::-1]),
    ),
    "select is ignored": ("selects", "ADMISSIBLE", ignored("actions", "select")),
    "any lacks a member": ("unions", "NEED_MET", misread("conditions", "any", lambda its: its[:1])),
    "where lacks a matcher": ("readers", "ADMISSIBLE", misread("signals", "where", lambda its: its[:1])),
    "metric is ignored": ("readers", "ROUTED", ignored("signals", "metric")),
    "a rate looks too far back": ("meters", "ADMISSIBLE", misread("signals", "rate_s", lambda s: 2 * s)),
    "a pattern forgets late": ("meters", "ADMISSIBLE", misread("signals", "within_s", lambda s: 2 * s)),
    "a pattern must match from the start": (
        "meters",
        "NEED_MET",
        misread("signals", "pattern", "^{}".format),
    ),
    "a window is read in UTC": ("windows", "COMPATIBLE", misread("rules", "zone", lambda _: "UTC")),
    "a window has other days": (
        "windows",
        "NEED_MET",
        misread("rules", "days", lambda its: sorted({*DAYS} - {*its})),
    ),
    "a freeze is a window": ("windows", "NEED_MET", ignored("rules", "forbids")),
    "a hold-down lacks a kind": (
        "windows",
        "APART_AT_TARGET",
        misread("rules", "actions", lambda its: its[:2]),
    ),
    "a brake asks too little": ("brakes", "COMPATIBLE", misread("rules", "min_healthy", lambda its: its / 2)),
    "a brake lifts at once": ("brakes", "COMPATIBLE", misread("rules", "lifts_after_s", lambda _: 0)),
    "a brake lifts late": ("brakes", "NEED_MET", misread("rules", "lifts_after_s", lambda s: s + 60)),
    "a rack's brake counts the fleet": ("racks", "COMPATIBLE", without_racks_in_brakes()),
    "no cap is implied": (
        "caps rivals",
        "COMPATIBLE",
        mock.patch("galewatch.policy.caps.implied_caps", return_value={}),
    ),
    "an undated notice is a deploy": (
        "undated",
        "ADMISSIBLE",
        mock.patch("tests.check.rehearsed.UNDATED", 0),
    ),
    "a silence fires early": (
        "silences",
        "ADMISSIBLE",
        misread("conditions", "silent_for_s", lambda s: s / 2),
    ),
    "a silence fires late": ("silences", "NEED_MET", misread("conditions", "silent_for_s", lambda s: s + 60)),
    "settling ends early": ("ladders", "IN_TURN", misread("actions", "settles_s", lambda s: s / 4)),
    "settling ends late": ("ladders", "NEED_MET", misread("actions", "settles_s", lambda s: s + 40)),
    "steps are skipped": ("ladders", "IN_TURN", ignored("actions", "after")),
    "steps are repeated": ("ladders", "IN_TURN", replaced("aftermath.ladders.Ladders.is_in_episode", False)),
    "all actions help": (
        "ladders",
        "OUTCOME",
        replaced("aftermath.outcome_checks.OutcomeChecks._outcome", "helped"),
    ),
    "no last step pages": (
        "ladders",
        "NO_BETTER_PAGES",
        replaced("aftermath.outcome_checks.OutcomeChecks._page", None),
    ),
    "a hold expires early": ("holds", "HELD", misheard(expires_s=lambda s: s / 2)),
    "a hold expires late": ("holds", "NEED_MET", misheard(expires_s=lambda s: s + 40)),
    "a hold spares a host": ("holds", "HELD", misheard(select=lambda its: (*its, "id!=h2"))),
    "holds do not follow labels": (
        "holds",
        "HELD",
        mock.patch.object(HoldTable, "labels_of", cache(HoldTable.labels_of)),
    ),
    "an item is judged by its whole target": (
        "items",
        "OUTCOME",
        mock.patch("galewatch.gate.need_status.NeedStatus.after", lambda level, *_: level),
    ),
    "an instance's action goes to its whole service": (
        "items instances",
        "ADMISSIBLE",
        misread("actions", "target", lambda its: its.replace("instance", "service")),
    ),
    "a parameter comes from another label": (
        "items",
        "ADMISSIBLE",
        misread(
            "actions", "params", lambda its: its | {name: {"label": "disk"} for name in its.keys() & {"unit"}}
        ),
    ),
}


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught(name):
    """Any change to the gate changes a seed's history, so this seeks one that fails only with the bug."""
    options, checks, bug = BUGS[name]

    def is_caught(seed):
        broken = verdict_on(seed, options, bug).broken.keys() & checks.split()
        return broken and broken - honest_verdict_on(seed, options).broken.keys()

    assert any(map(is_caught, range(25)))
