"""Whatever patch, inventory or policy a gateway accepts, no gate or replica fails on it."""

import contextlib
import random
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.errors import InvalidInput
from galewatch.evidence.event import Event
from galewatch.gate import records
from galewatch.gateway.backend import fleet_jobs
from galewatch.policy.inventory import LABELS_MAX, TEXT_MAX, Host, Inventory, Patch, Tenant, parse_patch
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.sites.replacing import for_the_log
from galewatch.policy.source_labels import OTHER_VALUE_PREFIX
from tests.policy.test_slices import Editor

SITES = frozenset({"east"})
ODD_NAMES = ["east/", "east/x", "west/x", "/", "(site)", "east/(site)", "\0", "é" * 600, "a b", "@h1", "0"]
EDITS = [
    ("  latency_ms: {of: instance}", "  latency_ms: {of: host}"),
    ("  hw_errors: {of: host}", "  hw_errors: {of: instance}"),
    ("  burn_in: {of: host, role: fact}", "  burn_in: {of: instance, role: fact}"),
    ("unknown_after_s: 120", "unknown_after_s: 1"),
    ("reverts_deploy_within_s: 900", "reverts_deploy_within_s: 1"),
    (", reset_by_deploy: true", ", samples: 1"),
]


class Cluster(Rehearsal):
    """Each method does as its route does, and raises `InvalidInput` where that answers 400."""

    def __init__(self):
        inventory = Inventory([Host("h0", "r0")], [Tenant("t0")], [])
        super().__init__(parse_policy(default_policy_text()), inventory, 1_800_000_000.0)
        self.order(records.Setting("site.east", "{}")).raise_if_refused()

    @property
    def world(self):
        return self._gate.world

    def patch(self, text, site):
        packed = records.pack_patch(for_the_log(parse_patch(text), site, SITES))
        self.order(records.Change(packed)).raise_if_refused()

    def put_inventory(self, text, site):
        configure = records.Configure(self.world.version, "c")
        found = fleet_jobs.compare(self.world.pack(), configure, text, site, SITES)
        if found.fault:
            raise found.fault
        self.order(msgspec.structs.replace(configure, patch=found.difference)).raise_if_refused()

    def put_policy(self, text):
        configure = records.Configure(self.world.version, "c", parse_policy(text))
        fleet_jobs.try_edit(self.world.pack(), configure)
        self.order(configure).raise_if_refused()


def without_east(world):
    """As much of a world as an `Editor` reads."""
    targets = {
        of: {name: slots[name] for name in slots if not name.startswith("east/")}
        for of, slots in world.targets.items()
    }
    return SimpleNamespace(targets=targets, topology=world.topology)


def at_the_limits(draw, patch):
    """Returns it as JSON, with some names and labels that are odd, or about as long as they may be."""

    def changed(value, field=""):
        if field == "labels" and draw.random() < 0.05:
            return {f"l{number}": "v" for number in range(LABELS_MAX - draw.randrange(3))}
        if field == "labels" and draw.random() < 0.1:
            return {
                draw.choice(["site", "rack", "id", OTHER_VALUE_PREFIX + "rack"]): "x"
                * (TEXT_MAX - draw.randrange(7))
            }
        if isinstance(value, dict):
            return {name: changed(its, name) for name, its in value.items()}
        if isinstance(value, list | tuple):
            return list(map(changed, value))
        if isinstance(value, str) and value not in names:
            odd = draw.choice([value.ljust(TEXT_MAX - draw.randrange(7), "x"), draw.choice(ODD_NAMES)])
            names[value] = odd if draw.random() < 0.06 else value
        return names[value] if isinstance(value, str) else value

    names, parts = {}, msgspec.to_builtins(patch)
    for item in (item for sort in ("hosts", "tenants", "services") for item in parts.get(sort, ())):
        item.setdefault("labels", {})
    return msgspec.json.encode(changed(parts))


@pytest.mark.parametrize("site", ["east", None])
@pytest.mark.parametrize(
    "host", [Host("h", "r", labels={f"l{k}": "" for k in range(LABELS_MAX - 1)}), Host("h", "r" * TEXT_MAX)]
)
def test_a_patch_that_its_site_takes_past_a_limit_is_refused_with_the_cause(site, host):
    host = host if site else msgspec.structs.replace(host, id="east/h")
    with pytest.raises(
        InvalidInput, match=r"site's prefix and two labels.*hosts\[0\]|of the site with no name"
    ):
        Cluster().patch(msgspec.json.encode(Patch([host])), site)


@pytest.mark.parametrize("seed", range(6))
def test_no_gate_fails_on_what_a_gateway_accepts(seed):
    draw, editor, cluster, taken = random.Random(seed), Editor(seed), Cluster(), Counter()
    for editor.turn in range(150):
        site, how = draw.choice(["east", None]), draw.choices(["patch", "inventory", "policy"], [20, 1, 1])[0]
        patch = editor.patch(without_east(cluster.world))
        if site or how == "inventory":  # It must bring all that it refers to.
            hosts, tenants = [Host(editor.name("h"), "r0")], [Tenant("t0")]
            services = [editor.service(editor.name("s"), [hosts[0].id], ["t0"])]
            patch = (Patch if how == "patch" else Inventory)(hosts, tenants, services)
        with contextlib.suppress(InvalidInput):
            if how == "policy":
                cluster.put_policy(default_policy_text().decode().replace(*draw.choice(EDITS)).encode())
            else:
                (cluster.patch if how == "patch" else cluster.put_inventory)(at_the_limits(draw, patch), site)
            taken[site] += 1
        services = list(cluster.world.targets["service"])[:5]
        cluster.send([Event(cluster.time, "deploy", name, text=editor.name("v", 2)) for name in services])
        cluster.run_until(cluster.time + 1)
    assert min(taken["east"], taken[None]) > 15
    assert cluster._gate.checkpoint()
