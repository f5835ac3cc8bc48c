"""A version that was never ready, and whose notice comes once its successor is."""

from tests.gate.pods import Web, pods
from tests.known_bugs.staging import given, with_control


@with_control("notice", "before", "after", "2521: nothing records when instances became ready again")
def test_2521_a_version_that_was_never_ready_is_passed_over_after_a_recovery(notice):
    web = Web(1, names := pods("v1", [0]))

    def set_ready(ready):
        web.patch(updates=[{"service": "web", "instances": [{"id": names[0], "host": "h0", "ready": ready}]}])

    web.scrape(names)
    set_ready(False)
    web.wait(1)
    began = web.time
    web.scrape(names)
    web.deploy("v3")
    set_ready(notice == "after")
    web.deploy("v2", age_s=web.time - began)
    set_ready(True)
    web.scrape(bad=names, times=10)
    given(web.proposed)
    assert web.proposed == ("v3", "v1")
