"""Parameters from labels, and instances as targets, with real replicas."""

import pytest
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.portrait import portray
from galewatch.gate import records
from galewatch.gate.view.prospects import explain, hosts_in_turn
from galewatch.policy.inventory import Instance, Patch, Service
from tests.runbooks.gateway import Gateway
from tests.runbooks.site import Site, policy_of

SIGNALS = """
signals: {failed: {of: host}, slow: {of: host}, crashes: {of: instance}}
conditions:
  down: {signal: failed, fires: {above: 0.5}, clears: {below: 0.5}}
  slow: {signal: slow, fires: {above: 0.5}, clears: {below: 0.5}}
  crashing: {signal: crashes, fires: {above: 0.5}, clears: {below: 0.5}}
actions:
"""
DOWN = "target: host, when: [{condition: down, is: firing}]"
UNIT = f"{DOWN}, params: {{unit: {{label: name}}}}"
MASKS = f"mask: {{{UNIT}}}", "unmask: {target: host, undoes: mask, when: [{condition: down, is: clear}]}"
CRASHING = "target: instance, when: [{condition: crashing, is: firing}]"


def text_of(kinds, rules=""):
    return SIGNALS + "".join(f"  {kind}\n" for kind in kinds) + rules


class Fleet(Site):
    def __init__(self, *kinds, rules="", text=None):
        super().__init__(text or text_of(kinds, rules))

    def units(self, seconds, slow=None, **failed):
        """Those of h1."""
        for _ in range(seconds):
            self.wait(1)
            for signal, values in ("failed", failed), ("slow", slow or {}):
                self.send(
                    [
                        Event(self.time, signal, host="h1", value=value, labels={"name": name})
                        for name, value in values.items()
                    ]
                )

    def place(self, **hosts):
        instances = tuple(Instance(name, host) for name, host in hosts.items())
        patch = Patch(services=[Service("cart", "g", "t", version="v1", instances=instances)])
        self.order(records.Change(records.pack_patch(patch))).raise_if_refused()
        self.series, self.hosts = (
            SeriesIndex(self._gate.world.catalog, self._gate.world.policy.signals),
            hosts,
        )

    def pods(self, seconds, **values):
        for _ in range(seconds):
            self.wait(1)
            self.send(
                [
                    Event(
                        self.time,
                        "crashes",
                        service="cart",
                        host=self.hosts[name],
                        instance=name,
                        value=value,
                    )
                    for name, value in values.items()
                ]
            )

    def did(self):
        return [
            " ".join([one.kind, *one.params.values()])
            for one in self.actions.values()
            if one.state != "cancelled"
        ]

    def judged(self):
        return [self.outcomes.get(one.number) for one in self.actions.values()]

    def paged(self):
        return sorted({page.key for page in self.pages if not page.key.startswith("approve")})

    def act(self, kind, target, **params):
        return self.order(
            records.Request(kind, target, self.position, params, key=str(self.position), author="ann")
        )


def test_each_unit_has_its_own_action_settling_and_outcome():
    site = Fleet(f"restart: {{{UNIT}, settles_s: 30}}")
    site.units(1, web=1, db=0, ok=0)
    site.units(20, web=1, db=1, ok=0)
    assert site.did() == ["restart web", "restart db"]
    site.units(30, web=0, db=1, ok=0)
    assert site.did() == ["restart web", "restart db", "restart db"]
    assert (site.judged(), site.paged()) == (["helped", "did_not_help", None], ["no better restart"])


def test_another_units_bad_samples_are_no_verdict():
    site = Fleet(f"restart: {{{UNIT}, settles_s: 20}}")
    site.units(10, web=1, db=0)
    site.units(60, db=1)
    assert site.judged()[0] is None
    site.units(70, db=1)
    assert site.judged()[0] == "unknown"


def test_a_unit_that_keeps_failing_does_not_take_every_turn():
    site = Fleet(f"restart: {{{UNIT}}}", rules="rules: {rest: {type: hold_down, seconds: 10}}")
    site.units(45, web=1, db=1)
    assert site.did()[:3] == ["restart web", "restart db", "restart web"]


def test_a_unit_that_has_spent_its_rate_holds_up_no_other():
    site = Fleet(
        f"restart: {{{UNIT}}}", rules="rules: {once: {type: rate, times: 1, per_s: 999, same_params: true}}"
    )
    site.units(20, web=1, db=0)
    site.units(5, web=0, db=0)
    site.units(20, web=1, db=1)
    assert site.did() == ["restart web", "restart db"]


def test_a_series_without_the_label_pages_and_supports_nothing():
    site = Fleet(f"restart: {{{UNIT}, settles_s: 99}}")
    site.report("failed", 10, h1=1, h2=1, labels={"device": "sda"})
    site.report("failed", 5, h3=1)
    site.units(10, web=1)
    assert (site.did(), site.paged()) == (["restart web"], ["no label restart"])


def test_another_premise_must_hold_for_the_same_unit():
    both = UNIT.replace("}]", "}, {condition: slow, is: firing}]")
    site = Fleet(f"restart: {{{both}, settles_s: 99}}")
    site.units(20, web=1, db=1, ok=0, slow={"web": 0, "db": 1, "ok": 1})
    assert site.did() == ["restart db"]


def test_each_unit_has_its_own_undo_which_waits_for_its_own_series():
    site = Fleet(*MASKS)
    site.units(25, web=1, db=1, mail=1)
    site.units(150, web=1, db=0)
    assert site.did()[3:] == ["unmask db"]
    site.units(20, web=0, db=0, mail=0)
    assert sorted(site.did()[4:]) == ["unmask mail", "unmask web"]


def test_an_edit_that_loses_a_units_labels_undoes_nothing():
    site = Fleet(*MASKS)
    site.units(10, web=1, ok=0)
    edited = policy_of(text_of(MASKS).replace("above: 0.5", "above: 0.6").replace("down", "dead"))
    site.order(records.Configure(site._gate.world.version, "replay", edited)).raise_if_refused()
    site.units(20, ok=0)
    assert site.did() == ["mask web"]


def test_a_veto_covers_one_unit_until_that_recovers():
    site = Fleet(*MASKS)
    site.units(10, web=1, db=0)
    site.act("unmask", "h1", unit="web")
    site.units(20, web=1, db=1)
    assert site.did() == ["mask web", "unmask web", "mask db"]
    site.units(5, web=0, db=1)
    site.units(10, web=1, db=1)
    assert site.did()[3:] == ["mask web"]


@pytest.mark.parametrize("route", ["lines", "otlp"])
def test_only_labels_that_a_parameter_names_tell_texts_apart(route):
    pattern = "failed: {of: host, metric: log, pattern: killed, within_s: 60}"
    gateway = Gateway(text_of(MASKS).replace("failed: {of: host}", pattern))
    for request in range(3):
        for unit, text in ("web", "killed"), ("db", "well"):
            gateway.log(route, text, text, name=unit, request=str(request))
    variants = gateway.observations.variants(gateway.series("failed"), "down")
    assert {one.labels["name"]: one.reading.state for one in variants} == {"web": "firing", "db": "clear"}
    assert (len(variants), gateway.value("down")) == (2, 6)


def test_an_undo_that_failed_is_tried_again():
    class Flaky(Fleet):
        def _record(self, record):
            fails = isinstance(record, records.Result) and len(self.actions) == 2
            super()._record(replace(record, outcome="failed") if fails else record)

    site = Flaky(*MASKS)
    site.units(10, web=1)
    site.units(30, web=0)
    assert site.did() == ["mask web", "unmask web", "unmask web"]


def test_one_instance_may_fire_while_a_deploy_notice_is_repeated():
    text = text_of([f"replace: {{{CRASHING}, settles_s: 99}}"])
    text = text.replace("signals: {", "signals: {deploy: {of: service, role: deploy}, ")
    site = Fleet(text=text.replace("signal: crashes,", "signal: crashes, reset_by_deploy: true,"))
    site.place(a="h0", b="h2", c="h2")
    for _ in range(3):
        site.send([Event(site.time, "deploy", service="cart", text="v2")])
        site.pods(10, a=1, b=0, c=0)
    assert site.did() == ["replace a h0"]


def test_a_silent_instance_is_a_need():
    text = text_of([f"replace: {{{CRASHING.replace('crashing', 'mute')}, settles_s: 999}}"])
    site = Fleet(
        text=text.replace("conditions:", "conditions:\n  mute: {signal: crashes, silent_for_s: 150}")
        + "rules: {storm: {type: brake, actions: [replace], condition: mute, min_healthy: 0.1}}"
    )
    site.place(a="h0", b="h2", c="h2")
    site.pods(5, a=0, b=0, c=0)
    site.pods(190, b=0, c=0)
    assert site.did() == ["replace a h0"]


def test_a_person_must_say_which_unit():
    site = Fleet(*MASKS)
    assert "say which unit" in site.act("mask", "h1").message
    site.act("mask", "h1", unit="web")
    site.units(20, web=1, db=1)
    site.units(20, web=0, db=0)
    assert site.did() == ["mask web", "mask db", "unmask db"]


def test_each_unit_climbs_its_own_ladder_and_a_step_without_labels_follows_any():
    site = Fleet(
        f"restart: {{{UNIT}, settles_s: 20}}",
        f"reinstall: {{{UNIT}, settles_s: 20, after: restart}}",
        f"reboot: {{{DOWN}, settles_s: 20, after: reinstall}}",
    )
    site.units(18, web=1, db=1, mail=1)
    site.units(100, web=1, db=0, mail=1)
    assert site.did()[3:] == ["reinstall web", "reinstall mail", "reboot"]
    assert site.paged() == ["no better reboot"]


@pytest.mark.parametrize(
    ("successor", "outcome"), [({"d": 0}, "helped"), ({"d": 1}, "did_not_help"), ({}, "unknown")]
)
def test_an_instance_that_leaves_is_judged_on_its_successors(successor, outcome):
    site = Fleet(f"replace: {{{CRASHING}, settles_s: 15}}")
    site.place(a="h0", b="h2", c="h2")
    site.pods(10, a=1, b=0, c=0)
    site.place(d="h0", b="h2", c="h2")
    site.pods(5, b=0, c=0)
    site.pods(13, b=0, c=0, **successor)
    assert site.did() == ["replace a h0"] + ["replace d h0"] * (outcome == "did_not_help")
    assert ({one.target for one in site.actions.values()}, site.judged()[0]) == ({"cart"}, outcome)


def test_a_step_that_was_undone_and_did_not_help_pages():
    site = Fleet(
        f"restart: {{{DOWN}, settles_s: 10}}",
        f"drain: {{{DOWN}, settles_s: 120, after: restart}}",
        f"undrain: {{{DOWN.replace('firing', 'clear')}, undoes: drain}}",
    )
    site.units(40, web=1)
    site.units(20, web=0)
    site.units(120, web=1)
    assert (site.did(), site.paged()) == (["restart", "drain", "undrain"], ["no better drain"])


def test_a_hold_on_a_host_blocks_only_the_instances_on_it():
    site = Fleet(f"replace: {{{CRASHING}, settles_s: 99}}")
    site.place(a="h0", b="h2", c="h2")
    site.order(records.Hold("host", "h0", True))
    site.pods(20, a=1, b=1, c=0)
    assert site.did() == ["replace b h2"]
    assert site.decisions[site.act("replace", "cart", instance="a").decision - 1].rule == "hold"
    site.order(records.Hold("host", "h0", False))
    site.wait(8)
    assert site.did() == ["replace b h2", "replace a h0"]


def test_a_selector_blocks_the_instances_on_a_host_while_that_matches():
    site = Fleet(f"replace: {{{CRASHING}, settles_s: 99}}")
    site.place(a="h0", b="h2", c="h2")
    site.order(records.Hold("host", "", True, select=("role=db",), reason="migration"))
    site.pods(20, a=1, b=0, c=0)
    view, observations = site._gate.view, site._gate.shards[0].observations
    hosts = [portray(observations, "host", host) for host in hosts_in_turn(view, "cart")]
    shown = explain(view, "cart", portray(observations, "service", "cart"), hosts).prospects["replace"]
    assert (site.did(), shown.state, "migration" in shown.reason) == ([], "held", True)
    site.relabel("h0", role="web")
    site.wait(8)
    assert site.did() == ["replace a h0"]


def test_an_instances_undo_waits_for_that_instance():
    back = CRASHING.replace("firing", "clear")
    site = Fleet(f"isolate: {{{CRASHING}}}", f"rejoin: {{{back}, undoes: isolate}}")
    site.place(a="h0", b="h2", c="h2")
    site.pods(20, a=1, b=1, c=1)
    site.pods(15, a=1, b=0, c=1)
    assert site.did()[3:] == ["rejoin b h2"]
    site.pods(20, a=0, b=0, c=0)
    assert site.did()[4:] == ["rejoin a h0", "rejoin c h2"]


@pytest.mark.parametrize(
    ("kind", "place"),
    [
        (UNIT.replace("firing", "clear"), r"when\[0\]"),
        (UNIT.replace("name}", "name, value: 1}"), "params.unit"),
        (f"{DOWN}, params: {{unit: {{}}}}", "params.unit"),
        (f"{DOWN}, undoes: mask, params: {{disk: {{label: device}}}}", "params.disk"),
        (f"{CRASHING}, params: {{host: {{value: x}}}}", "params.host"),
        (f"{DOWN}, verb: reboot", "verb"),
        (f"{DOWN}, verb: delete_pod", "verb"),
        (CRASHING.replace("instance", "service") + ", verb: scale, params: {by: {value: 1}}", "verb.* max"),
        (CRASHING.replace("crashing", "down"), r"when\[0\]"),
        (CRASHING.replace("firing", "firing, on_more_than: 0.9"), r"when\[0\].on_more_than"),
    ],
)
def test_what_cannot_work_is_refused(kind, place):
    with pytest.raises(InvalidInput, match=f"actions.it.{place}"):
        policy_of(text_of([MASKS[0], f"it: {{{kind}}}"]))


def test_a_ladder_that_ends_with_its_first_symptom_firing_pages():
    reboot = f"reboot: {{{DOWN.replace('down', 'slow')}, after: restart, settles_s: 10}}"
    site = Fleet(f"restart: {{{DOWN}, settles_s: 10}}", reboot)
    site.units(22, web=1, slow={"web": 1})
    site.units(300, web=1, slow={"web": 0})
    assert (site.did(), site.paged()) == (["restart", "reboot"], ["no better restart"])


def test_a_successor_whose_samples_are_all_bad_shows_no_help_before_it_fires():
    text = text_of([f"delete: {{{CRASHING}, settles_s: 15}}"])
    site = Fleet(text=text.replace("{signal: crashes,", "{signal: crashes, for_s: 30,"))
    site.place(a="h1", b="h2")
    site.pods(36, a=1, b=0)
    site.place(c="h1", b="h2")
    site.pods(22, c=1, b=0)
    assert site.judged() == ["unknown"]


@pytest.mark.parametrize(
    ("slow", "restarted"), [({"b": 0}, True), ({"b": 1}, True), ({"a": 1, "b": 0}, False)]
)
def test_another_units_guard_says_nothing_of_a_unit_that_has_none(slow, restarted):
    site = Fleet("restart: {" + UNIT.replace("firing}", "firing}, {condition: slow, is: clear}") + "}")
    site.units(5, slow=slow)
    site.units(15, slow=slow, a=1)
    assert bool(site.acted()) == restarted
