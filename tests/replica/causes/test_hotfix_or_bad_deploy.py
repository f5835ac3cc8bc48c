"""With only hosts listed, a hotfix that has yet to arrive and a bad deploy in place give the same log."""

from tests.replica.causes.test_causes import Shop


def until_the_rollback(arrives_after_s, bad_version):
    """v2 is announced, and 1 s later the `bad_version` begins to fail wherever it runs. Also the log."""
    shop, log = Shop(), []
    send = shop.send
    shop.send = lambda events: log.append(events) or send(events)
    shop.deploy("other0")
    for second in range(15):
        running = "v2" if second >= arrives_after_s else "v1"
        shop.run(1, failing=["other0"] * (second >= 1 and running == bad_version))
        if shop.rolled_back():
            break
    return shop, log


def test_a_bad_deploy_is_rolled_back_on_a_log_that_a_late_hotfix_gives_too():
    (shop, of_bad_deploy), (_, of_hotfix) = until_the_rollback(1, "v2"), until_the_rollback(60, "v1")
    assert (shop.rolled_back(), of_bad_deploy) == (["other0"], of_hotfix)


def test_a_hotfix_that_was_wrongly_rolled_back_pages_and_stays_when_it_is_deployed_again():
    shop, _ = until_the_rollback(60, "v1")
    shop.run(70, failing=["other0"])
    assert any(page.key.startswith("no better") for page in shop.pages)
    shop.deploy("other0")
    shop.run(20, failing=["other0"])
    assert shop.rolled_back() == ["other0"]
