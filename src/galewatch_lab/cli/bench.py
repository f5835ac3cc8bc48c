"""`galewatch bench`, and the commands that a benchmark on separate machines needs."""

import asyncio
import re
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Coroutine, Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from typing import Annotated, Any

import msgspec
import psutil
import typer
import uvloop
from rich.console import Console
from typer import Argument, Option

from galewatch.cluster.config import ZONES, ReasonerSettings
from galewatch.errors import InvalidInput
from galewatch_lab.bench import figures, report
from galewatch_lab.bench.assignment import Share, processes_needed
from galewatch_lab.bench.limits import interrupted_after, patience_s
from galewatch_lab.bench.local import other_builds_environment
from galewatch_lab.bench.meeting import Meeting
from galewatch_lab.bench.remote import Remote, replay_for_first, run_first, run_other
from galewatch_lab.bench.run import Layout, Timing, run_local
from galewatch_lab.bench.scenarios import REASONER, Scenario, make_plan
from galewatch_lab.bench.target_process import TargetMode
from galewatch_lab.bench.usage import gauge, measure_processes, of_machines
from galewatch_lab.check.record import Batch, Record
from galewatch_lab.check.report import render
from galewatch_lab.check.verdict import Verdict
from galewatch_lab.cli.check import CORES, WORKERS, last_verdict
from galewatch_lab.fleet.inventory import Fleet
from galewatch_lab.fleet.workload import BURST_FACTOR, PATCHES_PER_LANE_S, ROLLOUTS, SPIKES, SPIKES_MAX

Seed = Annotated[int, Option(min=0, help="Chooses the fleet, its incidents and the reasoner's draws.")]
Scale = Annotated[float, Option(help="The fleet's size. 1 is 40,000 services and 60,000 events/s.")]
Churn = Annotated[
    float | None,
    Option(min=0, max=100_000, help="Changes to the inventory, a second. Default: 100 by scale."),
]
Spikes = Annotated[
    float, Option(min=0, max=SPIKES_MAX, help="The share of healthy samples past their firing threshold.")
]
Rollouts = Annotated[
    float | None,
    Option(
        min=0, max=1, help="The share of services that roll out named instances. Default: 0.25 with churn."
    ),
]
Named = Annotated[
    bool, Option("--instances/--hosts-only", help="Releases before 0.6.0 take only the instances' hosts.")
]
Outages = Annotated[
    int | None,
    Option(min=0, max=1000, help="Give services dependencies, and have so many of those or of places fail."),
]
Program = Annotated[
    Path | None,
    Option(exists=True, dir_okay=False, help="Another build's galewatch, whose cluster and checker are run."),
]
Nodes = Annotated[
    int,
    Option(min=ZONES, max=100, help="Machines, dealt to five zones in turn. The first five hold the log."),
]
Json = Annotated[Path | None, Option("--json", dir_okay=False, help="Also write the figures to this file.")]
_REASONING, _REMOTE = "The reasoner", "A cluster that is already running"


def bench(
    scenario: Annotated[Scenario, Argument()] = Scenario.ORDINARY,
    seed: Seed = 1,
    scale: Scale = 1.0,
    nodes: Nodes = ZONES,
    tls: Annotated[bool, Option("--tls", help="Use TLS on loopback, as separate machines do.")] = False,
    duration: Annotated[
        float | None, Option(min=1, help="Seconds. Default: 120, or 20 for throughput.")
    ] = None,
    rate: Annotated[
        float | None, Option(min=1, help="Events/s offered. Default: by scale, or 6,000,000 for throughput.")
    ] = None,
    storms: Annotated[int | None, Option(min=0, help="How many storms. Default: the scenario's.")] = None,
    burst: Annotated[float, Option(min=1, help="How many times the events a storm sends.")] = BURST_FACTOR,
    struck: Annotated[
        float, Option(min=0, max=1, help="The share of the groups that a storm strikes.")
    ] = 1.0,
    read_back: Annotated[
        float, Option(min=0, max=1, help="The share of the stored events to compare with what was sent.")
    ] = 1.0,
    spikes: Spikes = SPIKES,
    rollouts: Rollouts = None,
    named: Named = True,
    outages: Outages = None,
    fleet_outage: Annotated[bool, Option("--fleet-outage", help="Everything fails for a while.")] = False,
    rare_shapes: Annotated[
        bool, Option("--rare-shapes", help="Outages take more unusual shapes too.")
    ] = False,
    churn: Churn = None,
    churn_batch: Annotated[int, Option(min=1, max=10_000, help="Changes in each PATCH.")] = 1,
    churn_pace: Annotated[
        float, Option(min=0.1, help="Patches a second from each sender, which awaits each answer.")
    ] = PATCHES_PER_LANE_S,
    processes: Annotated[int | None, Option(min=1, max=64, help="Load processes. Default: by rate.")] = None,
    columns: Annotated[bool, Option("--columns", help="Flood with columns, from the Python client.")] = False,
    settle: Annotated[bool, Option(help="Whether the mock target can settle an attempt.")] = True,
    accept_early: Annotated[bool, Option("--accept-early", help="The mock target answers 202.")] = False,
    keep: Annotated[Path | None, Option(help="Work in this new folder, and keep it.")] = None,
    json: Json = None,
    program: Program = None,
    policy: Annotated[
        Path | None,
        Option(exists=True, dir_okay=False, help="The default policy with your additions, as JSON."),
    ] = None,
    reasoner_median: Annotated[float, Option(rich_help_panel=_REASONING)] = REASONER.median_s,
    reasoner_p99: Annotated[float, Option(rich_help_panel=_REASONING)] = REASONER.p99_s,
    reasoner_error: Annotated[float, Option(rich_help_panel=_REASONING)] = REASONER.error,
    reasoner_correlation: Annotated[float, Option(rich_help_panel=_REASONING)] = REASONER.correlation,
    client: Annotated[Path | None, Option(help="Its client.json.", rich_help_panel=_REMOTE)] = None,
    target: Annotated[
        str | None,
        Option(
            metavar="HOST:PORT",
            help="Serve its --actuator here. Omit for shadow mode.",
            rich_help_panel=_REMOTE,
        ),
    ] = None,
    shard: Annotated[
        str, Option(metavar="I/N", help="Send this share of the load.", rich_help_panel=_REMOTE)
    ] = "1/1",
    meet: Annotated[
        str | None,
        Option(
            metavar="HOST:PORT",
            help="Where the first load machine serves the record to all other machines.",
            rich_help_panel=_REMOTE,
        ),
    ] = None,
    avoid_members: Annotated[
        bool,
        Option("--avoid-members", help="Send to machines that hold no log.", rich_help_panel=_REMOTE),
    ] = False,
) -> None:
    """Drive a cluster with a simulated fleet, check every answer, and print the figures."""
    reasoner = ReasonerSettings(reasoner_median, reasoner_p99, reasoner_error, reasoner_correlation)
    share, layout = _parse_shard(shard), Layout(nodes, tls, program, policy)
    if columns and avoid_members:
        raise InvalidInput("with --columns the Python client chooses the machines: leave out --avoid-members")
    if client is None and (share.count > 1 or meet or target or avoid_members):
        raise InvalidInput("--target, --shard, --meet and --avoid-members need --client")
    if client is not None and reasoner != REASONER:
        raise InvalidInput("a running cluster's reasoner was set by `galewatch init`, and cannot be set here")
    if client is not None and layout != Layout():
        raise InvalidInput("--policy, --program, --nodes and --tls shape a new cluster: leave out --client")
    if tls and program:
        raise InvalidInput("--tls rewrites the cluster's settings, which another build may not read")
    if client is not None and scenario.has_faults:
        raise InvalidInput(f"{scenario} stops machines, which needs a local cluster: leave out --client")
    if share.count > 1 and not meet:
        raise InvalidInput("--shard needs --meet")
    if read_back < 1 and (program or policy):
        raise InvalidInput("--read-back needs this build and its default policy, so no --program or --policy")
    plan = make_plan(
        scenario,
        seed=seed,
        scale=scale,
        reasoner=None if client else msgspec.structs.replace(reasoner, seed=seed),
        duration_s=duration,
        events_per_s=rate,
        storms=storms,
        changes_per_s=churn,
        changes_per_patch=churn_batch,
        patches_per_lane_s=churn_pace,
        columns=columns,
        spikes=spikes,
        rollouts=rollouts,
        named=named,
        outages=outages,
        fleet_outage=fleet_outage,
        rare_shapes=rare_shapes,
        burst_factor=burst,
        struck_share=struck,
        read_back=read_back,
    )
    processes = processes or min(CORES, processes_needed(plan.workload, plan.flood_per_s, share.count))
    mode = TargetMode(*parse_address(target or "127.0.0.1:0"), settle, accept_early)
    meeting = Meeting.at(*parse_address(meet, "--meet"), client) if meet and client else None
    # Not the system's temporary folder: that may be in memory, where a sync costs nothing.
    with workspace(keep, Path.cwd()) as folder:
        record = folder / "record"
        remote = client and Remote(client, share, meeting, mode if target else None, avoid_members)
        if not remote:
            run_until_signalled(run_local(plan, folder, mode, processes, _say, layout))
            bench_report(record, json, program)
        elif meeting and share.index > 0:
            run_until_signalled(run_other(plan, record, remote, processes, _say))
            replay_for_first(record, meeting, WORKERS)
        else:
            with meeting.serving(record) if meeting else nullcontext():
                run_until_signalled(run_first(plan, record, remote, processes, _say))
                bench_report(record, json)


def bench_report(
    record: Annotated[Path, Argument(help="A benchmark's record folder.")],
    json: Json = None,
    program: Annotated[
        Path | None,
        Option(exists=True, dir_okay=False, help="Another build's galewatch, whose checker judges instead."),
    ] = None,
) -> None:
    """Check a benchmark's record and print its figures. Exits with 1 if the run failed."""
    verdict, result = check_run(record, program)
    (record / "verdict.json").write_bytes(msgspec.json.encode(verdict))
    console = Console(highlight=False)
    console.print(render(verdict), "", report.table(result), "")
    print(*report.processes(result), report.summary_line(result), sep="\n")
    if json is not None:
        json.write_bytes(msgspec.json.format(msgspec.json.encode(result)) + b"\n")
    if not result.passed:
        raise typer.Exit(1)


def bench_inventory(
    seed: Seed = 1,
    scale: Scale = 1.0,
    rollouts: Rollouts = None,
    named: Named = True,
    outages: Outages = None,
) -> None:
    """Print the simulated fleet's inventory, for `galewatch init`."""
    fleet = Fleet(
        scale, seed, ROLLOUTS if rollouts is None else rollouts, named, dependencies=outages is not None
    )
    typer.echo(msgspec.json.encode(fleet.inventory()))


def bench_usage(
    name: Annotated[str, Argument(help="This machine's name in the cluster.")],
    pid: Annotated[int, Argument(min=1, help="The process id of its `galewatch node`.")],
    meet: Annotated[str, Option(metavar="HOST:PORT", help="The benchmark's.")],
    client: Annotated[Path, Option(help="The client.json that the load machines have.")],
) -> None:
    """Measure one of a benchmark's separate machines, and deliver that to the first load machine."""
    if not psutil.pid_exists(pid):
        raise InvalidInput(f"there is no process {pid}")
    meeting, gauge_s = Meeting.at(*parse_address(meet, "--meet"), client), gauge()
    start = meeting.await_start()
    end = start.time + start.duration_s
    usage = uvloop.run(measure_processes(lambda: of_machines({name: pid}), start.time, end))
    usage.gauge_s = gauge_s
    meeting.put(f"usage/{name}.json", msgspec.json.encode(usage))


def check_run(record: Path, program: Path | None = None) -> tuple[Verdict, figures.Figures]:
    timing, loaded = Timing.load(record), Record.load(record)
    end = timing.start + timing.plan.workload.duration_s
    ingested = figures.ingestion(loaded.all(Batch), timing.start, end)
    for clock in loaded.clocks:
        _say(str(clock))
    shown = figures.unchecked(timing, loaded, ingested)
    _say(f"{report.unchecked_line(shown)}\nChecking every answer.")
    with interrupted_after(patience_s(timing.plan.workload, timing.plan.flood_per_s), "checking"):
        try:
            verdict = (program and _verdict_of(program, record)) or last_verdict(loaded)
        except InvalidInput:
            print("The checker refuses this record, so these figures are UNCHECKED.")
            print(*report.processes(shown), report.unchecked_line(shown), sep="\n", flush=True)
            raise
        return verdict, figures.compute(timing, loaded, verdict, ingested)


def _verdict_of(program: Path, record: Path) -> Verdict | None:
    """A build is held to the rules of its own release, which only its own checker knows."""
    command = [str(program), "check", str(record), "--json"]
    checked = subprocess.run(command, capture_output=True, env=other_builds_environment(), check=False)
    try:
        return msgspec.json.decode(checked.stdout, type=Verdict)
    except msgspec.DecodeError as error:
        cause = checked.stderr.decode(errors="replace").strip()[-300:] or error
        _say(f"{program} could not judge the record ({cause}), so this build's rules are used.")
        return None


@contextmanager
def workspace(keep: Path | None, parent: Path | None) -> Iterator[Path]:
    """`keep`, or else a new folder under `parent` that outlives only a run that ran and failed."""
    if keep is not None:
        if keep.exists() and (not keep.is_dir() or any(keep.iterdir())):
            raise InvalidInput(f"{keep} is not an empty folder: name a new one")
        keep.mkdir(parents=True, exist_ok=True)
        yield keep.resolve()
        return
    folder = Path(tempfile.mkdtemp(prefix="galewatch-run-", dir=parent))
    try:
        yield folder
    except (InvalidInput, KeyboardInterrupt):
        shutil.rmtree(folder)
        raise
    except Exception:
        _say(f"The record and the machines' output are kept in {folder}.")
        raise
    shutil.rmtree(folder)


def run_until_signalled(work: Coroutine[Any, Any, None]) -> None:
    """Treat a hang-up or termination like Ctrl-C, so that the machines are never left running."""

    async def main() -> None:
        task = asyncio.ensure_future(work)
        for number in (signal.SIGTERM, signal.SIGHUP):
            asyncio.get_running_loop().add_signal_handler(number, task.cancel)
        await task

    try:
        uvloop.run(main())
    except asyncio.CancelledError:
        raise KeyboardInterrupt from None


def _say(text: str) -> None:
    typer.echo(text, err=True)


def _parse_shard(text: str) -> Share:
    if not (match := re.fullmatch(r"([0-9]{1,3})/([0-9]{1,3})", text)) or not 1 <= int(match[1]) <= int(
        match[2]
    ):
        raise InvalidInput(f"--shard {text!r} is not I/N with I from 1 to N")
    return Share(int(match[1]) - 1, int(match[2]))


def parse_address(text: str, option: str = "--target") -> tuple[str, int]:
    if not (match := re.fullmatch(r"(.+):([0-9]{1,5})", text)) or int(match[2]) > 65_535:
        raise InvalidInput(f"{option} {text!r} is not HOST:PORT")
    return match[1], int(match[2])
