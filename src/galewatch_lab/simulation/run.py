"""One seed, from founding to verdict: a storm, then only a majority, then everyone, then a last power cut."""

import asyncio
import contextlib
import enum
import gc
import traceback
from collections.abc import Callable

import msgspec
import xxhash

from galewatch.log import ranges
from galewatch_lab.simulation.branches import counting_branches
from galewatch_lab.simulation.changes import Changes
from galewatch_lab.simulation.disasters import Disasters
from galewatch_lab.simulation.disk_drills import fill_all, wipe_each_in_turn
from galewatch_lab.simulation.episodes import run_episodes
from galewatch_lab.simulation.healing import Healing, add_spares
from galewatch_lab.simulation.holds import run_with_holds
from galewatch_lab.simulation.incidents import run_with_incidents
from galewatch_lab.simulation.joining import JoiningStage
from galewatch_lab.simulation.log_stage import LogStage
from galewatch_lab.simulation.nemesis import RECOVERY_S, Nemesis
from galewatch_lab.simulation.patches import run_with_patches
from galewatch_lab.simulation.pools import run_with_pools
from galewatch_lab.simulation.restores import restore_at_random
from galewatch_lab.simulation.restraints import run_with_restraints
from galewatch_lab.simulation.retention import RetentionStage
from galewatch_lab.simulation.runbooks import run_a_rough_runbook, run_a_runbook
from galewatch_lab.simulation.sandbox import narrating
from galewatch_lab.simulation.sites import run_with_sites
from galewatch_lab.simulation.stage import PROGRESS_S, Stage
from galewatch_lab.simulation.succession import Succession
from galewatch_lab.simulation.system_stage import SystemStage, system_stage
from galewatch_lab.simulation.teams import run_with_teams
from galewatch_lab.simulation.timeline import Broken, Timeline
from galewatch_lab.simulation.upgrades import Upgrades
from galewatch_lab.simulation.waits import run_with_waits

_LAST_STORM_S = 5.0


class Scope(enum.StrEnum):
    LOG = "log"
    JOINING = "joining"
    RETENTION = "retention"
    SYSTEM = "system"
    CHANGES = "changes"
    HEALING = "healing"
    SUCCESSION = "succession"
    DISASTERS = "disasters"
    UPGRADES = "upgrades"
    DISCOVERY = "discovery"
    RESTORES = "restores"
    SIGNALS = "signals"
    RUNBOOKS = "runbooks"
    ROUGH_RUNBOOKS = "rough-runbooks"
    HOLDS = "holds"
    RESTRAINTS = "restraints"
    POOLS = "pools"
    PATCHES = "patches"
    EPISODES = "episodes"
    SITES = "sites"
    TEAMS = "teams"
    INCIDENTS = "incidents"
    WAITS = "waits"


_LOG_STAGES = {Scope.LOG: LogStage, Scope.JOINING: JoiningStage, Scope.RETENTION: RetentionStage}


class Outcome(msgspec.Struct, frozen=True):
    seed: int
    failure: str | None
    simulated_s: float
    entries: int
    fingerprint: str
    """Of every committed entry and the number of events, so two runs that share it went the same way."""
    marks: dict[str, int]


def simulate(scope: Scope, seed: int, trace: Callable[[str], None] | None = None) -> Outcome:
    timeline, failure = Timeline(f"{scope} {seed}", trace), None
    if scope in (
        Scope.RESTORES,
        Scope.SIGNALS,
        Scope.RUNBOOKS,
        Scope.ROUGH_RUNBOOKS,
        Scope.HOLDS,
        Scope.RESTRAINTS,
        Scope.POOLS,
        Scope.PATCHES,
        Scope.EPISODES,
        Scope.SITES,
        Scope.TEAMS,
        Scope.INCIDENTS,
        Scope.WAITS,
    ):
        return _restore(timeline, seed, scope)
    with contextlib.ExitStack() as stack:
        gc.disable()  # When a collection comes depends on earlier runs, and finalizers would notice.
        stack.callback(gc.enable)
        stack.callback(asyncio.events._set_running_loop, None)
        stack.enter_context(narrating(timeline))
        stack.enter_context(counting_branches(timeline))
        whole_system = system_stage(timeline, follows_a_source=scope is Scope.DISCOVERY)
        log_alone = _LOG_STAGES.get(scope)
        stage = log_alone(timeline) if log_alone else stack.enter_context(whole_system)
        story: list[asyncio.Task[object]] = []
        stage.outside.programs["clients"] = lambda _: story.append(stage.spawn(_tell(stage, scope)))
        stage.outside.start()
        try:
            timeline.run(lambda: bool(story) and story[0].done())
            story[0].result()
        except Exception as error:
            failure = _describe(timeline, error)
        ending = stage.audit.entries, next(timeline.serials), timeline.now
        outcome = Outcome(
            seed,
            failure,
            timeline.now,
            stage.audit.head.index,
            xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(ending)),
            dict(+timeline.marks),
        )
        for host in stage.network.hosts.values():
            host.kill()
    return outcome


def _restore(timeline: Timeline, seed: int, scope: Scope) -> Outcome:
    entries, failure = [], None
    try:
        if scope is Scope.RUNBOOKS:
            entries = run_a_runbook(timeline)
        elif scope is Scope.EPISODES:
            entries = run_episodes(timeline)
        elif scope is Scope.SITES:
            entries = run_with_sites(timeline)
        elif scope is Scope.TEAMS:
            entries = run_with_teams(timeline)
        elif scope is Scope.INCIDENTS:
            entries = run_with_incidents(timeline)
        elif scope is Scope.WAITS:
            entries = run_with_waits(timeline)
        elif scope is Scope.HOLDS:
            entries = run_with_holds(timeline)
        elif scope is Scope.RESTRAINTS:
            entries = run_with_restraints(timeline)
        elif scope is Scope.PATCHES:
            entries = run_with_patches(timeline)
        elif scope is Scope.POOLS:
            entries = run_with_pools(timeline)
        elif scope is Scope.ROUGH_RUNBOOKS:
            entries = run_a_rough_runbook(timeline)
        else:
            entries = restore_at_random(timeline, scope is Scope.SIGNALS)
    except Exception as error:
        failure = _describe(timeline, error)
    fingerprint = xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(entries))
    return Outcome(seed, failure, timeline.now, len(entries), fingerprint, dict(+timeline.marks))


def _describe(timeline: Timeline, error: Exception) -> str:
    timeline.note(traceback.format_exc())
    place = traceback.extract_tb(error.__traceback__)[-1]
    return str(error) if isinstance(error, Broken) else f"a crash in {place.name}: {error!r}"


async def _tell(stage: Stage, scope: Scope) -> None:
    timeline, nemesis = stage.timeline, Nemesis(stage)
    if scope in (Scope.HEALING, Scope.SUCCESSION):
        assert isinstance(stage, SystemStage)
        add_spares(stage)
    for machine in stage.configured:
        stage.add_host(machine)
    await stage.open()
    if scope in (Scope.CHANGES, Scope.DISASTERS):
        assert isinstance(stage, SystemStage)
        if scope is Scope.CHANGES:
            await Changes(stage, nemesis).make_some()
        else:
            await Disasters(stage, nemesis).suffer_one()
        stage.storm_s = _LAST_STORM_S
    elif scope is Scope.HEALING:
        assert isinstance(stage, SystemStage)
        await Healing(stage, nemesis).lose_some_members()
        stage.storm_s = _LAST_STORM_S
    elif scope is Scope.SUCCESSION:
        assert isinstance(stage, SystemStage)
        await Succession(stage, nemesis).lose_a_newcomer()
        stage.storm_s = _LAST_STORM_S
    elif scope is Scope.UPGRADES:
        assert isinstance(stage, SystemStage)
        await Upgrades(stage, nemesis).make_one()
        stage.storm_s = 2 * _LAST_STORM_S
    elif scope is Scope.DISCOVERY:
        assert isinstance(stage, SystemStage) and stage.source
        await nemesis.await_recovery()
        await stage.source.open()
    elif timeline.chance(0.9):
        await nemesis.await_recovery()
        if timeline.chance(0.1):
            await nemesis.roll_back_a_machine()
        elif scope is Scope.LOG and isinstance(stage, LogStage) and timeline.chance(0.2):
            await timeline.rng.choice([wipe_each_in_turn, fill_all])(stage, nemesis)
    await nemesis.storm()

    await stage.demand_progress(nemesis.heal_a_majority())

    timeline.note("healing everything")
    nemesis.heal_everything()
    await stage.demand("the replacement should end", lambda: not nemesis.changing, timeline.now + RECOVERY_S)
    await nemesis.await_recovery()
    await stage.close()

    timeline.note("cutting all power, to see what the disks hold")
    index = stage.audit.head.index
    for host in stage.log_hosts:
        host.lose_power()
        host.programs = {role: run for role, run in host.programs.items() if role in ("machine", "log")}
        host.start()
    for host in stage.log_hosts:
        await _read_back(stage, host.name, index)


async def _read_back(stage: Stage, name: str, index: int) -> None:
    host, reached = stage.network.hosts[name], 0

    def holds_all() -> bool:
        nonlocal reached
        while reached < index:
            if ranges.contains(stage.lost, reached + 1):
                reached += 1
            elif entries := stage.read(host, reached + 1):
                reached = entries[-1].index
            else:
                break
        return reached >= index

    await stage.demand(f"{name} should hold all {index} entries", holds_all, stage.timeline.now + PROGRESS_S)
