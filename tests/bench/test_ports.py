import pytest

from galewatch.errors import Unavailable
from galewatch_lab.bench import ports


def test_ports_that_are_claimed_but_not_yet_bound_are_not_given_out_again(monkeypatch):
    first = ports.free_ports(200)
    monkeypatch.setattr(ports, "PORTS", range(first, first + 200))
    with pytest.raises(Unavailable):
        ports.free_ports(5)
