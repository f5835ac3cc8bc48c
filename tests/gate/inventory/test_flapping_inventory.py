"""An inventory that shows another version for a moment."""

import pytest

from tests.gate.deploys.test_version_cohorts import once_settled
from tests.gate.pods import Web, listed, pods

PODS = pods("web", range(3))
SHAPES = pytest.mark.parametrize("shape", ["listed", "unversioned", "hosts"])


def outcome(shape, shown, is_noticed=True, fails_after_s=0):
    """The rollback and the pages, if v2 is deployed and fails once the inventory has shown these in turn."""

    def show(version):
        instances = [listed(name) | {"version": version if shape == "listed" else None} for name in PODS]
        if shape == "hosts":
            service = {"id": "web", "group": "g", "tenant": "t", "hosts": ["h0", "h1", "h2"]}
            web.patch(services=[service | {"version": version}])
        else:
            web.patch(updates=[{"service": "web", "version": version, "instances": instances}])

    web, names = (Web(3), range(3)) if shape == "hosts" else (Web(3, []), PODS)
    show("v1")
    web.scrape(names, times=10)
    if is_noticed:
        web.deploy("v2")
    show("v2")
    web.scrape(names)
    for version in shown:
        show(version)
        web.wait(4)
    for _ in range(fails_after_s // 50):
        web.wait(48)
        web.scrape(names, times=1)
    return once_settled(web, names), [page.key for page in web.pages.values()]


@SHAPES
def test_a_deploy_that_the_inventory_shows_steadily_is_rolled_back(shape):
    assert outcome(shape, ["v2"]) == (("v2", "v1"), [])


@SHAPES
@pytest.mark.parametrize("meanwhile", [["v1"], ["v3"], [""], ["v1", "v2", "v1"], ["v3", "v1"]])
def test_a_deploy_that_the_inventory_hid_for_a_moment_is_paged(shape, meanwhile):
    assert outcome(shape, [*meanwhile, "v2"]) == (None, ["deploy cannot tell"])


@SHAPES
@pytest.mark.parametrize(
    ("shown", "how"),
    [(["v1"], {}), (["v1", "v2"], {"is_noticed": False}), (["v1", "v2"], {"fails_after_s": 950})],
    ids=["a person's rollback", "no notice", "long after"],
)
def test_errors_with_no_fresh_deploy_page_nobody(shape, shown, how):
    assert outcome(shape, shown, **how) == (None, [])


@pytest.mark.parametrize(
    ("shown", "rollback"), [(["v1", "v3"], ("v3", "v1")), (["v3", "v1", "v3"], None)], ids=["lags", "flaps"]
)
def test_an_inventory_that_has_shown_a_later_deploy_is_not_catching_up_with_a_rollback(shown, rollback):
    def show(version):
        service = {"id": "web", "group": "g", "tenant": "t", "hosts": ["h0", "h1", "h2"]}
        web.patch(services=[service | {"version": version}])
        web.wait(4)

    (web := Web(3)).scrape(range(3), times=10)
    web.deploy("v2")
    show("v2")
    web.scrape(bad=range(3))
    web.roll_back(("v2", "v1"))
    web.scrape(range(3), times=30)
    web.deploy("v3")
    for version in shown:
        show(version)
    assert once_settled(web, range(3)) == rollback
    assert ("deploy cannot tell" in web.paged) == (not rollback)
