"""What is left of some bugs in rollbacks."""

from galewatch.actuators.base import Outcome
from tests.actuators.kubernetes.test_beside_people import on_db
from tests.actuators.kubernetes.test_delete_pod import server as server
from tests.gate.orders.test_returned_services import vote
from tests.gate.rig import Rig, policy_with
from tests.known_bugs.staging import given, with_control


@with_control("is_deploy_first", False, True, "2423: only a later deploy ends a restart")
def test_2423_a_restart_holds_up_no_rollback(server, is_deploy_first):
    """The gate's `s4` stands for the StatefulSet, whose rollout never ends."""

    def deploy():
        server.edit("statefulsets", "db")["spec"]["template"]["spec"]["containers"][0]["image"] = "app:v2"
        rig.send("deploy", None, service="s4", text="v2")

    rig = Rig(
        policy_with(actions=["restart: {target: service, when: [{condition: service_slow, is: firing}]}"])
    )
    if is_deploy_first:
        deploy()
    for host in rig.gate.world.topology["s4"].hosts:
        rig.send("latency_ms", 900, 900, 900, service="s4", host=host)
    given(rig.vote("restart", "s4") == ["act"])
    rig.claim(act := rig.last_act())
    given(server.ask("execute", restart := on_db("restart")).outcome == Outcome.RUNNING)
    if not is_deploy_first:
        deploy()
    for _ in range(12):  # Longer than the hold-down that follows a restart.
        rig.wait(5)
        rig.errors("s4")
        if act.state != "done" and server.ask("settle", restart).outcome == Outcome.DONE:
            rig.result(act, "done")
    given(outcomes := vote(rig))
    assert "act" in outcomes
