"""At-most-once actions on a server that knows nothing of attempts.

Each object carries a mark: the latest attempt on it, and how that attempt stands.

1. An edit and its mark are one write, conditional on the version of the object that was read. So the mark
   is there exactly if the edit was made, and a process that was paused after its read cannot write.
2. An attempt is made only over an earlier mark, so marks only move forward.
3. Settling an attempt that has left no mark writes a `void` mark in its place. By 1 and 2 it can never run.
4. Work that follows an edit is done only under a `running` mark. An abort ends that mark, for every machine.
5. Every write but an abort's waits for the caller's permit.
6. An edit over another action's mark waits for the caller to recognise that action.
7. Once a write has been sent, only a read that finds no mark of the attempt shows that it did not run.
8. Nothing is read or written for an action whose target was discovered in another cluster.
"""

import asyncio
import contextlib
import dataclasses
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

from galewatch.actuators.base import (
    ActionInForce,
    ActuatorReply,
    Attempt,
    Outcome,
    Permit,
    Recognise,
    Withheld,
    any_action,
    unconditionally,
)
from galewatch.actuators.fence import given_at
from galewatch.actuators.kubernetes.api import Api, ApiError, Connector, Object, Pause, Unreachable
from galewatch.actuators.kubernetes.change import ChangeDeclined, Deleted, ObjectChange, annotations, labels
from galewatch.actuators.kubernetes.delete_pod import DeletePod
from galewatch.actuators.kubernetes.drain import Drain, Undrain
from galewatch.actuators.kubernetes.identity import cluster_uid, mismatch
from galewatch.actuators.kubernetes.mark import (
    ACTION_ANNOTATION,
    CLUSTER_LABEL,
    MARK_LABEL,
    NOTE_ANNOTATION,
    AttemptMark,
    annotated_action,
    cluster_of,
)
from galewatch.actuators.kubernetes.own_names import in_force_in_own_names, in_own_names
from galewatch.actuators.kubernetes.restart import Restart
from galewatch.actuators.kubernetes.rollback import WorkloadRollback
from galewatch.actuators.kubernetes.scale import Scale
from galewatch.actuators.kubernetes.stranded import stranded_pods
from galewatch.actuators.kubernetes.throttle import Throttle, Unthrottle

T = TypeVar("T")

NOTE_CHARS_MAX = 1000
WRITE_TRIES = 8  # Status updates change an object's version too, so a conflict is routine.

CHANGES: dict[str, type[ObjectChange]] = {
    "drain_host": Drain,
    "undrain_host": Undrain,
    "rollback_deploy": WorkloadRollback,
    "throttle_tenant": Throttle,
    "unthrottle_tenant": Unthrottle,
    "restart": Restart,
    "scale": Scale,
    "delete_pod": DeletePod,
}
"""By verb."""

_NOTHING_TO_UNDO = ActuatorReply(Outcome.DONE, "the target was deleted, so there is nothing to undo")


class Kubernetes:
    def __init__(self, kubeconfig_path: Path, recognise: Recognise = any_action) -> None:
        self._recognise = recognise
        self._connector = Connector(kubeconfig_path)
        self._pause = Pause()

    @contextlib.asynccontextmanager
    async def _session(self, is_urgent: bool = False) -> AsyncIterator[Api]:
        async with self._connector.session() as api:
            api.pause = None if is_urgent else self._pause
            yield api

    async def execute(self, attempt: Attempt, permit: Permit = unconditionally) -> ActuatorReply:
        return await self._call(partial(_execute, in_own_names(attempt), self._recognise), permit)

    async def settle(self, attempt: Attempt, permit: Permit = unconditionally) -> ActuatorReply:
        return await self._call(partial(_settle, in_own_names(attempt), None), permit)

    async def abort(self, attempt: Attempt, reason: str) -> ActuatorReply:
        return await self._call(
            partial(_settle, in_own_names(attempt), reason), unconditionally, is_urgent=True
        )

    async def tend(
        self, in_force: Sequence[ActionInForce], permit: Callable[[ActionInForce], Awaitable[None]]
    ) -> dict[str, str]:
        undone = {}
        with contextlib.suppress(Unreachable, ApiError):
            async with self._session() as api:
                served = await cluster_uid(api) if any(standing.cluster for standing in in_force) else ""
                for standing in (standing for standing in in_force if standing.cluster in ("", served)):
                    api.permit = partial(permit, standing)
                    with contextlib.suppress(
                        ApiError, ChangeDeclined, Withheld
                    ):  # It is looked at again soon.
                        if note := await _tend(in_force_in_own_names(standing), api):
                            undone[standing.id] = note
        return undone

    async def probe(self) -> str | None:
        try:
            async with self._session() as api:
                await api.get("api")  # Open to any user who has logged in, and to nobody else.
        except (Unreachable, ApiError) as error:
            return None if isinstance(error, ApiError) and error.is_throttled else str(error)
        return None

    async def compare_with(self, source: "Kubernetes") -> str | None:
        """Says why this actuator cannot act on what is discovered through `source`, if that can be told."""
        discovered_in, served = await asyncio.gather(source._read(cluster_uid), self._read(cluster_uid))
        return (
            mismatch(discovered_in, served) if discovered_in and served and discovered_in != served else None
        )

    async def stranded_pods(self) -> list[str] | None:
        """Returns None if the server cannot be asked."""
        return await self._read(stranded_pods)

    async def _read(self, question: Callable[[Api], Awaitable[T]]) -> T | None:
        with contextlib.suppress(Unreachable, ApiError):
            async with self._session() as api:
                return await question(api)
        return None

    async def close(self) -> None:
        self._connector.log_out()

    async def _call(
        self, work: Callable[[Api], Awaitable[ActuatorReply]], permit: Permit, is_urgent: bool = False
    ) -> ActuatorReply:
        api = None
        try:
            async with self._session(is_urgent) as api:
                api.permit = permit
                reply = await work(api)
        except Withheld:
            if not (api and api.may_have_written):
                raise
            reply = ActuatorReply(Outcome.LOST)
        except Unreachable as error:
            reply = ActuatorReply(
                Outcome.LOST if api and api.may_have_written else Outcome.UNSENT, str(error)
            )
        return dataclasses.replace(reply, note=reply.note[:NOTE_CHARS_MAX])


async def _check_cluster(
    attempt: Attempt, api: Api, elsewhere: Outcome, busy: Outcome
) -> ActuatorReply | None:
    """Replies if the attempt's target was discovered in another cluster, or the server is too busy to say."""
    if not attempt.cluster:
        return None
    try:
        served = await cluster_uid(api)
    except ApiError as error:
        if error.is_throttled:
            return _reply_to(error, busy)
        raise Unreachable(f"the actuator cannot tell which cluster it serves: {error}") from error
    return None if served == attempt.cluster else ActuatorReply(elsewhere, mismatch(attempt.cluster, served))


async def _execute(attempt: Attempt, recognise: Recognise, api: Api) -> ActuatorReply:
    # Another cluster's action waits and pages. A failure would let a ladder climb.
    if reply := await _check_cluster(attempt, api, Outcome.UNSENT, Outcome.DEFERRED):
        return reply
    try:
        change = _change_for(attempt, api)
        return await _despite_conflicts(partial(_make_edit, change, recognise))
    except ChangeDeclined as error:
        return ActuatorReply(Outcome.REFUSED, str(error))
    except Deleted as what:
        return _without(what, attempt)
    except ApiError as error:
        if error.gone and (change.is_undo or attempt.undoes):
            return _NOTHING_TO_UNDO
        if error.permanent and not (api.may_have_written and await _may_have_run(change)):
            return ActuatorReply(Outcome.REFUSED, str(error))
        # A proxy's 502, or any answer to a proxy's second try, may follow a write that was made.
        return _reply_to(error, Outcome.LOST if api.may_have_written else Outcome.DEFERRED)


def _reply_to(error: ApiError, outcome: Outcome) -> ActuatorReply:
    return ActuatorReply(outcome, str(error), error.wait_s, is_throttled=error.is_throttled)


async def _may_have_run(change: ObjectChange) -> bool:
    try:
        mark = AttemptMark.on(await change.read())
    except (ApiError, ChangeDeclined, Deleted):
        return True
    return mark is not None and not mark.precedes(change.attempt)


def _without(what: Deleted, attempt: Attempt) -> ActuatorReply:
    return ActuatorReply(Outcome.DONE if attempt.undoes else Outcome.OVERRULED, f"someone removed {what}")


async def _settle(attempt: Attempt, abort_reason: str | None, api: Api) -> ActuatorReply:
    if reply := await _check_cluster(attempt, api, Outcome.CANNOT_SETTLE, Outcome.LOST):
        return reply
    try:
        change = _change_for(attempt, api)
    except ChangeDeclined:
        return ActuatorReply(Outcome.VOID)  # `execute` refuses this attempt whenever it is asked.
    try:
        return await _despite_conflicts(partial(_follow_up, change, abort_reason))
    except ChangeDeclined as error:
        return ActuatorReply(Outcome.CANNOT_SETTLE, str(error))
    except Deleted as what:
        return _without(what, attempt)
    except ApiError as error:
        if error.gone:
            return _NOTHING_TO_UNDO if change.is_undo or attempt.undoes else change.once_deleted
        return _reply_to(error, Outcome.LOST)


async def _tend(standing: ActionInForce, api: Api) -> str | None:
    attempt = Attempt(standing.id, 0, 0, standing.kind, standing.target, {}, verb=standing.verb)
    change = _change_for(attempt, api)
    target = await change.read()
    mark = AttemptMark.on(target)
    if not standing.went_here and not (mark and mark.is_of(attempt.id)):
        return None  # Nothing shows that it was done to this object, so nothing shows that it was undone.
    # Another mark proves nothing: the log may have lost that action. If it has not, the gate drops this news.
    return await change.tend(target, standing)


def _change_for(attempt: Attempt, api: Api) -> ObjectChange:
    if (verb := attempt.verb or attempt.kind) not in CHANGES:
        raise ChangeDeclined(f"the Kubernetes actuator does only {', '.join(CHANGES)}")
    return CHANGES[verb](api, attempt)


async def _despite_conflicts(step: Callable[[], Awaitable[T]]) -> T:
    """Start a step again, from its read, if the object changed before its write."""
    for _ in range(WRITE_TRIES - 1):
        try:
            return await step()
        except ApiError as error:
            if error.status != 409:
                raise
    return await step()


async def _make_edit(change: ObjectChange, recognise: Recognise) -> ActuatorReply:
    attempt, target = change.attempt, await change.read()
    mark = AttemptMark.on(target)
    if mark and not mark.is_of(attempt.id) and (other := _action_behind(mark, target)):
        await recognise(other, mark.fence)
    if mark is None or mark.precedes(attempt):
        change.check_identity(target)
        if await change.redirect(target):
            return await _make_edit(change, recognise)
        return await _tidied(change, await _record(change, target, await change.edit(target)))
    if mark.state is not Outcome.VOID and mark.records(attempt):
        # Our write landed, and the conflict came from the library's resend.
        return await _tidied(change, _recorded(mark, target))
    is_own_void = mark == AttemptMark.of(attempt, Outcome.VOID)
    note = f"it is fenced off by the label {MARK_LABEL}={mark}"
    return ActuatorReply(Outcome.REFUSED, note, is_fenced=True, conflict="other" if is_own_void else "fence")


async def _tidied(change: ObjectChange, reply: ActuatorReply) -> ActuatorReply:
    """A running attempt tidies as it goes on. Any other is not called done while a further try may help."""
    try:
        await _despite_conflicts(change.tidy)
    except (ChangeDeclined, Deleted, Withheld):
        pass
    except (ApiError, Unreachable) as error:
        if reply.outcome is Outcome.DONE and not (isinstance(error, ApiError) and error.permanent):
            return ActuatorReply(Outcome.LOST, str(error))
    return reply


def _action_behind(mark: AttemptMark, target: Object) -> str | None:
    """None if the annotation is gone, or is an older one that `kubectl rollout undo` has put back."""
    action = annotated_action(target)
    return action if mark.is_of(action) else None


async def _follow_up(change: ObjectChange, abort_reason: str | None) -> ActuatorReply:
    attempt = change.attempt
    target = await change.read()
    mark = AttemptMark.on(target)
    if mark is None or mark.precedes(attempt):
        return await _record(change, target, ActuatorReply(Outcome.VOID))
    if not mark.is_of(attempt.id):
        if given_at(mark.fence) < given_at(attempt.fence):
            return ActuatorReply(
                Outcome.VOID, conflict="fence"
            )  # The mark is of an action that the log lost.
        raise ChangeDeclined(f"a later action has replaced its mark with {mark}")
    if mark.attempt != attempt.attempt:
        return ActuatorReply(Outcome.VOID)  # Nothing else allows a later attempt at the same action.
    if mark.state is Outcome.DONE:
        return await _tidied(change, _recorded(mark, target))
    if mark.state is not Outcome.RUNNING:
        return _recorded(mark, target)
    reply = (
        await change.advance(target) if abort_reason is None else await change.cut_short(target, abort_reason)
    )
    if reply.outcome is Outcome.RUNNING:
        return reply
    await change.finish(target)
    return await _record(change, target, reply)


async def _record(change: ObjectChange, target: Object, reply: ActuatorReply) -> ActuatorReply:
    """Store the object with its new mark."""
    attempt = change.attempt
    labels(target)[MARK_LABEL] = str(AttemptMark.of(attempt, reply.outcome))
    labels(target)[CLUSTER_LABEL] = cluster_of(attempt.id)
    annotations(target)[ACTION_ANNOTATION] = f"{attempt.verb or attempt.kind} {attempt.id}: {reply.outcome}"
    if reply.outcome is not Outcome.VOID:  # The next attempt at an undo may need its action's note.
        annotations(target).pop(NOTE_ANNOTATION, None)
    if reply.note:
        annotations(target)[NOTE_ANNOTATION] = reply.note[:NOTE_CHARS_MAX]
    await change.store(target)
    return reply


def _recorded(mark: AttemptMark, target: Object) -> ActuatorReply:
    return ActuatorReply(
        mark.state, "" if mark.state is Outcome.VOID else annotations(target).get(NOTE_ANNOTATION, "")
    )
