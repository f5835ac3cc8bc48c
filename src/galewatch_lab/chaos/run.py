"""One recorded run: a fleet, readers, an operator and a target, against a cluster that is being hurt."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from galewatch.client.access import Access
from galewatch.cluster.config import ZONES
from galewatch.cluster.folder import write_json
from galewatch.errors import Unavailable
from galewatch_lab.bench.assignment import processes_needed
from galewatch_lab.bench.limits import patience_s, within
from galewatch_lab.bench.load import Load
from galewatch_lab.bench.local import LocalCluster
from galewatch_lab.bench.scenarios import REASONER
from galewatch_lab.chaos import runbook
from galewatch_lab.chaos.disasters import DISASTERS, Disasters
from galewatch_lab.chaos.nemesis import Nemesis
from galewatch_lab.chaos.network import Network
from galewatch_lab.chaos.operator import Operator
from galewatch_lab.chaos.orders import OnCall
from galewatch_lab.chaos.repairs import FILLS_DISKS
from galewatch_lab.chaos.stage import Stage
from galewatch_lab.check.api import Inventory
from galewatch_lab.check.observe import Observer
from galewatch_lab.check.policy import REFERENCE, Policy
from galewatch_lab.check.record import Fault, Run, start_record, write_seen
from galewatch_lab.fleet.intent import scripted
from galewatch_lab.fleet.pager import MockPager
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.target import MockTarget, Quirk
from galewatch_lab.fleet.workload import SPIKES, Burst, Workload

PROBE_EVERY_S = 0.25
OVERLOAD_EVERY_S = 120
OVERLOAD_S = 15.0
QUIRKS = {Quirk.SLOW: 0.01, Quirk.REFUSES: 0.01, Quirk.DROPS_REQUEST: 0.01, Quirk.DROPS_ANSWER: 0.01}


class NoRecovery(Unavailable):
    """The cluster was not ready after a fault, or gave a person no answer. The run went on."""


@dataclass(frozen=True)
class Plan:
    record: Path
    seed: int
    scale: float
    duration_s: float
    overload: float
    """How many times the usual load comes in a storm, once every two minutes."""
    settles: bool
    orders: bool
    """Whether a person on call gives orders, answers pages, and edits the policy and the inventory."""
    churn: float = 0.0
    """Changes to the inventory, a second."""
    spikes: float = SPIKES
    rollouts: float = 0.0
    has_runbook: bool = False

    @property
    def policy(self) -> Policy:
        return runbook.POLICY if self.has_runbook else REFERENCE

    @property
    def workload(self) -> Workload:
        starts = range(OVERLOAD_EVERY_S // 2, int(self.duration_s - OVERLOAD_S), OVERLOAD_EVERY_S)
        bursts = tuple(Burst(start, OVERLOAD_S, self.overload) for start in starts)
        return Workload(
            self.seed,
            self.scale,
            self.duration_s,
            bursts=bursts,
            changes_per_s=self.churn,
            spikes=self.spikes,
            rollouts=self.rollouts,
        )

    def target(self, host: str = "127.0.0.1", port: int = 0) -> MockTarget:
        # A target that answers 202 can be followed up only by settling.
        early = self.settles and self.seed % 2 == 0
        return MockTarget(
            self.record,
            host=host,
            port=port,
            settles=self.settles,
            accepts_early=early,
            quirks=QUIRKS,
            seed=self.seed,
        )

    def begin(self, machines: list[str], pager: bool) -> Inventory:
        inventory = Script.of(self.workload).fleet.inventory()
        start_record(
            self.record,
            Run(
                1,
                inventory,
                "settles" if self.settles else "cannot_settle",
                machines,
                pager=pager,
                policy=self.policy,
            ),
        )
        if not self.orders:  # Those move the thresholds and the instances that the script was written for.
            steps = frozenset(itertools.product(runbook.STEPS, runbook.hosts_with_units(inventory)))
            write_seen(self.record, "script", [replace(scripted(Script.of(self.workload)), others=steps)])
        return inventory


async def run_local(
    plan: Plan,
    kinds: Sequence[str],
    announce: Callable[[Fault], None],
    nodes: int = ZONES,
    say: Callable[[str], None] = lambda _: None,
) -> None:
    """Hurts a new cluster in the record's folder. Raises `NoRecovery` with the record complete."""
    failures: list[BaseException] = []
    cluster = LocalCluster(plan.record / "machines" / "init")
    inventory = plan.begin(cluster.names, pager=True)
    policy = plan.record / "policy.json" if plan.has_runbook else None
    if policy:
        write_json(policy, plan.policy)
    async with (
        plan.target() as target,
        plan.target() as spare,
        MockPager(plan.record, plan.seed) as pager,
        Network() as network,
    ):
        stage = Stage(
            cluster, network, plan.record, announce, own_disks=not FILLS_DISKS.keys().isdisjoint(kinds)
        )
        spare.executes = calls = target.executes
        spare.on_rollback = lambda service, version: target.on_rollback(service, version)

        async def survive(what: str, work: Awaitable[None]) -> None:
            try:
                await work
            except* Unavailable as errors:
                failures.extend(errors.exceptions)
                say(f"The run has failed, and goes on without {what}: {_first_cause(errors)}")

        async def hurt(observer: Observer, start: float) -> None:
            nemesis = Nemesis(stage, observer, [kind for kind in kinds if kind not in DISASTERS], plan.seed)
            await survive("faults", nemesis.run(start, plan.duration_s, plan.workload.bursts))

        async def destroy() -> None:
            disasters = Disasters(stage, calls, [tenant.id for tenant in inventory.tenants], plan.seed)
            await survive("disasters", disasters.run([kind for kind in kinds if kind in DISASTERS]))

        with contextlib.closing(stage.disks), contextlib.ExitStack() as afterwards:
            async with cluster:
                await stage.found(
                    inventory,
                    [target.url, spare.url],
                    pager.url,
                    replace(REASONER, seed=plan.seed),
                    nodes,
                    policy,
                )
                await _record(plan, inventory, cluster.client, target, pager, hurt, stage.adopt, survive)
                if not failures and not DISASTERS.keys().isdisjoint(kinds):
                    afterwards.enter_context(_off_the_record(plan.record))
                    await destroy()
    if failures:
        raise NoRecovery(_first_cause(failures[0]))


def _first_cause(error: BaseException) -> str:
    return _first_cause(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else str(error)


@contextlib.contextmanager
def _off_the_record(record: Path) -> Iterator[None]:
    """What the target, the pager and the stage write meanwhile goes to `disasters/`, and not `seen/`."""
    seen, complete = record / "seen", record / "seen-before-disasters"
    seen.rename(complete)
    seen.mkdir()
    try:
        yield
    finally:
        seen.rename(record / "disasters")
        complete.rename(seen)


async def run_remote(plan: Plan, client: Path, host: str, port: int) -> None:
    """Records a new cluster that something else hurts. Its actuator must be this host and port.

    With orders, its pager must be the next port.
    """
    inventory = plan.begin(list(Access.load(client).urls)[:ZONES], pager=plan.orders)
    async with (
        plan.target(host, port) as target,
        MockPager(plan.record, plan.seed, host, port + 1 if plan.orders else 0) as pager,
    ):
        await _record(plan, inventory, client, target, pager, lambda *_: asyncio.sleep(0), lambda _: None)


async def _record(
    plan: Plan,
    inventory: Inventory,
    client: Path,
    target: MockTarget,
    pager: MockPager,
    hurt: Callable[[Observer, float], Awaitable[None]],
    edited: Callable[[Inventory], None],
    survive: Callable[[str, Awaitable[None]], Awaitable[None]] = lambda _, work: work,
) -> None:
    """`survive` runs work whose failure need not cost the record."""
    async with (
        Load(plan.workload, client, plan.record, processes=max(2, processes_needed(plan.workload))) as load,
        Observer(client, plan.record, PROBE_EVERY_S) as observer,
    ):
        start, target.on_rollback = time.time() + 1, load.roll_back
        operator = Operator(observer, inventory, plan.seed)
        work: list[Awaitable[None]] = [
            load.run(start),
            survive("requests", operator.run(start + plan.duration_s)),
            hurt(observer, start),
        ]
        if plan.has_runbook:
            units = runbook.Units(inventory, target.executes, plan.seed)
            work.append(units.run(client, plan.record, start, start + plan.duration_s))
        if plan.orders:
            on_call = OnCall(
                observer,
                operator,
                pager,
                target,
                plan.policy,
                plan.seed,
                None if plan.churn or plan.rollouts else edited,
            )
            work.append(survive("orders", on_call.run(start + plan.duration_s)))
        tasks = [asyncio.ensure_future(each) for each in work]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:  # A fault left running would start machines that nobody stops.
                task.cancel()
        async with within(patience_s(plan.workload), "reading the log back"):
            await observer.collect()
