"""The fold, against a plain statement of what a condition is."""

from hypothesis import given, settings
from hypothesis import strategies as st

from tests.gate.rig import Rig


def state(rig, host="h1"):
    (series,) = rig.gate.world.series_about("hw_errors", "host", host)
    return rig.gate.seen.state(series, "host_faulty", rig.time)[0]


@settings(max_examples=60, deadline=None)
@given(
    st.lists(
        st.tuples(st.sampled_from([0, 1, 121]), st.lists(st.sampled_from([0, 1, 10, 11, None]), min_size=1))
    )
)
def test_three_in_a_row_strictly_and_afresh_after_silence(batches):
    rig, expected, run = Rig(), "clear", []
    for number, (pause_s, values) in enumerate(batches):
        rig.wait(pause_s)
        if number and pause_s > 120:
            assert state(rig) == "unknown"
            expected, run = "unknown", []
        rig.send("hw_errors", *values, host="h1")
        for value in values:
            run.append({0: "clear", 11: "firing"}.get(value))
            if run[-1] and run[-3:] == [run[-1]] * 3:
                expected = run[-1]
        assert state(rig) == expected


def test_old_samples_and_samples_from_the_far_future_keep_nothing_firing():
    rig = Rig()
    rig.send("hw_errors", 50, 50, 50, host="h1", age_s=121)
    rig.send("hw_errors", 50, 50, 50, host="h2", age_s=-1e12)
    assert (state(rig, "h1"), state(rig, "h2")) == ("unknown", "firing")
    rig.wait(121)
    assert state(rig, "h2") == "unknown"


def test_retries_and_twins_are_not_further_samples():
    rig = Rig()
    for _ in range(2):
        for source in "a", "b":
            rig.wait(1)
            rig.send("hw_errors", 50, 50, host="h1", source=source)
    assert state(rig) == "clear"
    rig.wait(1)
    rig.send("hw_errors", 50, host="h1", source="a")
    assert state(rig) == "firing"


def test_a_deploy_resets_errors():
    rig = Rig()
    rig.send("error_rate", 1, 1, 1, service="s1", host="h1", tenant="t1")
    series = rig.gate.world.series_named("error_rate", "s1", "h1", None)
    assert rig.gate.seen.state(series, "service_errors", rig.time)[0] == "firing"
    rig.send("deploy", None, service="s1", text="v2")
    rig.send("error_rate", 1, 1, service="s1", host="h1")
    assert rig.gate.seen.state(series, "service_errors", rig.time)[0] == "clear"


def test_backfill_neither_fires_nor_clears():
    rig = Rig()
    rig.send("hw_errors", 0, host="h1")
    rig.fail("h2")
    rig.send("hw_errors", 50, 50, 50, host="h1", age_s=3600)
    rig.send("hw_errors", 0, 0, 0, host="h2", age_s=3600)
    assert (state(rig, "h1"), state(rig, "h2")) == ("unknown", "unknown")
