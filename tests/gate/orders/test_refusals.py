"""What a target's refusal changes for the actions that follow."""


def test_refused_rollbacks_do_not_use_up_the_attempts_of_another_deploy(rig):
    def refuse(version):
        rig.vote("rollback_deploy", "s4", params={"from": version, "to": "v1"})
        rig.claim(act := rig.last_act())
        rig.result(act, "refused")
        assert (act.params["from"], act.state) == (version, "failed")
        rig.wait(31)
        rig.errors("s4")

    rig.errors("s4", 0)
    for version in "v2", "v3", "v4", "v5":
        rig.bad_deploy("s4", version)
        refuse(version)
    refuse("v5")
    refuse("v5")
    assert rig.vote("rollback_deploy", "s4", params={"from": "v5", "to": "v1"})[-1] == "attempts"
