"""A short run on real processes, in which a person uses every control."""

from galewatch_lab.check.record import Reconfigured, Record
from tests.chaos.test_chaos import galewatch_command, kept


def test_orders_and_edits_are_obeyed_while_machines_are_killed(tmp_path):
    options = "--scale", 0.02, "--duration", 25, "--orders", "--fault", "kill"
    run = galewatch_command("chaos", tmp_path, *options, "--json")
    verdict = kept(run)
    assert verdict["judged"].keys() >= {"ORDER_KEPT", "CONTROLS_CURRENT", "HELD", "CLAIMED_FIRST"}
    assert Record.load(tmp_path).all(Reconfigured)
