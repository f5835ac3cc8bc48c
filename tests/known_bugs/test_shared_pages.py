"""Pages that stand for several targets."""

from tests.gate.test_receivers import KEY, put, rig_with
from tests.known_bugs.staging import given
from tests.known_bugs.test_disagreements import bug


def stay_faulty(rig, host):
    for _ in range(8):
        rig.wait(10)
        rig.fail(host)


@bug("2092: a page keeps the news of a source that has left it")
def test_2092_a_page_names_the_host_that_is_still_faulty():
    rig = rig_with(protected=True)
    rig.fail("h1", "h2")
    rig.heal("h2")
    given("h1" in rig.pages[KEY].summary)
    stay_faulty(rig, "h1")
    assert "h1" in rig.pages[KEY].summary


@bug("2093: a page is routed only when its causes change")
def test_2093_a_faulty_host_that_moves_to_another_team_pages_that_team():
    rig = rig_with(protected=True)
    for team in "db", "web":
        put(rig, team, f"team={team}")
    rig.fail("h1")
    given(rig.pages[KEY].receivers == ("receiver.web",))
    rig.patch(hosts=[{"id": "h1", "rack": "r0", "protected": True, "labels": {"team": "db"}}])
    given(rig.gate.arbiter.routing.of_page(KEY, "need drain_host\nh1")["team"] == "db")
    stay_faulty(rig, "h1")
    assert "receiver.db" in rig.pages[KEY].receivers
