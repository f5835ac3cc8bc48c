"""A deploy that fails and is not rolled back must page, even if its service was failing before it."""

from importlib.resources import files

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.evidence.event import Event
from galewatch.policy.inventory import Host, Instance, Inventory, Service, Tenant
from galewatch.policy.parse import parse_policy
from tests.known_bugs.staging import given, with_control
from tests.runbooks.site import START

HOSTS = tuple(f"h{number}" for number in range(4))


@with_control("lists_instances", False, True, "3922: instances that already fire never run the new version")
def test_a_service_that_fails_through_a_deploy_pages(lists_instances):
    instances = tuple(Instance(id=f"web/{host}", host=host) for host in HOSTS)
    runs_on = {"instances": instances} if lists_instances else {"hosts": HOSTS}
    service = Service(id="web", group="g", tenant="t", version="v1", **runs_on)
    inventory = Inventory([Host(host, host) for host in HOSTS], [Tenant("t")], [service])
    policy = parse_policy(files("galewatch.policy").joinpath("default.yaml").read_bytes())
    site = Rehearsal(policy, inventory, START)
    for second in range(1, 200):
        site.run_until(START + second)
        site.send([Event(site.time, "error_rate", service="web", host=host, value=0.5) for host in HOSTS])
        if second == 30:
            site.send([Event(site.time, "deploy", service="web", text="v2")])
    given(not site.actions)
    assert [page for page in site.pages if page.key.startswith("deploy ")]
