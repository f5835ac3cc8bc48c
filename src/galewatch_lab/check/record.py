"""The record of a run: everything that clients and the target saw, and nothing from inside the product.

A record is a folder:

    run.json              the `Run`: format version, inventory, policy, kind of target
    seen/WRITER.jsonl     observations, one a line, in any order; one file for each writing process
    log/FIRST.jsonl.zst   the whole log as `/v1/log` gave it at the end, a page a file
    clocks/NUMBER.json    the clock of each load machine but the first, as `clocks.py` describes

If the log is too large for that, `log` has only its outline, with no events. `sample` then has some whole
pages, and `sent` has the evidence, as `sent.py` describes.

Times are Unix times on the recorder's clock unless they are called log time. An HTTP `status` of 0
means that no answer came.
"""

import contextlib
import gc
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import chain
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec
import zstandard
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch_lab.check.api import (
    Action,
    ActionState,
    ControlsView,
    Decision,
    Incident,
    Inventory,
    Order,
    Patch,
    Status,
)
from galewatch_lab.check.clocks import Clock, error_between
from galewatch_lab.check.compaction import compact
from galewatch_lab.check.policy import REFERENCE, Policy

DELIVERY_S_MAX = 1800.0
"""How long one load machine waits for another. The slowest step, at a hundred times, takes minutes."""
LOOK_EVERY_S = 0.2


class Run(msgspec.Struct, frozen=True):
    format: Literal[1]
    inventory: Inventory
    target: Literal["settles", "cannot_settle", "shadow"]
    log_machines: list[str]
    pager: bool = False
    """Whether the cluster's pages were recorded."""
    policy: Policy = REFERENCE
    """The one that the cluster began with."""
    log: Literal["whole", "outline", "slice"] = "whole"
    """What the record's pages hold: every entry, all but the events, or only what bears on some subjects."""
    load_machines: int = 1


class Call(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """One HTTP request, from the client's side."""

    machine: str
    invoked: float
    returned: float
    status: int


class Answer(Call, frozen=True):
    first: int = 0
    count: int = 0


class Batch(msgspec.Struct, frozen=True, tag="batch", gc=False):
    """A batch of events and every try at sending it. Write it even if it was never acknowledged."""

    producer: str
    seq: int
    scheduled: float
    count: int
    digest: int
    """`api.batch_digest` of the body."""
    answers: list[Answer]


class Patched(msgspec.Struct, frozen=True, tag="patched", gc=False):
    """A `PATCH /v1/inventory` and every try at it, answered or not. An answer's `first` is its position."""

    producer: str
    seq: int
    scheduled: float
    patch: Patch
    answers: list[Answer]


class LogRead(Call, frozen=True, tag="log"):
    start: int
    limit: int
    count: int = 0
    digest: int = 0
    """`api.digest` of the body's `api.line_hashes`."""


class DecisionsRead(Call, frozen=True, tag="decisions"):
    after: int
    limit: int
    decisions: list[Decision] = []


class StatusRead(Call, frozen=True, tag="status"):
    view: Status | None = None


class ActionRead(Call, frozen=True, tag="action"):
    """`GET /v1/actions/ID`. The last read of an action is taken as its final state."""

    id: str
    view: ActionState | None = None


class OperatorRequest(Call, frozen=True, tag="operator"):
    """One try at `POST /v1/actions`. Only an answer marks a decision as an operator's, so retry."""

    key: str
    kind: str
    target: str
    params: dict[str, Any]
    prefix: int
    decision: Decision | None = None


class OrderSent(Call, frozen=True, tag="order"):
    """One try at giving an order."""

    order: Order


class ControlsRead(Call, frozen=True, tag="controls"):
    view: ControlsView | None = None


class IncidentRead(Call, frozen=True, tag="incident"):
    """`GET /v1/incidents/ID`."""

    view: Incident | None = None


class Reconfigured(
    msgspec.Struct, frozen=True, tag="reconfigured", omit_defaults=True, forbid_unknown_fields=True
):
    """A new policy or inventory that the cluster accepted, from the first try to the answer."""

    sent: float
    answered: float
    replaces: int
    policy: Policy | None = None
    inventory: Inventory | None = None


class PagerCall(msgspec.Struct, frozen=True, tag="page"):
    time: float
    key: str
    taken: bool
    summary: str = ""
    """With its details."""
    rack: str = ""
    replaces: str = ""
    """An incident's page names its rack, and the kinds of page that it replaces, joined by commas."""

    @classmethod
    def of(cls, time: float, key: str, taken: bool, summary: str, details: dict[str, str]) -> "PagerCall":
        grouped = details if key.startswith("incident ") else {}
        return cls(
            time, key, taken, f"{summary} {details}", grouped.get("rack", ""), grouped.get("pages", "")
        )


class Execute(msgspec.Struct, frozen=True, tag="execute"):
    """A request to the target's `/execute`, written when it arrives."""

    time: float
    id: str
    attempt: int
    fence: int
    kind: str
    target: str
    params: dict[str, Any]
    status: int
    runs_until: float | None
    """When the effect will be complete, or None if this request had no effect."""
    site: str = ""


class Settle(msgspec.Struct, frozen=True, tag="settle"):
    time: float
    id: str
    attempt: int
    status: int
    state: Literal["done", "running", "failed", "void"] | None


class Fault(msgspec.Struct, frozen=True, tag="fault", omit_defaults=True):
    kind: str
    start: float
    end: float
    """When the links were healed, or the machines were resumed or started again."""
    machines: list[str]
    """The machines that cannot be counted on meanwhile. Progress is demanded while three others remain."""
    cut_off: tuple[float, float] | None = None
    """A span in which those machines surely took part in no quorum, so that they had to refuse."""
    detail: str = ""
    joins: str | None = None
    """A new machine, which must be ready after this."""
    leaves: str | None = None
    """One that need never be ready again. If it holds the log, `joins` takes its place: meanwhile both count
    as members, and progress is demanded while four of the six remain."""
    clocks: int = 0
    """For the kind `clock`: the most members whose clocks were wrong within any 5 s."""


class Excuse(msgspec.Struct, frozen=True, tag="excuse"):
    """An outage, as whoever staged it knows it. No policy declares it, so the log alone cannot tell."""

    start: float
    end: float
    """When its cause had been seen healthy."""
    services: list[str]
    """Those that share it. Their rollback is required only once they have fired afresh after its end."""


class SetAside(msgspec.Struct, frozen=True, tag="set_aside"):
    """An entry that the gates failed on, as whoever made them fail knows it. Its samples do not count."""

    first: int
    count: int
    stops: bool


class Undated(msgspec.Struct, frozen=True, tag="undated"):
    """A deploy notice was sent with no time. The log shows only the date of its arrival."""

    position: int


class Up(msgspec.Struct, frozen=True):
    """One sample of a scrape target's `up`. A stale marker has no value."""

    job: str
    instance: str
    ts: float
    value: float | None


class Telemetry(msgspec.Struct, frozen=True, tag="telemetry"):
    """A batch that came from Prometheus or Alertmanager. Its sender knows more of it than the log shows."""

    protocol: Literal["remote_write", "alerts"]
    first: int
    count: int
    stale: frozenset[int] = frozenset()
    """The positions of its stale markers."""
    ups: list[Up] = []
    intervals_s: dict[str, float] = {}
    """The scrape interval that discovery had found for each job."""

    def policy_for(self, labels: Mapping[str, str], policy: Policy) -> Policy:
        """Returns the policy as it applies to one series. A discovered interval outranks a declared one."""
        discovered_s = self.intervals_s.get(labels.get("job", ""))
        return replace(policy, scrape_interval_s=discovered_s) if discovered_s else policy


class Restore(msgspec.Struct, frozen=True, tag="restore"):
    """The cluster was started on a log that had lost its end. No request was under way."""

    time: float
    kept: int
    """The last position that was kept."""
    decided: int
    """The same for decisions. It is less if a later release took over, and the last marks were lost."""


class Scripted(msgspec.Struct, frozen=True, tag="scripted"):
    """What whoever staged the fleet's incidents gave cause for."""

    targets: frozenset[str]
    rollbacks: dict[str, tuple[str, str]]
    """For each service whose rollout is bad: the right `from` and `to`."""
    others: frozenset[tuple[str, str]] = frozenset()
    """Further kinds, each with a target."""

    def allows(self, action: Action) -> bool:
        if (action.kind, action.target) in self.others:
            return True
        versions = action.params.get("from"), action.params.get("to")
        return action.target in self.targets or self.rollbacks.get(action.target) == versions


Observation = (
    Batch
    | Patched
    | LogRead
    | DecisionsRead
    | StatusRead
    | ActionRead
    | OperatorRequest
    | OrderSent
    | ControlsRead
    | IncidentRead
    | Reconfigured
    | PagerCall
    | Execute
    | Settle
    | Fault
    | Excuse
    | Scripted
    | SetAside
    | Undated
    | Telemetry
    | Restore
)
Kind = TypeVar("Kind", bound=Observation)
Loaded = TypeVar("Loaded")
Page = bytes | Path
"""Consecutive log entries: JSON Lines in memory, or a compressed file of them."""


@contextlib.contextmanager
def uncollected() -> Iterator[None]:
    """Judging builds millions of objects that all last, and the collector would walk them again and again."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@dataclass(frozen=True)
class Record:
    """What the checker judges. Load one from a folder, or build one in memory."""

    run: Run
    seen: Sequence[Observation]
    log: Iterable[Page]
    sample: Sequence[Page] = ()
    folder: Path | None = None
    clocks: Sequence[Clock] = ()

    @cached_property
    def clock_error_s(self) -> float:
        """How far apart the times of two load machines may be. Zero when there is only one."""
        return error_between(self.clocks, self.run.load_machines)

    def all(self, kind: type[Kind]) -> list[Kind]:
        return list(self._by_kind[kind])

    @cached_property
    def _by_kind(self) -> dict[type, list[Any]]:
        by_kind = defaultdict(list)
        for seen in self.seen:
            by_kind[type(seen)].append(seen)
        return by_kind

    @classmethod
    @uncollected()
    def load(cls, folder: Path) -> "Record":
        run = _load(folder / "run.json", msgspec.json.Decoder(Run).decode)
        compact(run.inventory)
        clocks = [_load(path, msgspec.json.Decoder(Clock).decode) for path in sorted(folder.glob("clocks/*"))]
        seen = list(load_observations(sorted(folder.glob("seen/*.jsonl")), clocks))
        log, sample = (sorted(folder.glob(f"{part}/*.jsonl.zst")) for part in ("log", "sample"))
        return cls(run, seen, log, sample, folder, clocks)


def load_faults(path: Path) -> list[Fault]:
    return _load(path, msgspec.json.Decoder(Fault).decode_lines)


def load_observations(paths: list[Path], clocks: Sequence[Clock] = ()) -> Iterator[Observation]:
    """Equal decisions become one object, since a long run reads each of them dozens of times."""
    decode = msgspec.json.Decoder(Observation).decode_lines
    forms: dict[int, list[Decision]] = defaultdict(list)

    def shared(decision: Decision) -> Decision:
        for known in forms[decision.number]:
            if known == decision:
                return known
        forms[decision.number].append(decision)
        return decision

    ahead_s = {writer: clock.offset.middle_s for clock in clocks for writer in clock.writers}
    for path in paths:
        by_s = -ahead_s.get(path.stem, 0)
        with _reading(path), path.open("rb") as lines:
            for seen in chain.from_iterable(map(decode, lines)):
                if isinstance(seen, DecisionsRead):
                    seen.decisions[:] = map(shared, seen.decisions)
                elif isinstance(seen, Patched):
                    compact(seen.patch)
                yield _moved(seen, by_s) if by_s and isinstance(seen, Batch | Patched) else seen


def _moved(sent: Batch | Patched, by_s: float) -> Batch | Patched:
    answers = [replace(a, invoked=a.invoked + by_s, returned=a.returned + by_s) for a in sent.answers]
    return replace(sent, scheduled=sent.scheduled + by_s, answers=answers)


def _load(path: Path, decode: Callable[[bytes], Loaded]) -> Loaded:
    with _reading(path):
        return decode(path.read_bytes())


@contextlib.contextmanager
def _reading(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InvalidInput(f"{path}: {error.strerror}") from None
    except msgspec.DecodeError as error:
        raise InvalidInput(f"{path}: {error}") from None


def start_record(folder: Path, run: Run) -> None:
    if (folder / "run.json").exists():
        raise InvalidInput(f"{folder} already holds a record: name another folder")
    for part in "seen", "log", "sample", "sent":
        (folder / part).mkdir(parents=True, exist_ok=True)
    (folder / "run.json").write_bytes(msgspec.json.encode(run))


def seen_path(folder: Path, writer: str) -> Path:
    return folder / "seen" / f"{writer}.jsonl"


def write_seen(folder: Path, writer: str, observations: Iterable[Observation]) -> None:
    """Append observations. Processes that write at the same time use different `writer` names."""
    with seen_path(folder, writer).open("ab") as file:
        file.write(msgspec.json.Encoder().encode_lines(observations))


def write_page(folder: Path, first: int, packed: bytes, part: Literal["log", "sample"] = "log") -> None:
    (folder / part / f"{first:014}.jsonl.zst").write_bytes(packed)


def write_whole(path: Path, content: bytes) -> None:
    """Whoever waits for this file never finds a part of it."""
    path.parent.mkdir(exist_ok=True)
    (partial := path.with_name(f".{path.name}")).write_bytes(content)
    partial.replace(path)


def await_file(path: Path) -> bytes:
    """Returns the content of a file that another machine is to deliver."""
    deadline = time.monotonic() + DELIVERY_S_MAX
    while not path.exists():
        if time.monotonic() > deadline:
            raise InvalidInput(f"no load machine has delivered {path} in {DELIVERY_S_MAX:g} s")
        time.sleep(LOOK_EVERY_S)
    return path.read_bytes()


def read_page(page: Page) -> bytes:
    return page if isinstance(page, bytes) else zstandard.decompress(page.read_bytes())
