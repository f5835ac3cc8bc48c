import contextlib
import itertools
import random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from galewatch.errors import InvalidInput
from galewatch.matchers import Matcher, Matchers, as_typed, canonical

LABELS = {"role": "db", "name": "app-1.service", "say": "a=b, c", "k8s.io/zone": "Tromsø"}


@pytest.mark.parametrize(
    ("text", "holds"),
    [
        ("role=db", True),
        ("role=d", False),
        ("role!='db'", False),
        ("role=~`d.`", True),
        ("role!=db", False),
        (' role = "db" ', True),
        ('role=" db"', False),
        ("say=a=b, c", True),
        ("name=app.1.service", False),
        ("name=~app-.*", True),
        ("name=~app", False),
        ("name=~app|service", False),
        ('name!~"web-.*"', True),
        ("name!~app-.*", False),
        ("k8s.io/zone=~Troms.", True),
        ("absent=", True),
        ("absent!=", False),
        ("absent=~.*", True),
        ("absent=~.+", False),
    ],
)
def test_a_matcher(text, holds):
    assert Matchers([text]).match(LABELS) is holds


def test_all_must_hold():
    assert Matchers([]).match(LABELS)
    assert str(Matchers(["role=db", 'name = "x"']).first_failing(LABELS)) == "name=x"


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("role", "is not LABEL=VALUE"),
        ("=db", "is not LABEL=VALUE"),
        ('{role="db"}', "is not LABEL=VALUE"),
        ("size>=3", "is not LABEL=VALUE"),
        ("role==db", "one = too many"),
        ("role=~(", r"not an RE2 regex: missing \)"),
        ("role=~(?!db)", "not an RE2 regex"),
        ("role=~\ud800", "not an RE2 regex"),
    ],
)
def test_a_bad_one_is_refused_with_its_place(text, cause, capfd):
    with pytest.raises(InvalidInput, match=rf"^select\[1\]: .*{cause}"):
        Matchers(["a=b", text], "select")
    assert capfd.readouterr().err == ""


def test_a_regex_that_would_backtrack_for_ever_ends():
    assert not Matchers(["a=~(x+x+)+y"]).match({"a": "x" * 10_000})


@given(st.sampled_from(["=", "!=", "=~", "!~"]), st.text("ab \"'`,=~!\n", max_size=5))
def test_a_matcher_reads_back_as_itself(operator, value):
    again = Matcher(str(Matcher(f'a{operator}"{value}"')))
    assert (again.label, again.operator, again.value) == ("a", operator, value)


@pytest.mark.parametrize(
    "text", ["a=b,c=d", "a=b, c != d", "a=~b|c d!~e", 'a="b",c="d"', 'a="b", c=d', "a=b&c=d"]
)
def test_two_matchers_that_were_typed_as_one_are_refused(text):
    with pytest.raises(InvalidInput, match=r"select\[0\].*each matcher by itself"):
        as_typed([text], "select")


@pytest.mark.parametrize("text", ['a="b,c=d"', 'a="b,c"', "a=b=c", "a=~b{1,2}"])
def test_a_value_may_have_commas_and_equals_signs(text):
    assert canonical(as_typed([text], "select")) == (text,)


@pytest.mark.parametrize("seed", range(20))
def test_a_selector_means_what_was_typed_or_is_refused(seed):
    dice = random.Random(seed)
    fleet = [{"role": role, "rack": rack} for role in ("db", "web", "cache") for rack in ("r1", "r2")]
    quotes = ["{}", "{}", '"{}"', "'{}'", "`{}`", "\u201c{}\u201d", '"{}', "{}'"]
    accepted = 0
    for _ in range(200):
        meant = [
            (label, dice.choice(["=", "!=", "=~", "!~"]), dice.sample(values, dice.choice([1, 1, 2])))
            for label, values in dice.sample(
                [("role", ["db", "web"]), ("rack", ["r1", "r2"])], dice.randint(1, 2)
            )
        ]
        parts = [
            dice.choice(["", " "]).join([label, operator, written])
            for label, operator, values in meant
            for lists in [["|"] if "~" in operator else [",", "|", ", "]]
            for quote in ["{}" if values[1:] and "~" not in operator else dice.choice(quotes)]
            for written in [quote.format(dice.choice(lists).join(values))]
        ]
        text = dice.choice([",", ", ", " ", ";", " and ", " && "]).join(parts) + dice.choice(["", "", ","])
        with contextlib.suppress(InvalidInput):
            matchers = as_typed([text], "select")
            accepted += 1
            for labels in fleet:
                holds = all(
                    (labels[label] in values) != ("!" in operator) for label, operator, values in meant
                )
                assert matchers.match(labels) == holds, text
    assert accepted


@pytest.mark.parametrize("text", ["a!~b,c", 'a!="b","c"', 'a!~"b"|"c"', "a!=b;c", "a=~'*1'"])
def test_one_that_is_refused_as_typed_still_reads_if_it_is_stored(text):
    assert str(Matcher(str(Matcher(text)))) == str(Matcher(text))
    with pytest.raises(InvalidInput, match="would have the value"):
        as_typed([text], "select")


@pytest.mark.parametrize(
    "typed",
    ["!~[db,web]", "!~{db,web}", '!~("db"|"web")', "!~db | web", "!=db web", '!~["db","web"]', '!=["db"]'],
)
def test_a_list_is_refused_or_spares_what_it_names(typed):
    matcher = Matcher(f"role{typed}")
    assert matcher.doubt or not matcher.match({"role": "db"})


def test_matchers_that_exclude_each_other_share_no_value():
    patterns = (
        "",
        "a",
        "b",
        "ab",
        "a|b",
        "a|",
        ".*",
        "a.*",
        "ab.*",
        "b.*",
        "a.*|b",
        ".*b",
        "a.",
        "[ab]",
        "(?i)A",
    )
    values = ["".join(letters) for size in range(4) for letters in itertools.product("ab", repeat=size)]
    matchers = [Matcher(f'x{sign}"{text}"') for sign in ("=", "!=", "=~", "!~") for text in patterns]
    exclusive = [pair for pair in itertools.product(matchers, repeat=2) if pair[0].excludes(pair[1])]
    assert any(first.operator == second.operator == "=~" for first, second in exclusive)
    for first, second in exclusive:
        shared = [
            value
            for value in [*values, *patterns]
            if first.match({"x": value}) and second.match({"x": value})
        ]
        assert not shared, f"{first} and {second}"
