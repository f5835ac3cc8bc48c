"""A host that reports all the while, but under labels that keep changing."""

from galewatch.evidence.frames.variants import ENDED, Origin
from tests.evidence.facts.test_fact_successors import is_held
from tests.evidence.facts.test_facts import state, under
from tests.evidence.stage import START, Stage
from tests.evidence.test_debts import scrape
from tests.evidence.test_device_users import in_use


def is_held_after_its_alert_resolved(scrapes_a_job, between_jobs_s=15):
    stage, alert = Stage(), under("memory", Origin.ALERT)
    state(stage, 1, alert, START)
    scrape(stage, {in_use({"pod": "0"}): 50})
    state(stage, 0, alert)
    for turn in range(1, 60):
        old, new = (in_use({"pod": str(one // scrapes_a_job)}) for one in (turn - 1, turn))
        scrape(
            stage,
            {new: 50} | ({old | ENDED: None} if old != new else {}),
            gap_s=15 if old == new else between_jobs_s,
        )
        stage.expire()
    return is_held(stage)


def test_a_resolved_look_alike_ends_on_a_host_with_one_long_job():
    assert not is_held_after_its_alert_resolved(scrapes_a_job=100)


def test_a_resolved_look_alike_ends_on_a_host_whose_jobs_last_a_minute():
    assert not is_held_after_its_alert_resolved(scrapes_a_job=4)


def test_it_holds_on_a_host_that_is_away_between_its_jobs():
    assert is_held_after_its_alert_resolved(scrapes_a_job=4, between_jobs_s=90)
