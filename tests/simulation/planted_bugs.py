"""Bugs for `plant.py` to put into a copy of the source, one at a time. Each replaces text in one file."""

from typing import NamedTuple


class Bug(NamedTuple):
    name: str
    scope: str
    """One of the simulator's, or the name of a storm in `aimed.py`."""
    caught_by: str
    """A pattern for the start of the failures that show this bug. No other counts."""
    file: str
    edits: dict[str, str]

    def planted_in(self, source: str) -> str:
        for right, wrong in self.edits.items():
            if source.count(right) != 1:
                raise ValueError(f"{self.name}: {self.file} must hold this text exactly once: {right!r}")
            source = source.replace(right, wrong)
        return source


LOSES_A_COMMIT = "a leader lacks a committed entry|logs differ|.* took back its commit"
CALLS_AGAIN = "P2 (ATTEMPTS|RUNS_ONCE|APART_AT_TARGET)|an action was sent again"
RESTORES_WRONGLY = "a restore at entry|a gate that was restored|.* lost something|.* has another history"

BUGS = [
    Bug(
        "replace a member on one voter's word",
        "healing",
        "a member was replaced that was not lost",
        "gateway/backend/healing.py",
        {"for view in views) >= members.majority": "for view in views) >= 1"},
    ),
    Bug(
        "let a scoped token lift the stops of others if it has none",
        "scoped_token_resumes",
        "a scope was overstepped",
        "gate/state/controls.py",
        {"        if resume.scope is not None:\n": "        if False:\n"},
    ),
    Bug(
        "let a hold by selector cover other teams",
        "teams",
        "a scope was overstepped",
        "gate/state/coverage.py",
        {"if in_scope(placed.hold.scope, labels):": "if True:"},
    ),
    Bug(
        "let an incident's page stand for an outsider that joins a page",
        "incidents",
        "an incident's page hid an outsider",
        "gate/commons/paging/pages.py",
        {"page.replaced_by.get(name) != incident": "name not in page.replaced_by"},
    ),
    Bug(
        "keep a retry after its action has ended",
        "incidents",
        "a step was repeated with no retry",
        "gate/decider/endings.py",
        {'if state.retried and ending in ("done", "failed")': 'if state.retried and ending == "failed"'},
    ),
    Bug(
        "tell no decider of a held incident's later members",
        "incidents",
        "the agent acted on an incident that is on hold",
        "gate/decider/decider.py",
        {"self.holds.admit(briefing.held_members)": "pass"},
    ),
    Bug(
        "take a site for well on samples from before its last action ended",
        "waits",
        "an action did not wait",
        "gate/commons/waits.py",
        {".healthy_from > self._last_ending(site)": ".healthy_from > -math.inf"},
    ),
    Bug(
        "take a site for well on a run that newer samples have broken",
        "waits",
        "an action did not wait",
        "gate/shard/site_health.py",
        {"if is_in_a_run else -math.inf": "if True else -math.inf"},
    ),
    Bug(
        "let a stop replace a colleague's",
        "restraints",
        "the wrong stops stand",
        "gate/state/controls.py",
        {"if stop.author != order.author)": "if False)"},
    ),
    Bug(
        "end a veto whose symptom went with a departure",
        "vetoed_instance_leaves",
        "a veto ended without a person",
        "gate/decider/vetoes.py",
        {
            'if placed.hold.until == "recovery":': (
                'if placed.hold.until == "person" and not status.symptoms:\n'
                "                self._end(placed)\n"
                '            elif placed.hold.until == "recovery":'
            )
        },
    ),
    Bug(
        "let a hold replace a colleague's",
        "two_people_hold_one_host",
        "a need is blocked by the wrong rule|.* under a hold",
        "gate/state/controls.py",
        {"(hold.author, hold.until, hold.labels,": "(hold.until, hold.labels,"},
    ),
    Bug(
        "wake nothing that a selector covers",
        "selector_holds_a_blocked_need",
        "a need is blocked by the wrong rule|.* under a hold",
        "gate/decider/holds.py",
        {"self._stir_matching(selectors)": "pass"},
    ),
    Bug(
        "take one site's unread source for every site's",
        "sites",
        "the calm site was held up",
        "gate/state/controls.py",
        {
            "if (source := self.sources.get(site)) is None:\n            return False": (
                "source = min(self.sources.values(), key=lambda source: source.read.time)"
            )
        },
    ),
    Bug(
        "judge every site's heartbeats by the furthest clock",
        "sites",
        "a decision had no fault of its own",
        "evidence/surveys.py",
        {"np.array(by_site).take(": "np.full(len(by_site), max(by_site)).take("},
    ),
    Bug(
        "expire by wall clocks alone",
        "retention",
        "too much expired",
        "log/ledger/retention.py",
        {"min(time - end.time, steady - end.steady)": "time - end.time"},
    ),
    Bug(
        "obey a late word of an earlier retention",
        "retention",
        "too much expired",
        "log/ledger/retention.py",
        {"retention.changed_at <= position < entry.first": "position < entry.first"},
    ),
    Bug(
        "expire what the seal before last needs",
        "retention",
        "too much expired",
        "log/ledger/retention.py",
        {"<= attested.needed_after": "<= attested.sealed"},
    ),
    Bug(
        "miss expired segments",
        "retention",
        "expired entries were taken for lost",
        "log/raft/census.py",
        {"ranges.span(expired + 1, max(": "ranges.span(1, max("},
    ),
    Bug(
        "start outside a window",
        "runbooks",
        "a window was broken",
        "policy/windows.py",
        {"!= rule.forbids": "or rule.forbids"},
    ),
    Bug(
        "count only a hold-down's first kind",
        "runbooks",
        "a hold_down was broken",
        "gate/decider/rules.py",
        {"if past.kind in rule.actions]": "if past.kind in rule.actions[:1]]"},
    ),
    Bug(
        "apply a rule that names kinds to the others",
        "runbooks",
        "a (rate|hold_down) was broken",
        "gate/decider/rules.py",
        {"if rule.actions and need.kind not in": "if rule.actions and need.kind in"},
    ),
    Bug(
        "repeat an action while it settles",
        "runbooks",
        "an action was repeated before",
        "gate/decider/standings.py",
        {"if check.outcome is None or check.step": "if check.step"},
    ),
    Bug(
        "judge by samples from before the settling time",
        "runbooks",
        "an outcome was wrong",
        "gate/decider/aftermath/outcome_checks.py",
        {
            'return "did_not_help" if ailed_ts > outcome_check.ended.time + settling_s else None': (
                'return "did_not_help" if ailed_ts > outcome_check.ended.time else None'
            )
        },
    ),
    Bug(
        "take a step without waiting for an outcome",
        "runbooks",
        "a step was skipped",
        "gate/decider/target_state.py",
        {'self.outcome == "did_not_help"': 'self.outcome != "helped"'},
    ),
    Bug(
        "take a step twice in an episode",
        "runbooks",
        "a step was repeated",
        "gate/decider/standings.py",
        {"is None or check.step": "is None"},
    ),
    Bug(
        "read a step's place from the new policy",
        "episodes",
        "a step was repeated",
        "gate/decider/edits.py",
        {
            "step_after(after, action.kind, action.item, earlier)": (
                'LadderStep("", policy.actions[action.kind].after or "")'
            )
        },
    ),
    Bug(
        "go on after a refusal or a person's undo",
        "episodes",
        "a step followed a halt",
        "gate/decider/standings.py",
        {".calls_for_more and not self.halt(state, outcome_check)": ".calls_for_more"},
    ),
    Bug(
        "halt a ladder with no page",
        "episodes",
        "a ladder came to rest with no page",
        "gate/decider/aftermath/ladders.py",
        {"is_needed = self._targets.admits_a_step(state, outcome_check) and any(": ("is_needed = any(")},
    ),
    Bug(
        "return a host that another kind has drained",
        "episodes",
        "an undo lifted another's drain",
        "gate/decider/effects.py",
        {"if own not in self._summary.rivals:": "if True:"},
    ),
    Bug(
        "let one unit's step admit another's",
        "ladders_for_each_unit",
        "a step was skipped",
        "gate/decider/standings.py",
        {" and overlap(check.item, item)": ""},
    ),
    Bug(
        "judge an item by its whole target",
        "runbooks",
        "an outcome",
        "gate/decider/aftermath/outcome_checks.py",
        {
            ".after(outcome_check.item, outcome_check.began)\n        if status.shows is CLEAR:": (
                "\n        if status.shows is CLEAR:"
            )
        },
    ),
    Bug(
        "serve only a target's first item",
        "runbooks",
        "a step was never taken",
        "gate/decider/turns.py",
        {"else status.named": "else status.named[:1]"},
    ),
    Bug(
        "send an instance's action with another instance's host",
        "runbooks",
        "an action had no symptom",
        "policy/items.py",
        {"labels_in(item)[label]": '"h1" if label == HOST else labels_in(item)[label]'},
    ),
    Bug(
        "say ready while old segments are still being copied",
        "log",
        "a member was ready without its history",
        "log/raft/member.py",
        {
            "if obtainable := self.census.obtainable:": "if obtainable := []:",
            "if not self.census.whole:": "if False:",
        },
    ),
    Bug(
        "keep no room for a stop",
        "log",
        "no progress: .*stop",
        "log/storage/reserve.py",
        {"if not self._bytes:": "if True:"},
    ),
    Bug(
        "spend the reserve on evidence",
        "log",
        "no progress: .*stop",
        "log/raft/leader.py",
        {"_FROM_RESERVE = Kind.STOP, Kind.MARK, Kind.ARCHIVE": "_FROM_RESERVE = tuple(Kind)"},
    ),
    Bug(
        "leave a round open while nothing else may be appended",
        "leader_hands_over_in_mid_round",
        "a round stayed open",
        "log/raft/leader.py",
        {"if is_last and": "if is_last and not self._obstacle(Kind.TICK) and"},
    ),
    Bug(
        "acknowledge before fsync",
        "log",
        "a commit is not durable",
        "log/raft/follower.py",
        {"min(self._matched, state.store.durable_index)": "self._matched"},
    ),
    Bug(
        "leave a new file's name unsynced",
        "log",
        "a (sync was|commit is) not durable",
        "log/storage/store.py",
        {"if offset == 0:": "if False:"},
    ),
    Bug(
        "commit on two of five",
        "log",
        "a commit is not durable",
        "log/raft/leader.py",
        {"values[-members.majority]": "values[1 - members.majority]"},
    ),
    Bug(
        "vote with an empty disk",
        "holder_is_wiped",
        LOSES_A_COMMIT,
        "log/raft/rejoin.py",
        {
            "        if self.admitted:\n            return\n": (
                "        if self.admitted:\n            return\n"
                "        if not self._state.store.holds_entries and self._reports:\n"
                "            self._state.store.trust()\n"
                "            return self._admit(self._state.term, _NOTHING)\n"
            )
        },
    ),
    Bug(
        "vote for a shorter log",
        "log",
        LOSES_A_COMMIT,
        "log/raft/election.py",
        {
            (
                "granted = (\n"
                "            vote_request.term == state.term\n"
                "            and vote_request.end >= state.store.tail.end\n"
                "            and self._rejoin.may_vote_for(vote_request.end)\n"
                "        )"
            ): ("granted = vote_request.term == state.term and self._rejoin.may_vote_for(vote_request.end)")
        },
    ),
    Bug(
        "vote twice in a term",
        "log",
        "two leaders in one term",
        "log/raft/election.py",
        {
            "granted = granted and state.store.promises.vote in (None, vote_request.sender)": (
                "granted = granted"
            )
        },
    ),
    Bug(
        "serve a read without a quorum",
        "log",
        "a read was stale",
        "log/raft/leader.py",
        {"self._reads[0].round <= confirmed": "True"},
    ),
    Bug(
        "confirm a read by an entry from before it",
        "deaf_leader",
        "a read was stale",
        "log/raft/leader.py",
        {"self._round + 1, store.tail.last.index + 1": "self._round + 1, store.tail.last.index"},
    ),
    Bug(
        "put off the sync of an uncommitted entry, and count it",
        "log",
        "a (sync was|commit is) not durable",
        "log/storage/store.py",
        {
            "self._records_can_wait():\n": (
                "self.promises.doubt is None:\n            self.durable_index = self.tail.last.index\n"
            )
        },
    ),
    Bug(
        "serve a read before the term's first commit",
        "log",
        "a read was stale",
        "log/raft/leader.py",
        {"if self._reads and store.commit_index >= self._opening.index:": "if self._reads:"},
    ),
    Bug(
        "keep a conflicting entry",
        "log",
        "logs differ",
        "log/raft/follower.py",
        {"store.tail.at(index).term == entry.term": "True"},
    ),
    Bug(
        "give joined records one another's positions",
        "joining",
        "an acknowledged entry is not in the log",
        "log/raft/sequencer.py",
        {"BatchStored(position + len(payloads),": "BatchStored(position,"},
    ),
    Bug(
        "count an open segment's entries as one index each",
        "joining",
        "a sync was not durable",
        "log/storage/survey.py",
        {"entries[-1].index if entries else first_index - 1": "first_index + len(entries) - 1"},
    ),
    Bug(
        "relay entries that have not committed",
        "joining",
        "logs differ|a commit is not durable|a leader lacks a committed entry",
        "log/raft/follower.py",
        {
            "store.tail.take(after, store.commit_index,": "store.tail.take(after, store.tail.last.index,",
            "entries, store.commit_index, True,": "entries, entries[-1].index, True,",
        },
    ),
    Bug(
        "leave producers out of the snapshot",
        "log",
        "a batch was (stored twice|given the wrong answer)",
        "log/ledger/ledger.py",
        {"OrderedDict(snapshot.producers)": "OrderedDict()"},
    ),
    Bug(
        "pass over the batches in a snapshot's updates",
        "joining",
        "a batch was (stored twice|given the wrong answer)",
        "log/ledger/ledger.py",
        {"ledger._remember_batches(frame)": "pass"},
    ),
    Bug(
        "trust the page cache after a failed sync",
        "log",
        "a (sync was|commit is) not durable",
        "log/storage/survey.py",
        {" or last_index > synced_index": ""},
    ),
    Bug(
        "trust the witness of a disk in doubt",
        "sync_fails_while_refilling",
        "a (sync was|commit is) not durable",
        "log/storage/survey.py",
        {
            (
                "synced_index = witness_record.end.last_index if witness_record and found.promises.doubt "
                "is None else 0"
            ): ("synced_index = witness_record.end.last_index if witness_record else 0")
        },
    ),
    Bug(
        "ignore a record's checksum",
        "log",
        "logs differ",
        "log/records.py",
        {" or xxhash.xxh3_64_intdigest(body) != checksum": ""},
    ),
    Bug(
        "list decisions from the local gate alone",
        "lagging_gate",
        "P[46] (READS|RETURNS)_CURRENT",
        "gateway/api/decisions.py",
        {"index, wait_s = head_of(request).index,": "index, wait_s = 0,"},
    ),
    Bug(
        "serve an action's state from the local gate alone",
        "lagging_gate",
        "P[46] (READS|RETURNS)_CURRENT",
        "gateway/backend/backend.py",
        {"return (await self.log.barrier()).index": "return 0"},
    ),
    Bug(
        "skip a premise (more than half must fail)",
        "one_instance_fails",
        "P3 ADMISSIBLE",
        "evidence/deploys/releases.py",
        {"max(share_of(share, on_version) + 1, min(2, share_of(share, in_all) + 1))": "1"},
    ),
    Bug(
        "restamp a prefix without the recheck",
        "fact_follows_a_vote",
        "a prefix was restamped",
        "replica/voting/stances.py",
        {"if not (found and seat in found.seats):": "if found and seat not in found.seats:"},
    ),
    Bug(
        "take any prefix as fresh",
        "request_goes_stale",
        "P3 FRESH",
        "gate/state/clock.py",
        {"if self.position - 1 - prefix <= LAG_ENTRIES_MAX:": "if True:"},
    ),
    Bug(
        "resend an attempt",
        "answers_are_lost",
        CALLS_AGAIN,
        "executor/core.py",
        {"job.started |= outcome": "job.executed &= outcome != Outcome.LOST; job.started |= outcome"},
    ),
    Bug(
        "take an unknown outcome for void",
        "answers_are_lost",
        CALLS_AGAIN,
        "executor/core.py",
        {'Outcome.CANNOT_SETTLE: "unknown"': 'Outcome.CANNOT_SETTLE: "void"'},
    ),
    Bug(
        "call under another executor's claim",
        "executor_restarts",
        CALLS_AGAIN,
        "executor/core.py",
        {
            "job.act.claimant == self._claimant(job)": 'self._machine.name + "/" in str(job.act.claimant)',
            # Or else the call comes before the actuator has been opened, and is never sent.
            "if ours and not job.executed:": "if ours and usable and not job.executed:",
        },
    ),
    Bug(
        "refund a pool when a host is relabelled",
        "drained_host_changes_pool",
        "a pool was overdrawn",
        "gate/decider/proposing/shares.py",
        {"* former.real": "* 0"},
    ),
    Bug(
        "overdraw a budget",
        "budgets_run_out",
        "P2 COMPATIBLE",
        "gate/rulebook/rule_tables.py",
        {"rule.at_least, divisor, share.numerator,": "rule.at_least + 1, divisor, 2 * share.numerator,"},
    ),
    Bug(
        "act on the ruling that cleared a slot when it opened",
        "budget_goes_during_a_vote",
        "P2 COMPATIBLE",
        "gate/decider/slots.py",
        {"        if ruling.block:\n": "        if ruling.block and not (backers and case.slot):\n"},
    ),
    Bug(
        "give a grant's places back in the next proposal",
        "budgets_run_out",
        "P2 COMPATIBLE",
        "gate/decider/proposing/proposer.py",
        {"share_row(of, share.slot, share.row)": 'share_row(of, share.slot, b"")'},
    ),
    Bug(
        "seal only the series whose state has changed",
        "restores",
        RESTORES_WRONGLY,
        "evidence/stored/capture.py",
        {"for signal, slots in self._occupied:": "for signal, slots in ():"},
    ),
    Bug(
        "leave operators' keys out of the checkpoint",
        "restores",
        RESTORES_WRONGLY,
        "gate/parts/commons.py",
        {"self._answers = OrderAnswers(": "self.memory.receipts.clear(); self._answers = OrderAnswers("},
    ),
    Bug(
        "start a session without the gate's evidence",
        "workers_restart",
        "beliefs differ",
        "replica/server/feeding/starting.py",
        {"for part in past:": "for part in ():"},
    ),
    Bug(
        "admit whoever gives a member's name",
        "twins_outrun_executors",
        "an outsider acted",
        "wire/server.py",
        {'elif caller is None or hello.instance in ("", local_machine.instance):': "elif True:"},
    ),
    Bug(
        "send every kind to the default actuator",
        "budgets_run_out",
        r"\w+ went to another kind's actuator",
        "gate/commons/fleet_orders.py",
        {"refill(self._controls.named_actuators, policy.named_actuators())": "pass"},
    ),
    Bug(
        "settle at the new actuator",
        "actuator_moves",
        CALLS_AGAIN,
        "executor/core.py",
        {'if act.actuator and act.state != "pending" else': "if False else"},
    ),
    Bug(
        "go on after a restore without a stop",
        "restored_in_place",
        "the agent went on after a disaster",
        "gate/commons/fleet_orders.py",
        {'self.stop_unasked(PageKey("generation", detail=str(order.generation)), cause)': "pass"},
    ),
    Bug(
        "take a restore for a restart",
        "restored_in_place",
        "the agent went on after a disaster",
        "log/ledger/generation.py",
        {"if not moved and (just_recovered or not restored):": "if not moved:"},
    ),
    Bug(
        "give a restored cluster's actions their old ids",
        "backup_falls_behind",
        "an? (id|fence) was used again",
        "gate/dealer/dealer.py",
        {"if entry.kind is Kind.TICK and entry.payload:": "if False:"},
    ),
    Bug(
        "take what a backup shows as pending for never sent",
        "backup_falls_behind",
        ".*P2 STATE_IS_TRUE",
        "gate/decider/orders.py",
        {"self._lifecycle.doubt(act,": 'act.state == "pending" or self._lifecycle.doubt(act,'},
    ),
    Bug(
        "settle only the attempt that a backup knows of",
        "backup_misses_an_attempt",
        ".*P2 STATE_IS_TRUE",
        "gate/state/actions.py",
        {"attempt < ATTEMPTS_MAX)": "False)"},
    ),
    Bug(
        "let a later fence of the same rank be higher",
        "snapshots_are_put_back",
        "a log that was put back went on",
        "actuators/fence.py",
        {"max(0, _HALF - 1 - int(time))": "int(time)", "_HALF - 1 - fence % _HALF": "fence % _HALF"},
    ),
    Bug(
        "recover only the sealed part of a log",
        "majority_is_lost",
        "recover lost what a disk held",
        "recovery/salvage.py",
        {"ledger, tail, latest.members": "ledger, tail[:1], latest.members"},
    ),
    Bug(
        "never stand down",
        "majority_is_lost",
        "an outsider acted|no progress: .*stand down",
        "node/peers.py",
        {"return self.sighting.generation if": "return 0 if"},
    ),
    Bug(
        "show a decision before two marks cover it",
        "one_gate_alone_decides",
        ".*P4 SAME_DECISIONS",
        "gate/server/fold.py",
        {"self.history.total - len(unreleased)": "self.history.total"},
    ),
    Bug(
        "take one gate's word that nothing was decided",
        "one_gate_alone_decides_nothing",
        "P[46] (READS|RETURNS)_CURRENT",
        "gate/server/queries.py",
        {"        await self._confirmed(self._fold.index_that_settles(index))\n": ""},
    ),
    Bug(
        "never set an entry aside",
        "gates_fail_on_an_entry",
        "no progress: the entry should be settled",
        "log/ledger/attestations.py",
        {".count(failure.index) > 1:": ".count(failure.index) > 5:"},
    ),
    Bug(
        "go on acting past an entry that was set aside",
        "gates_fail_on_an_entry",
        "the agent went on after a disaster",
        "gate/commons/mishaps.py",
        {"        stop(key, cause)\n": ""},
    ),
    Bug(
        "count a budget's window from the clock at a restore",
        "restores",
        RESTORES_WRONGLY,
        "gate/decider/reviews.py",
        {
            "self.expiry = Expiry(context)": (
                "self.expiry = Expiry(context); list(map(self.expiry.review, list(self._targets.states)))"
            )
        },
    ),
    Bug(
        "reverse the queues of blocked needs at a restore",
        "needs_queue_for_a_budget",
        RESTORES_WRONGLY,
        "gate/decider/cases.py",
        {
            "            self._follow(need, NO_CASE, case)\n": (
                "            if its := case.waiting:\n"
                "                case = case.with_rest(replace(its, ticket=-its.ticket))\n"
                "            self._follow(need, NO_CASE, case)\n"
            )
        },
    ),
    Bug(
        "leave the targets out of the marks",
        "restores",
        RESTORES_WRONGLY,
        "gate/checkpoint.py",
        {'ChangeTracker({"arbiter": state}, (),': 'ChangeTracker({"arbiter": state}, ["arbiter.targets"],'},
    ),
    Bug(
        "spare every member from carrying a step's rows",
        "killed_and_upgraded",
        "no progress: the upgrade",
        "gate/server/confirmer.py",
        {"or spared == self.member:": "or spared is not None:"},
    ),
    Bug(
        "take over from the seal alone, without the marks' rows",
        "killed_and_upgraded",
        "gates differ|P4 (SAME_DECISIONS|DECISION_ORDER|ENDED_STAYS)|no progress: the upgrade",
        "gate/server/handover.py",
        {"history, sealed, steps, attested.digest": "history, sealed, steps[:1], attested.digest"},
    ),
    Bug(
        "take a former follower's patches",
        "follower_wakes_late",
        "the inventory ",
        "gate/dealer/patches.py",
        {"if change.session and change.session not in flags.following:": "if False:"},
    ),
    Bug(
        "keep the hash of a description that has changed",
        "patches",
        "layouts |.*(Index|Value|Key)Error",
        "policy/patching/patcher.py",
        {"        topology.moves.forget(slot)\n": ""},
    ),
    Bug(
        "take a new version for a mere move",
        "patches",
        "layouts ",
        "policy/patching/mover.py",
        {"        or topology.versions[slot] != service.version\n": ""},
    ),
    Bug(
        "doubt every loss",
        "discovery",
        "the inventory |no progress: .*inventory",
        "discovery/guard.py",
        {"LOSS_SHARE_MAX = 0.25": "LOSS_SHARE_MAX = 0.0", "SMALL_LOSS = 2": "SMALL_LOSS = 0"},
    ),
    Bug(
        "hear only one partition in each step",
        "budgets_run_out",
        "partitions differ|gates differ",
        "gate/news.py",
        {"_in_order(one.statuses for one in news),": "_in_order(one.statuses for one in news[:1]),"},
    ),
    Bug(
        "leave a message out of a shard's replay",
        "budgets_run_out",
        "partitions differ|a crash in receive: .*no part has work left",
        "gate/pipeline/replay.py",
        {"in stretch.messages[shard]]": "in stretch.messages[shard][1:]]"},
    ),
    Bug(
        "never read the log in place of a cache",
        "caches_fail",
        "frames came late",
        "frame_cache/client.py",
        {"await self._read_log(index, last_index)):": "await asyncio.sleep(0.05)):"},
    ),
    Bug(
        "forget that a new instance is wanted",
        "feeders_stall",
        "beliefs differ",
        "evidence/frames/picking.py",
        {"self._by_series.follow_readers(self._ranges[of], slots, readers, consumer)": "pass"},
    ),
    Bug(
        "drop the rest of a share's pass",
        "feeders_stall",
        "beliefs differ|a prefix was restamped",
        "replica/server/feeding/portions.py",
        {"self.runs + later.runs": "self.runs"},
    ),
    Bug(
        "keep the session of a worker whose groups moved",
        "groups_move",
        "a replaced replica voted",
        "gate/state/roster.py",
        {"worker.session = new, None": "worker.session = new, None if new else worker.session"},
    ),
    Bug(
        "never give up on a silent worker",
        "worker_falls_silent",
        "each zone should have one voting replica",
        "gate/state/roster.py",
        {"self.heard_steady >= GONE_AFTER_S": "self.heard_steady == math.inf"},
    ),
    Bug(
        "end on SIGTERM without handing over",
        "rolling_restart",
        r"\w+ ended on SIGTERM without an heir",
        "log/server/process.py",
        {"            await self._on_hand_over(None)\n": ""},
    ),
]
