"""Different programs that one image holds."""

from galewatch.actuators.kubernetes.pools import Candidate, pools
from tests.known_bugs.test_what_fixes_left import still_open


def running(*command):
    container = {"name": "app", "image": "shop:v1", "command": list(command)}
    return Candidate.of({"metadata": {"labels": {"release": "shop"}}, "spec": {"containers": [container]}}, 1)


@still_open("bug 2323: a command is compared only up to its first option")
def test_2323_programs_that_are_named_after_an_option_are_no_pool():
    workloads = {name: running("python", "-m", f"shop.{name}") for name in ("web", "worker", "scheduler")}
    assert not pools([{"matchLabels": {"release": "shop"}}], workloads)
