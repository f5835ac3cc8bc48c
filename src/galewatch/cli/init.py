"""`galewatch init`."""

import asyncio
import secrets
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from typer import Option

from galewatch.actuators.urls import parse_http_url
from galewatch.cli.connection import JsonOption
from galewatch.cli.disk_days import disk_forecast
from galewatch.cli.machines import Folder
from galewatch.cli.output import say_json
from galewatch.cluster.config import (
    PORTS_PER_MACHINE,
    Calls,
    Chart,
    Cluster,
    ReasonerSettings,
    check_cluster_name,
)
from galewatch.cluster.folder import check_machines, parse_machines, write_cluster, write_file
from galewatch.discovery import targets
from galewatch.discovery.open import read_once
from galewatch.errors import InvalidInput
from galewatch.gate.state.controls import check_tenants
from galewatch.gateway.backend import settings
from galewatch.policy.folder import read_policy_text
from galewatch.policy.inventory import Inventory, parse_inventory
from galewatch.policy.parse import default_policy_text, parse_policy, starter_policy_text
from galewatch.policy.schema import Policy
from galewatch.replica.models import setting

_USUAL = ReasonerSettings()


def init(
    folder: Folder,
    inventory: Annotated[
        Path | None, Option(exists=True, dir_okay=False, help="Hosts, tenants and services, as JSON.")
    ] = None,
    source: Annotated[
        str | None,
        Option(
            "--from", help="Follow these: kubernetes:///KUBECONFIG, a file, a URL or Prometheus's targets."
        ),
    ] = None,
    prometheus: Annotated[
        str | None,
        Option(
            metavar="URL",
            help="The server that answers queries. By default its targets are then the inventory, and the"
            " policy is one for node_exporter and kube-state-metrics, in shadow mode.",
        ),
    ] = None,
    policy: Annotated[Path | None, Option(exists=True, help="YAML or JSON, or a folder of runbooks.")] = None,
    shadow: Annotated[bool, Option("--shadow", help="Start every kind of action in shadow mode.")] = False,
    actuator: Annotated[str | None, Option(metavar="URL", help="Without one, nothing is executed.")] = None,
    pager: Annotated[
        str | None, Option(metavar="URL", help="A webhook, or Alertmanager's /api/v2/alerts.")
    ] = None,
    name: Annotated[str | None, Option(help="Names the cluster in every page.")] = None,
    archive: Annotated[str | None, Option(help="A folder or S3 URL for sealed segments.")] = None,
    nodes: Annotated[int | None, Option(help="This many machines on loopback.")] = None,
    base_port: Annotated[int, Option(help="The first of their ports.")] = 7100,
    node: Annotated[
        list[str] | None, Option(metavar="NAME=HOST:PORT", help="The first five hold the log.")
    ] = None,
    chart: Annotated[
        str | None,
        Option(
            metavar="NAMESPACE/RELEASE",
            help="The machines are that Helm release's pods. Without --inventory, the fleet starts empty.",
        ),
    ] = None,
    reasoner: Annotated[
        list[str] | None,
        Option(metavar="URL", help="An OpenAI-compatible API, or python:NAME. Repeat it for each zone's."),
    ] = None,
    reasoner_model: Annotated[
        list[str] | None, Option(metavar="NAME", help="Its model. Repeat it for each zone's.")
    ] = None,
    reasoner_calls: Annotated[
        Calls | None, Option(help="Fewer calls, or more speed. By default, thrifty for a model.")
    ] = None,
    reasoner_median: Annotated[float, Option(help="Seconds that the stand-in takes.")] = _USUAL.median_s,
    reasoner_p99: Annotated[float | None, Option(help="Seconds. By default, four times the median.")] = None,
    reasoner_error: Annotated[float, Option(min=0, max=1, help="How often it errs on purpose.")] = 0,
    reasoner_correlation: Annotated[float, Option(min=0, max=1, help="Share of errors in common.")] = 0,
    seed: int = 0,
    json: JsonOption = False,
) -> None:
    """Write a new cluster's configuration and secrets, and DIR/client.json."""
    if (folder / "cluster.json").exists():
        raise InvalidInput(f"{folder} already holds a cluster: choose another folder")
    if name is not None:
        check_cluster_name(name)
    pods = None if chart is None else Chart.parse(chart, base_port)
    if pods and (node or nodes is not None):
        raise InvalidInput("--chart names the machines, so give neither --nodes nor --node with it")
    if not pods and (nodes is None) == (not node):
        raise InvalidInput("give either --nodes N, or --node NAME=HOST:PORT once for each machine")
    if (inventory and source) or not (inventory or source or prometheus or pods):
        raise InvalidInput("give either --inventory FILE, or --from SOURCE, or just --prometheus URL")
    p99_s = reasoner_median * _USUAL.p99_s / _USUAL.median_s if reasoner_p99 is None else reasoner_p99
    if not 0 < reasoner_median <= p99_s <= 3600:
        raise InvalidInput(
            f"the reasoner's median ({reasoner_median:g} s) must be above 0, and at most its p99"
        )
    archive, source = _absolute(archive), _absolute(source)
    if prometheus and not policy:
        policy_text, shadow = starter_policy_text(), True
    else:
        policy_text = read_policy_text(policy) if policy else default_policy_text()
    parsed = parse_policy(policy_text)
    if prometheus and not (inventory or source):
        source = _targets_of(prometheus, parsed)
    addresses = node or [f"n{n + 1}=127.0.0.1:{base_port + n * PORTS_PER_MACHINE}" for n in range(nodes or 0)]
    machines = pods.members if pods else parse_machines(addresses)
    check_machines(machines)
    if inventory:
        inventory_text = inventory.read_bytes()
    elif pods:  # The source may be in reach of the pods alone.
        inventory_text = msgspec.json.encode(Inventory([], [], []))
    else:
        inventory_text = _first_inventory(source or "", parsed)
    fleet = parse_inventory(inventory_text)
    check_tenants([actuator], source, any(one.by_label for one in fleet.tenants))
    stand_in = ReasonerSettings(reasoner_median, p99_s, reasoner_error, reasoner_correlation, seed)
    reasons = setting.from_options(reasoner or [], reasoner_model or [], reasoner_calls, stand_in)
    cluster = Cluster(
        format=1,
        id=secrets.token_hex(8),
        machines=machines,
        token=secrets.token_urlsafe(32),
        secret=secrets.token_urlsafe(32),
        tls=not all(machine.on_loopback for machine in machines),
        reasoner=setting.parse(settings.prepare(folder, "reasoner", setting.as_text(reasons), parsed)),
        actuator=settings.prepare(folder, "actuator", actuator, parsed),
        pager=settings.prepare(folder, "pager", pager, parsed),
        archive=settings.prepare(folder, "archive", archive, parsed),
        inventory=settings.prepare(folder, "inventory", source, parsed),
        prometheus=settings.prepare(folder, "prometheus", prometheus, parsed) or msgspec.UNSET,
        shadow=shadow or msgspec.UNSET,
        chart=pods or msgspec.UNSET,
        name=msgspec.UNSET if name is None else name,
        alertname="per_page",
    )
    folder.mkdir(parents=True, exist_ok=True)
    write_file(folder / "policy.yaml", policy_text, mode=0o644)
    write_file(folder / "inventory.json", inventory_text, mode=0o644)
    write_cluster(folder, cluster)
    mode = "" if actuator else " It has no actuator, so it will decide and not act."
    if shadow:
        mode = f" Each action in {folder / 'policy.yaml'} is in shadow mode, so it will decide and not act."
    if json:
        say_json(
            {"folder": str(folder), "machines": [machine.name for machine in machines], "shadow": shadow}
        )
    else:
        typer.echo(f"Wrote a cluster of {len(machines)} machines to {folder}.{mode}")
    typer.echo(disk_forecast(fleet, parsed))
    _warn_of_hosts(fleet, parsed)
    if not (source and targets.PATH in source):
        _ask_for_scrape_interval(parsed, folder / "policy.yaml")
    if not prometheus and any(signal.query for signal in parsed.signals.values()):
        typer.echo("The policy's queries will fail until `galewatch settings set prometheus URL`.", err=True)


def _targets_of(prometheus: str, policy: Policy) -> str:
    settings.check("prometheus", prometheus, policy, "first")
    base = parse_http_url(prometheus, "prometheus")
    return str((base / targets.PATH.removeprefix("/")).with_query(base.query))


def _ask_for_scrape_interval(policy: Policy, path: Path) -> None:
    is_sent = any(signal.role == "sample" and not signal.query for signal in policy.signals.values())
    if is_sent and not policy.scrape_interval_s:
        typer.echo(
            f"If Prometheus will send samples, set `scrape_interval_s` in {path} before the first start."
            " Otherwise a server with no replica label counts as scraping once a minute."
        )


def _warn_of_hosts(fleet: Inventory, policy: Policy) -> None:
    count = sum(one.instances is None and bool(one.hosts) for one in fleet.services)
    if count and any(action.reverts_deploy_within_s for action in policy.actions.values()):
        typer.echo(
            f"{count:,} of the services list only `hosts`, so a deploy counts as on all hosts at once."
            " If you roll out gradually, list `instances` with their versions: otherwise errors that begin"
            " before a rollout's first new host are blamed on that deploy.",
            err=True,
        )


def _absolute(address: str | None) -> str | None:
    """Links are kept: a release folder or a mounted ConfigMap is updated by moving one."""
    return address if address is None or "://" in address else str(Path(address).absolute())


def _first_inventory(source: str, policy: Policy) -> bytes:
    """Reading the source now shows a wrong address or a missing right before the cluster starts."""
    settings.check("inventory", source, policy, "first")
    found = asyncio.run(read_once(source, policy))
    hosts, tenants, services = len(found.hosts), len(found.tenants), len(found.services)
    typer.echo(f"Found {hosts:,} hosts, {tenants:,} tenants and {services:,} services.")
    return msgspec.json.encode(found)
