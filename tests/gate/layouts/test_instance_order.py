"""Each shard numbers its own instances, so their order depends on when its gate started. No mark may."""

from galewatch.gate.gate import Gate
from galewatch.policy import slots
from tests.gate.rig import Rig


def hosts_in_order(world, service):
    return [world.catalog.instance_hosts[instance] for instance in world.instances_of(service)]


def test_3640_gates_that_started_at_different_times_agree_while_a_service_awaits_a_healthy_run(monkeypatch):
    monkeypatch.setitem(slots.SPARE_MIN, "instance", 4)
    rig = Rig()
    rig.bad_deploy("s5", "v2")
    rig.do("rollback_deploy", "s5", params={"from": "v2", "to": "v1"})
    rig.send("deploy", None, service="s5", text="v1")
    rig.time += 0.5  # The log's time gains on its steady clock.
    for _ in range(20):  # The votes lapse, and the service's only timer is for forgetting its rollback.
        rig.wait(50)
        rig.errors("s5", 0.0, 3)
    starts = [(len(rig.entries), rig.gate.checkpoint())]
    for number in range(10, 21):  # Another shard's service uses up the blank slots, so its first are freed.
        rig.move("s1", *(f"h{(3 * number + step) % 40}" for step in range(3)))
    rig.move("s5", "h5", "h6", "h7", "h8")
    starts.append((len(rig.entries), rig.gate.checkpoint()))

    rig.errors("s5", 0.5, 4)
    rig.wait(5)
    for host in "h5", "h6", "h7", "h8":  # These come late, so a newer run must confirm them.
        rig.send("error_rate", 0.0, 0.0, 0.0, service="s5", host=host, age_s=2)
    for _ in range(5):
        rig.steady += 0.01  # The steady clock gains again, so each review of the service moves its timer.
        rig.wait(1)
        rig.errors("s5", 0.0, 3)

    orders = []
    for folded, checkpoint in starts:
        restarted = Gate(checkpoint, shards=2)
        restarted.apply(rig.entries[folded:])
        assert restarted.digest == rig.gate.digest
        worlds = [shard.observations.world for shard in restarted.shards]
        orders += [hosts for world in worlds if (hosts := hosts_in_order(world, "s5"))]
    assert orders[0] != orders[1]
