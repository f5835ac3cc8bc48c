"""Awkward but lawful input, each at a chosen size: `python in_process.py SCENARIO SIZE [profile]`."""

import pstats
import random
import sys
from collections import Counter

import timed
from timed import BAD, Timed, fleet, narrow, service

from galewatch.evidence.event import Event
from galewatch.evidence.frames.variants import ENDED, Origin, variant
from galewatch.gate import records
from galewatch.policy.parse import default_policy_text, parse_policy


def pods(version, count, hosts):
    return [{"id": f"{version}-{n}", "host": f"h{n % hosts}", "version": version} for n in range(count)]


def places(name, instances):
    return [(name, one["host"], one["id"]) for one in instances]


def entries(services):
    return [(one["id"], host, None) for one in services for host in one["hosts"]]


def names(items):
    return [one["id"] for one in items]


def wide_rollout(size):
    """Half of a wide service fails on a new version, while 100 pods a second are replaced."""
    old, new = pods("v1", size, size // 2), pods("v2", size, size // 2)
    run = Timed(fleet(size // 2, [service("web", instances=old)]))
    run.order(records.Hold("service", "web", True, author="ann"))
    run.scrape(places("web", old))
    run.deploy(["web"], "v2")
    half = size // 2
    run.patch(updates=[{"service": "web", "instances": new[:half], "remove": names(old[:half])}])
    run.scrape(places("web", old[half:]), places("web", new[:half]))
    run.note("half replaced, failing")
    for at in range(half, half + 300):
        run.patch(False, updates=[{"service": "web", "instances": [new[at]], "remove": [old[at]["id"]]}])
        run.run_until(run.time + 0.01)
    run.note("300 updates of one pod")
    run.reindex()
    for _ in range(5):
        for part in range(10):
            value = BAD if part or _ < 3 else 0
            run.errors(places("web", new[part : half + 300 : 10]), value)
            run.wait(0.1)
    run.note("samples")
    run.patch(remove={"services": ["web"]})
    run.wait(1)
    run.note("removed")
    return run


def wide_flapping(size):
    """A wide service's instances each flap, out of step, after a deploy."""
    web = service("web", hosts=[f"h{n}" for n in range(size)])
    run, every = Timed(fleet(size, [web])), entries([web])
    run.scrape(every)
    run.deploy(["web"], "v2")
    run.note("deployed")
    for turn in range(120):
        second, part = divmod(turn, 10)
        run.errors(every[part::10], BAD if (second + part) // 3 % 2 else 0)
        run.wait(0.1)
    run.note("flapping")
    return run


def pods_on_one_host(size):
    """Unlisted pods that fail together, and end with stale markers."""
    run = Timed(fleet(100, [service("web", hosts=[f"h{n}" for n in range(20)])]))
    every = [("web", f"h{n % 20}", f"pod{n}") for n in range(size)]
    run.scrape(every)
    run.note("healthy")
    run.deploy(["web"], "v2")
    run.wait(1)
    run.scrape(bad=every, times=8)
    run.note("failing")
    run.scrape(every, times=4)
    run.note("healthy again")
    events = [Event(run.time, "error_rate", s, h, instance=i) for s, h, i in every]
    run.emit(events, [ENDED] * size)
    run.wait(150)
    run.note("ended")
    return run


def services_on_one_host(size):
    """Thousands of services share a few hosts, which fail and go unready."""
    services = [service(f"s{n}", f"g{n // 33}", hosts=["h0", "h1", f"h{2 + n % 98}"]) for n in range(size)]
    run = Timed(fleet(100, services, 10))
    run.scrape(entries(services))
    run.note("healthy")
    for turn in range(20):
        run.patch(False, hosts=[{"id": "h0", "rack": "r0", "ready": bool(turn % 2)}])
        run.wait(0.1)
    run.note("20 changes of readiness")
    run.deploy(names(services[::20]), "v2")
    for _ in range(12):
        run.hardware(["h0", "h1"], 50)
        run.scrape(bad=entries(services[::20]), times=1)
    run.note("drains and rollbacks")
    return run


def late_samples(size):
    """A wide service's bad samples from before a deploy arrive after it, a few at a time."""
    old = pods("v1", size, size // 2)
    run = Timed(fleet(size // 2, [service("web", instances=old)]))
    every = places("web", old)
    run.scrape(every)
    run.wait(40)
    run.deploy(["web"], "v2")
    run.wait(0.1)
    run.note("deployed")
    for part in range(100):
        for age_s in 33, 32, 31:
            run.errors(every[part::100], BAD, age_s)
        run.wait(0.1)
    run.note("late samples")
    return run


def notices(size):
    """Each pod of a wide service announces its version, during a rollout: two versions alternate."""
    web = service("web", hosts=[f"h{n}" for n in range(size)])
    run = Timed(fleet(size, [web]))
    run.scrape(entries([web]))
    run.note("healthy")
    for _ in range(100):
        run.emit([Event(run.time, "deploy", "web", text="v2")])
        run.time += 0.001
    run.wait(1)
    run.note("100 notices of one version")
    for turn in range(100):
        run.emit([Event(run.time, "deploy", "web", text=f"v{1 + turn % 2}")])
        run.time += 0.001
    run.wait(1)
    run.note("100 notices of two versions")
    return run


def silence(size):
    """Every series falls silent, comes back, fires, and falls silent again."""
    services = narrow(size, size // 4)
    run, every = Timed(fleet(size // 4, services)), entries(services)
    hosts = [f"h{n}" for n in range(size // 4)]
    for value in 0, 0, BAD:
        for _ in range(3):
            run.hardware(hosts, 0)
            run.errors(every, value)
            run.wait(1)
        run.note(f"all report {value}")
        run.wait(140)
        run.note("all silent")
    return run


def flapping(size):
    """Half of all instances fire and clear every three samples, with no deploy."""
    services = narrow(size, size // 4)
    run, half = Timed(fleet(size // 4, services)), entries(services[::2])
    for turn in range(12):
        run.errors(half, BAD if turn // 3 % 2 == 0 else 0)
        run.wait(4)
    run.note("a sample every 4 s")
    return run


def flapping_hosts(size):
    """Half of all hosts fire and clear every three samples."""
    run = Timed(fleet(size, narrow(4 * size, size)))
    for turn in range(24):
        run.hardware([f"h{n}" for n in range(0, size, 2)], 50 if turn // 3 % 2 == 0 else 0)
        run.wait(2)
    run.note("a sample every 2 s")
    return run


def _deployed_and_failing(services, hosts, deployed, failing):
    run = Timed(fleet(hosts, services))
    run.scrape(entries(services), times=4)
    run.note("healthy")
    run.deploy(names(deployed), "v2")
    run.wait(0.5)
    bad = set(names(failing))
    for _ in range(4):
        run.scrape(entries(one for one in services if one["id"] not in bad), entries(failing), 2, 2)
        run.note("failing")
    print("  ", Counter(one.rule or one.outcome for one in run.decisions))
    run.scrape(entries(services), times=5, gap_s=2)
    run.note("recovered")
    return run


def chain(size):
    """One long cycle of dependencies, all failing, a tenth of it just deployed."""
    services = [one | {"depends_on": [f"s{(n + 1) % size}"]} for n, one in enumerate(narrow(size, size // 4))]
    return _deployed_and_failing(services, size // 4, services[::10], services)


def mesh(size, each=30):
    """Each service depends on so many others. A fifth fail, and half of those were just deployed."""
    draw = random.Random(1)
    services = [
        one | {"depends_on": [f"s{k}" for k in draw.sample(range(size), each) if k != n]}
        for n, one in enumerate(narrow(size, size // 4))
    ]
    return _deployed_and_failing(services, size // 4, services[::10], services[::5])


def thin_mesh(size):
    return mesh(size, 6)


def layers(size):
    """No cycles: each service depends on ten with lower numbers. The lowest fails, and all above it."""
    draw, services = random.Random(1), narrow(size, size // 4)
    for n, one in enumerate(services):
        one["depends_on"] = [f"s{k}" for k in draw.sample(range(n), min(n, 10))]
    return _deployed_and_failing(services, size // 4, services[50::100], services)


def hub(size):
    """All depend on one, and a front end depends on all. The hub fails."""
    services = narrow(size, size // 4)
    for one in services[2:]:
        one["depends_on"] = ["s0"]
    services[1]["depends_on"] = names(services[2:1000])
    return _deployed_and_failing(services, size // 4, services[1::20], services[::2] + services[1::20])


def outage(size):
    """Everything fails, with no dependencies declared, and a tenth was just deployed."""
    services = narrow(size, size // 4)
    return _deployed_and_failing(services, size // 4, services[::10], services)


def big_patches(size):
    """A patch may name 20,000 services."""
    run = Timed(fleet(1000, narrow(1000, 1000)))
    run.patch(hosts=[{"id": f"n{n}", "rack": f"nr{n}"} for n in range(size)])
    run.wait(1)
    run.note("hosts in new racks")
    many = [service(f"x{n}", f"xg{n}", hosts=[f"n{n}", f"n{(n + 1) % size}"]) for n in range(size)]
    run.patch(services=many)
    run.wait(6)
    run.note("services in new groups")
    run.patch(services=[one | {"group": f"y{n}", "version": "v2"} for n, one in enumerate(many)])
    run.wait(6)
    run.note("all regrouped, on a new version")
    run.patch(hosts=[{"id": f"n{n}", "rack": "one", "ready": False} for n in range(size)])
    run.wait(1)
    run.note("all hosts moved and unready")
    run.patch(remove={"services": names(many)})
    run.wait(6)
    run.note("services removed")
    run.patch(remove={"hosts": [f"n{n}" for n in range(size)]})
    run.wait(1)
    run.note("hosts removed")
    return run


def wide_patches(size):
    """Small patches about services that are very wide."""
    old = pods("v1", size, 5000)
    run = Timed(fleet(5000, [service("web", instances=old)]) | {"tenants": [{"id": "t"}, {"id": "u"}]})
    run.scrape(bad=places("web", old))
    run.note("failing")
    run.patch(updates=[{"service": "web", "version": "v2"}])
    run.wait(1)
    run.note("a new version")
    run.patch(updates=[{"service": "web", "instances": [one | {"version": "v2"} for one in old]}])
    run.wait(1)
    run.note("all instances upgraded in place")
    run.patch(services=[service("web", "other", instances=old) | {"tenant": "u"}])
    run.wait(1)
    run.note("another group and tenant")
    run.scrape(bad=places("web", old))
    run.note("failing")
    run.patch(services=[service("web", instances=pods("v3", size, 5000))])
    run.wait(1)
    run.note("all replaced")
    run.patch(remove={"services": ["web"]})
    run.wait(1)
    run.note("removed")
    return run


def daemons_and_drains(size):
    """Twenty services run on every host, and half of the hosts fail. Their pods turn over meanwhile."""
    daemons = [service(f"d{n}", instances=pods("v1", size, size)) for n in range(20)]
    run = Timed(fleet(size, daemons))
    for _ in range(10):
        run.hardware([f"h{n}" for n in range(0, size, 2)], 50)
        run.wait(1)
    run.note("half of the hosts fail")
    for n in range(300):
        pod = {"id": f"new{n}", "host": f"h{n}", "version": "v1"}
        run.patch(False, updates=[{"service": f"d{n % 20}", "instances": [pod], "remove": [f"v1-{n}"]}])
        run.run_until(run.time + 0.01)
    run.note("300 updates of one pod")
    for n in range(300):
        run.patch(False, hosts=[{"id": f"h{2 * n + 1}", "rack": f"r{(2 * n + 1) // 40}", "ready": False}])
        run.run_until(run.time + 0.01)
    run.note("300 hosts go unready")
    return run


def rollback_blocks_drains(size):
    """A rollback of a service on every host is unfinished, while a tenth of the hosts fail."""
    every = pods("v1", size, size)
    run = Timed(fleet(size, [service("web", instances=every), *narrow(100, size)]))
    run.order(records.SetMode("rollback_deploy", "approve", author="ann"))
    run.scrape(places("web", every))
    run.deploy(["web"], "v2")
    run.patch(updates=[{"service": "web", "instances": [one | {"version": "v2"} for one in every]}])
    run.wait(1)
    run.scrape(bad=places("web", every), times=10)
    for _ in range(12):
        run.hardware([f"h{n}" for n in range(0, size, 10)], 50)
        run.wait(1)
    run.note("drains wait")
    print("  ", Counter(one.rule or one.outcome for one in run.decisions))
    for n in range(300):
        pod = {"id": f"new{n}", "host": f"h{n}", "version": "v1"}
        run.patch(False, updates=[{"service": "web", "instances": [pod], "remove": [f"v1-{n}"]}])
        run.run_until(run.time + 0.01)
    run.note("300 updates of one pod")
    return run


def _policy(**sections):
    text = default_policy_text().decode()
    for section, lines in sections.items():
        text = text.replace(f"\n{section}:\n", f"\n{section}:\n" + "".join(f"  {one}\n" for one in lines))
    return text.encode()


def many_conditions(size):
    """So many more signals of hosts, each with a condition and an action, on a fleet of 10,000 hosts."""
    services = narrow(10_000, 10_000)
    run = Timed(fleet(10_000, services))
    run.scrape(entries(services))
    run.note("healthy")
    policy = _policy(
        signals=[f"x{n}: {{of: host}}" for n in range(size)],
        conditions=[
            f"c{n}: {{signal: x{n}, fires: {{above: 5}}, clears: {{below: 1}}}}" for n in range(size)
        ],
        actions=[f"a{n}: {{target: host, when: [{{condition: c{n}, is: firing}}]}}" for n in range(size)],
    )
    run.order(records.Configure(run.gate.world.version, "replay", parse_policy(policy), "", b""))
    run.reindex()
    run.wait(1)
    run.note("policy applied")
    run.scrape(entries(services), times=10)
    run.note("healthy")
    for n in range(100):
        run.patch(False, services=[services[n] | {"hosts": ["h1", "h2", f"h{n + 3}"]}])
        run.run_until(run.time + 0.01)
    run.note("100 moves")
    return run


def clear_premises(size):
    """An action on hosts that wants every instance there to be clear."""
    when = "[{condition: host_faulty, is: firing}, {condition: service_errors, is: clear}]"
    policy = _policy(actions=[f"reboot: {{target: host, when: {when}}}"])
    services = narrow(size, size // 4)
    run, every = Timed(fleet(size // 4, services), policy), entries(services)
    run.scrape(every)
    run.note("healthy")
    run.scrape(bad=every[: 2 * size])
    run.note("two thirds fail")
    for turn in range(100):
        run.errors(every[turn // 3 : turn // 3 + 1], 0)
        run.wait(0.1)
    run.note("they recover one by one")
    return run


def unique_labels(size):
    """Every bad sample of 1,000 hosts has a label of its own."""
    run = Timed(fleet(1000))
    for turn in range(10):
        events = [Event(run.time, "hw_errors", host=f"h{n % 1000}", value=50) for n in range(size)]
        run.emit(events, [variant(Origin.SCRAPE, {"id": f"{turn} {n}"}) for n in range(size)])
        run.wait(5)
    run.note("samples")
    for turn in range(3):
        events = [Event(run.time, "burn_in", host=f"h{n % 1000}", value=1) for n in range(size // 4)]
        run.emit(events, [variant(Origin.SCRAPE, {"id": f"{turn} {n}"}) for n in range(size // 4)])
        run.wait(1)
    run.note(f"{3 * (size // 4)} facts")
    run.wait(140)
    run.note("silence")
    return run


def repeated_facts(size):
    """Every host's fact and every service's version is scraped, as gauges are."""
    services = narrow(size, size // 4)
    run = Timed(fleet(size // 4, services))
    for _ in range(4):
        run.emit([Event(run.time, "burn_in", host=f"h{n}", value=0) for n in range(size // 4)])
        run.wait(15)
    run.note("4 scrapes of facts")
    for _ in range(4):
        run.deploy(names(services), "v1")
        run.wait(15)
    run.note("4 scrapes of versions")
    run.emit([Event(run.time, "burn_in", host=f"unknown{n}", value=1) for n in range(size)])
    run.deploy([f"unknown{n}" for n in range(size)], "v1")
    run.wait(1)
    run.note("facts and deploys of strangers")
    return run


def crowded_host(size):
    """So many unlisted pods on each of two hosts. After a deploy, a third fail, which warrants nothing."""
    run = Timed(fleet(100, [service("web", hosts=["h0", "h1"])]))
    every = [("web", f"h{n % 2}", f"pod{n}") for n in range(2 * size)]
    run.scrape(every)
    run.deploy(["web"], "v2")
    run.wait(1)
    run.scrape(every[1::3] + every[2::3], every[::3], times=15, gap_s=2)
    run.note("a third fail")
    print("  ", [(one.kind, one.outcome) for one in run.decisions], [page.summary for page in run.pages])
    return run


def listed_on_one_host(size):
    """Listed pods, of one service, on two hosts."""
    old = pods("v1", size, 2)
    run = Timed(fleet(100, [service("web", instances=old)], 10))
    run.scrape(places("web", old))
    run.note("healthy")
    for n in range(300):
        pod = {"id": f"new{n}", "host": "h0", "version": "v1"}
        run.patch(False, updates=[{"service": "web", "instances": [pod], "remove": [f"v1-{n}"]}])
        run.run_until(run.time + 0.01)
    run.note("300 updates of one pod")
    run.reindex()
    for _ in range(8):
        run.hardware(["h0", "h1"], 50)
        run.scrape(bad=places("web", old[300:]), times=1)
    run.note("both hosts fail")
    return run


def turnover(size):
    """Unlisted pods live for three samples and fail, each under a new name. So do listed ones."""
    services = narrow(size, size // 4)
    listed = pods("0", size, size // 4)
    run = Timed(fleet(size // 4, [*services, service("web", instances=listed)]))
    for turn in range(1, 101):
        old, listed = listed, pods(str(turn), size, size // 4)
        run.patch(updates=[{"service": "web", "instances": listed, "remove": names(old)}])
        unlisted = [(name, host, f"pod{turn}") for name, host, _ in entries(services)]
        run.scrape(unlisted[::2], unlisted[1::2] + places("web", listed), gap_s=5)
        if turn % 20 == 0:
            run.note(f"{turn} generations, {len(run.gate.checkpoint()) >> 10} kB")
    return run


def long_runs(size):
    """Conditions of so many samples, ten of them on one signal."""
    line = "c{}: {{signal: error_rate, fires: {{above: 0.1}}, clears: {{below: 0.05}}, samples: {}}}"
    services = narrow(4000, 1000)
    run = Timed(fleet(1000, services), _policy(conditions=[line.format(n, size) for n in range(10)]))
    every = entries(services)
    run.scrape(every, times=10)
    run.note("healthy")
    run.scrape(bad=every, times=size + 2, gap_s=0.1)
    run.note("failing")
    run.scrape(every, times=3, gap_s=0.01, age_s=0.25)
    run.note("late samples")
    return run


def many_rules(size):
    """So many more budgets, rates and rules that keep hosts. A quarter of 2,000 hosts fail."""
    sorts = [
        "{type: budget, action: drain_host, per: rack, share: 0.5}",
        "{type: budget, action: drain_host, per: fleet, share: 0.9, within_s: 600}",
        "{type: keep, action: drain_host, hosts: 1}",
        "{type: rate, times: 50, per_s: 600}",
    ]
    run = Timed(
        fleet(2000, narrow(8000, 2000)), _policy(rules=[f"x{n}: {sorts[n % 4]}" for n in range(size)])
    )
    for _ in range(12):
        run.hardware([f"h{n}" for n in range(0, 2000, 8)], 50)
        run.wait(1)
    run.note("drains")
    return run


def blocked_fleet(size):
    """Half of the hosts fail and most wait for the budget, while hosts join and services move."""
    services = narrow(size, size)
    run = Timed(fleet(size, services, size))
    for _ in range(20):
        run.hardware([f"h{n}" for n in range(0, size, 2)], 50)
        run.wait(1)
    run.note("half fail")
    for n in range(200):
        run.patch(False, hosts=[{"id": f"new{n}", "rack": "r0"}], services=[services[n] | {"version": "v2"}])
        run.run_until(run.time + 0.01)
    run.note("200 hosts join")
    for turn in range(10):
        run.order(records.Stop(turn % 2 == 0, author="ann"))
        run.wait(0.1)
    run.note("5 stops and resumes")
    for _ in range(5):
        run.order(records.Configure(run.gate.world.version, "replay", run.gate.world.policy, "", b""))
        run.wait(0.1)
    run.note("5 policies")
    for turn in range(10):
        run.order(records.SetMode("drain_host", ["shadow", "live"][turn % 2], author="ann"))
        run.wait(0.1)
    run.note("10 modes")
    return run


def stuck_rollouts(size):
    """Every service is deployed, and its rollout stalls."""
    services = narrow(size, size // 4)
    run = Timed(fleet(size // 4, services))
    run.scrape(entries(services))
    run.deploy(names(services), "v2")
    run.wait(1)
    run.note("all deployed")
    stalled = {"version": "v2", "rollout": {"progress": run.time, "stalled": True}}
    run.patch(services=[one | stalled for one in services])
    run.scrape(entries(services), times=8, gap_s=10)
    run.note("all stalled")
    return run


def wide_dependency(size):
    """200 services that were just deployed depend on one very wide one, and share a rack with all."""
    wide = pods("v1", size, 5000)
    services = narrow(2000, 5000, depends_on=["web"])
    run = Timed(fleet(5000, [service("web", instances=wide), *services], 5000))
    every = entries(services) + places("web", wide)
    run.scrape(every, times=4)
    run.deploy(["web", *names(services[::10])], "v2")
    run.wait(1)
    run.note("deployed")
    for _ in range(3):
        run.scrape(bad=every, times=3, gap_s=2)
        run.note("failing")
    return run


def many_daemons(size):
    """So many services on each of 10,000 hosts. Each input names only the services, or only the hosts."""
    hosts = [f"h{n}" for n in range(10_000)]
    daemons = [service(f"d{n}", hosts=hosts) for n in range(size)]
    run = Timed(fleet(len(hosts), daemons))
    run.scrape(entries(daemons))
    run.note("healthy")
    run.deploy(names(daemons), "v2")
    run.wait(1)
    run.note("a notice for each")
    run.patch(False, hosts=[{"id": name, "rack": "new", "ready": False} for name in hosts])
    run.wait(1)
    run.note("all hosts unready")
    run.patch(remove={"services": names(daemons)})
    run.wait(1)
    run.note("all removed")
    return run


def awkward_notices(size):
    """Notices for a wide service that cannot share their work as easily."""
    web = service("web", hosts=[f"h{n}" for n in range(size)])
    run = Timed(fleet(size, [web]))
    for value in 0, BAD:
        for what, text, age_s in (
            ("a new version each", lambda n: f"build{n}", lambda n: 0),
            ("two versions, a backlog", lambda n: f"v{n % 2}", lambda n: 100 - n),
            ("two versions, skewed clocks", lambda n: f"v{n % 2}", lambda n: n % 3 * 11),
        ):
            run.wait(101)
            for _ in range(3):
                run.errors(entries([web]), value)
                run.wait(0.1)
            run.note(f"samples of {value}")
            for n in range(100):
                run.deploy(["web"], text(n), age_s(n))
                run.time += 0.001
            run.wait(1)
            run.note(what)
    return run


def version_backlog(size):
    """40 scrapes of a gauge at once, with two versions of each service, as during rollouts."""
    services = narrow(size, size // 4)
    run = Timed(fleet(size // 4, services))
    run.scrape(entries(services))
    for turn in range(40):
        run.deploy(names(services), f"v{1 + turn % 2}", 40 - turn)
    run.wait(1)
    run.note(f"{40 * size} notices")
    return run


def labelled_facts(size):
    """Each host has 60 series of a fact, all 0, and then each has labels that never repeat."""
    run = Timed(fleet(size))
    for turn in 0, 0, 1:
        events = [Event(run.time, "burn_in", host=f"h{n % size}", value=0) for n in range(60 * size)]
        run.emit(events, [variant(Origin.SCRAPE, {"id": f"{n} {turn}"}) for n in range(60 * size)])
        run.wait(15)
        run.note(f"{60 * size} facts")
    return run


if __name__ == "__main__":
    print(*sys.argv[1:3])
    profile = timed.profile() if "profile" in sys.argv else None
    finished = globals()[sys.argv[1]](int(sys.argv[2]))
    if profile:
        pstats.Stats(profile).sort_stats("cumulative").print_stats(45)
    else:
        finished.finish()
