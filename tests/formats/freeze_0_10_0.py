"""Made the `0.10.0-*.tar.xz` fixtures: folders of 0.10.0, with what it had told clients in `expected.json`.

Run it with that release's Python, in a checkout of its source into which today's `freeze_*.py` are copied:

    PYTHONPATH=. python -P PATH/TO/freeze_0_10_0.py NAME OUT.tar.xz

Every cluster has lived through 0.9.0's story. It also has the site `east`, with an open incident, a team's
hold and a disk swap that waits for Ceph. A team's token and a person's login are valid.
"""

import json
import sys

from galewatch.cluster.config import load_cluster
from tests.cluster import samples
from tests.formats import freeze_0_5_0, freeze_0_8_0, freeze_0_9_0
from tests.formats.freeze_0_5_0 import YEARS_S
from tests.formats.freeze_0_8_0 import backup, freeze_runner, killed, stopped, workers
from tests.operations.issuer import running_issuer
from tests.programs import eventually
from tests.system.repairs import succeeds

FIRST_PORT = 1500
PIA = "pia+oncall@example.com"
EAST = {
    "hosts": [
        {"id": f"e{n}", "rack": f"r{n // 10}", "labels": {"team": "pay" if n >= 20 else "web"}}
        for n in range(30)
    ]
}
FAILING = [f"east/e{n}" for n in range(6)]
"""The members of the incident. Their rack's budget has room for two."""
RUNBOOK = {
    "signals": "\n  ceph: {of: site}\n  bad_blocks: {of: host}",
    "conditions": """
  ceph_unwell: {signal: ceph, fires: {above: 0.5}, clears: {below: 0.5}}
  disk_worn: {signal: bad_blocks, fires: {above: 10}, clears: {below: 1}}""",
    "actions": "\n  swap_disk: {target: host, when: [{condition: disk_worn, is: firing}]}",
    "rules": "\n  ceph_ok: {type: wait_for, actions: [swap_disk], condition: ceph_unwell}",
}
LASTING_LOGINS = f"from galewatch.gateway.api import login; login.LOGIN_S = {YEARS_S}.0\n"
DIVIDED = "import os; os.environ['GALEWATCH_PROCESSES'] = 'shards=2,deciders=2,workers=2'"
PREAMBLES = dict.fromkeys(["killed", "backup", "healed"], LASTING_LOGINS) | {
    "stopped": LASTING_LOGINS + freeze_0_8_0.PREAMBLES["stopped"],
    "workers": LASTING_LOGINS + DIVIDED,
}


def send_east(cluster, signal, value, *hosts):
    """With no host, it is the site's own signal."""
    subjects = [{"host": host.removeprefix("east/")} for host in hosts] or [{}]
    events = [event for subject in subjects for event in samples(signal, value, **subject)]
    cluster.json("POST", "/v1/events?site=east", events)


def add_the_site(cluster):
    cluster.json("POST", "/v1/settings", {"name": "site.east", "value": "{}"})
    cluster.json("PATCH", "/v1/inventory?site=east", EAST)
    policy = cluster.json("GET", "/v1/policy")
    text = policy["text"]
    for section, more in RUNBOOK.items():
        text = text.replace(f"\n{section}:", f"\n{section}:{more}")
    cluster.json("PUT", f"/v1/policy?replaces={policy['version']}", text.encode())
    cluster.json(
        "POST", "/v1/mode", {"kind": "swap_disk", "mode": "live", "prefix": cluster.status()["head"]}
    )


def wait_for_ceph(cluster):
    """e10's disk has been swapped, and e11's waits for a healthy run from after that."""
    eventually(lambda: cluster.ask("GET", "/v1/why?target=east/(site)")[0] == 200, "the site's own subject")
    send_east(cluster, "ceph", 0)
    send_east(cluster, "bad_blocks", 50, "e10")
    cluster.ended(cluster.decided("swap_disk", "east/e10"))
    send_east(cluster, "bad_blocks", 0, "e10")
    send_east(cluster, "bad_blocks", 50, "e11")
    assert cluster.decided("swap_disk", "east/e11", "blocked")["rule"] == "ceph_ok"


def open_an_incident(cluster):
    for host in FAILING[:2]:
        send_east(cluster, "hw_errors", 50, host)
        cluster.ended(cluster.decided("drain_host", host))
    send_east(cluster, "hw_errors", 50, *FAILING[2:])
    for host in FAILING[2:]:
        cluster.decided("drain_host", host, "blocked")
    (incident,) = eventually(lambda: incidents(cluster), "the incident")
    cluster.json("POST", "/v1/hold", {"incident": incident["id"], "kind": "swap_disk", "reason": "a switch"})


def incidents(cluster):
    return cluster.lines("/v1/incidents")


def let_people_in(cluster, told):
    team = {"name": "pay", "roles": ["operate"], "select": ["team=pay"]}
    told["team"] = cluster.json("POST", "/v1/tokens", team)["token"]
    cluster.json("POST", "/v1/hold", {"target": "east/e20", "reason": "ours"}, token=told["team"])
    with running_issuer() as issuer:
        groups = {"web": {"role": "operate", "select": ["team=web"]}}
        setting = json.dumps({"issuer": issuer.url, "client_id": "galewatch", "groups": groups})
        cluster.json("POST", "/v1/settings", {"name": "oidc", "value": setting})
        signed = {"id_token": issuer.sign(groups=["web"])}
        told["login"] = cluster.json("POST", "/v1/login", signed, token="none")["token"]


def story(cluster, told):
    """It goes between 0.9.0's story and each of its endings."""
    freeze_0_9_0.story(cluster, told)
    add_the_site(cluster)
    wait_for_ceph(cluster)
    open_an_incident(cluster)
    let_people_in(cluster, told)


def note_answers(cluster, told):
    earlier_notes(cluster, told)
    told["orders"], told["incidents"] = cluster.lines("/v1/orders"), incidents(cluster)
    told["machines"] = [one["machine"] for one in cluster.json("GET", "/v1/machines")]


def members(cluster):
    machines = (one["machine"] for one in cluster.json("GET", "/v1/machines"))
    return {machine["name"] for machine in machines if machine["holds_log"]}


def healed(cluster, told):
    """Killed like `killed`. But n5 was lost for good, and the worker n6 has taken its place."""
    port = load_cluster(cluster.folder).machines[0].port
    succeeds("machine", "add", f"n6=127.0.0.2:{port}", "--zone", 4, "-c", cluster.folder)
    cluster.start("n6")
    story(cluster, told)
    cluster.json("POST", "/v1/settings", {"name": "heal_after_s", "value": "10"})
    cluster.kill("n5")
    eventually(lambda: members(cluster) == {"n1", "n2", "n3", "n4", "n6"}, "the healing")
    eventually(lambda: any(cluster.folder.glob("data/n6/seals/snapshot-*")), "its gate to have a seal")
    cluster.json("POST", "/v1/settings", {"name": "heal_after_s", "value": "300"})
    freeze_0_8_0.begin_a_reboot(cluster)
    freeze_0_5_0.next_seal(cluster)
    freeze_0_5_0.last_moments(cluster, told)
    freeze_0_5_0.begin_two_drains(cluster)
    note_answers(cluster, told)


earlier_notes = freeze_0_5_0.note_answers
FIXTURES = stopped, killed, backup, workers, healed

if __name__ == "__main__":
    if sys.argv[1] == "runner":
        freeze_runner(sys.argv[2])
    else:
        freeze_0_8_0.story, freeze_0_5_0.note_answers = story, note_answers
        freeze_0_5_0.main(FIXTURES, FIRST_PORT, lambda *_: None, freeze_0_9_0.Target, PREAMBLES)
