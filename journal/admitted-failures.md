# A verdict on each failure that 0.6.0 admitted

A model-run reading of 0.6.0's manual, journal and tests listed 107 admissions. The verdicts are model-labelled, and the numbers in links are bugs.
An item with several parts has the verdict of its main one, and the rest is named.

| Fixed | Tried, open | Impossible | No broken promise | Not tried, open |
|---|---|---|---|---|
| 26 | 25 | 10 | 25 | 21 |

| item | what was admitted | verdict | test, argument or reason |
|---|---|---|---|
| 1 | A power cut or a machine's rollback loses an entry | Fixed | The power cut: [226](bug-226-admitted-losses.md), `test_an_acknowledged_entry_that_a_power_cut_takes_does_not_pass_for_a_torn_write`. A machine that is rolled back with its witness, while both other holders are away, is three faults of five: the three that are up never saw the entry |
| 2 | Snapshots of all five are put back | Tried, open | [109](bug-109-machine-snapshots.md). A worker or an archive notices it, unless it is silent or its sighting is too old. With only a webhook, it is the same state as after a power cut. Every such start now pages `away`. A precondition in the call was not tried |
| 3 | An archive that was never mounted | Not tried, open | Fixed if `/etc/fstab` lists it ([226](bug-226-admitted-losses.md)). Otherwise, on one host, every system call answers as for a lawful folder. But members could keep their segments, which is safe in both cases |
| 4 | Two copies overwrite a segment | Fixed | [226](bug-226-admitted-losses.md), `test_two_copies_that_upload_one_segment_at_once_do_not_overwrite_each_other`. AWS itself has not been run |
| 5 | A file that is damaged on every holder | No broken promise | That is five members with lost data, where two are allowed. It pages `history_lost` |
| 6 | Backups that miss a segment | Tried, open | `galewatch backup` is whole (`tests/recovery/test_backup.py`). A plain `cp` of a running member is not, and fails aloud ([226](bug-226-admitted-losses.md)) |
| 7 | `recover` loses what only lost disks held | Impossible | The bytes exist nowhere. It says what may be lost, and starts stopped |
| 8 | A batch is stored twice | Tried, open | [227](bug-227-acknowledged-without-effect.md). With no `producer`, a resend is the same request as a new batch. A forgotten producer's later batches are fixed (`test_a_batch_in_doubt_is_not_stored_again_once_its_producer_is_forgotten`). For its first the log holds the answer, and nothing was built |
| 9 | An entry that is set aside has no effect | Tried, open | Patches are fixed. A batch of events is not, and stops all actions with a page ([227](bug-227-acknowledged-without-effect.md)) |
| 10 | Facts of subjects that have not joined are dropped | Fixed | [464](bug-464-notices-push-out-a-fact.md), `tests/evidence/facts/test_early_facts.py`. Only 20,000 other look-alikes push one out, and then a subject that joins starts in doubt, which holds and pages. A subject that returns is a new one, and its actions in force page `returned` |
| 11 | Pages of a 0.4.0 log hash differently | Not tried, open | On the fixture it is `1.0` shown as `1`, and numbers are promised equal, not spelt alike. The run under load was not traced |
| 12 | A rollback to a version whose samples came late | Fixed | [152](bug-152-samples-after-their-instances-left.md), `test_samples_count_for_their_version_after_its_instances_have_left` |
| 13 | An action against the script, never traced | Tried, open | [229](bug-229-untraced-actions.md). The overtaken samples are [152](bug-152-samples-after-their-instances-left.md). The run at twice the fleet was not repeated |
| 14 | Unplanned actions with only `hosts` | Tried, open | [229](bug-229-untraced-actions.md). It now pages if the hosts change after the notice |
| 15 | Innocent deploys in outages | Tried, open | [231](bug-231-scores-in-outages.md): from 34 of 2,230 to 5 of 1,257, on other seeds |
| 16 | Guilty deploys in outages | Tried, open | [231](bug-231-scores-in-outages.md) |
| 17 | Poor judgement on public faults | No broken promise | Judging a cause is the reasoner's part, and the figures are published. They are from before [231](bug-231-scores-in-outages.md). No rule is broken, and the budget bounds it |
| 18 | Missed actions with every promise kept | Tried, open | They now fail the run ([237](bug-237-lenient-checks.md)). Those in outages are [231](bug-231-scores-in-outages.md), and twice the fleet is beyond the brief |
| 19 | Three bad deploys missed on Kubernetes | Tried, open | Not traced. A deploy whose pods answer no scrape now pages ([368](bug-368-departed-pods-outvote-successors.md), [375](bug-375-pods-that-never-start-count-as-ready.md)) |
| 20 | A version with only bad samples counts as good | Fixed | [153](bug-153-only-bad-samples.md), `test_a_version_whose_few_samples_were_all_bad_is_not_gone_back_to_and_a_person_is_told` |
| 21 | A redeploy while the first pods still fire | No broken promise | Pods that never cleared may be failing on the restored version, so nothing is rolled back (`test_pods_that_failed_on_the_restored_version_say_nothing_of_a_redeploy`). It pages, which that test does not check. Pods that are listed with that version are rolled back again. A vote must be of this deploy |
| 22 | A recording rule delays a rollback by 5 minutes | Impossible | For its window, the rule's output is the same for a good fix and a bad one. It pages `too soon`. A lone canary is not the declared majority |
| 23 | A version that nobody saw | No broken promise | The actuator refuses to skip it, and pages. Nothing in the log tells how it stood |
| 24 | A controller is fought three times | No broken promise | Each is a new deploy, which looks the same as a person's retry. `attempts` bounds it and pages, and Kubernetes refuses the second |
| 25 | A raised threshold misses a bad deploy | Not tried, open | A series that was firing now counts as failing before a deploy only if its newest sample meets the new `fires`. The rates were not measured again |
| 26 | Five rollbacks missed after an upgrade from 0.4.0 | Tried, open | Not traced. Four faults of that upgrade are fixed ([176](bug-176-evidence-lost-at-an-upgrade.md)) |
| 27 | Copies pass for readings | Tried, open | [230](bug-230-copies-pass-for-readings.md): evenly spaced copies give the same log as a faster scrape, and [365](bug-365-servers-whose-values-differ.md) narrows the rest. To go by each sender's address was tried: it ends two wrong drains and brings two, since one sender may come through two forwarders |
| 28 | Uneven gaps hide a run | Tried, open | Readings that differ are fixed: [170](bug-170-runs-that-never-fired.md), `test_readings_that_differ_make_a_run_however_unevenly_they_come`. The admitted case had three equal values, 51 and 22 ms apart, and those still fire nothing |
| 29 | Late samples, and counters that stay at zero | No broken promise | A sample that is older than four others changes no run. Silence is no recovery, and pages `silent under` |
| 30 | Limits on pods, variants and statements | No broken promise | Beliefs must be bounded. Past each limit it holds back and pages |
| 31 | An alert that fires again waits for a repeat | Impossible | It is the same notification as a late copy. It pages if no repeat comes. A running Grafana has not been tried |
| 32 | A number passes for another series | Fixed | [227](bug-227-acknowledged-without-effect.md), `test_a_number_never_means_another_series_among_restores_that_share_a_tag`. 64-bit numbers are safe to 28 bits. Restores that 0.6.0 made keep their old chance |
| 33 | A subject that changes group within the feeder's lag | Not tried, open | Later samples and grafts repair the replicas, and the gate, which misses nothing, checks every premise. It was not reproduced |
| 34 | A replica votes on a partial view | Fixed | [233](bug-233-votes-on-a-partial-view.md), `tests/replica/causes/test_hearing_witnesses.py`. Peers are trusted not to lie |
| 35 | Fixed thresholds on public traces | No broken promise | It did what those policies declare |
| 36 | Old members act after `recover` | Impossible | Three that hear nothing of the recovery are in the same state as a lawful majority. Those that can hear stand down ([105](bug-105-old-members-miss-a-recovery.md)) |
| 37 | 0.5.0 starts on a member that missed the upgrade | Fixed | [228](bug-228-old-release-on-a-member-that-missed-the-upgrade.md), `test_a_member_binds_itself_only_once_three_agree_and_0_5_0_is_shut_out` |
| 38 | A paused executor calls late | Fixed | [134](bug-134-calls-after-a-stop.md), `tests/executor/test_permits.py`. A pause between the last check and the write cannot be seen, and only the target's fence stops it |
| 39 | Calls on their way after a stop | Impossible | A sent request cannot be recalled, and only the target can abort its work. All that is not yet sent is withheld ([134](bug-134-calls-after-a-stop.md), [424](bug-424-a-hold-during-a-catch-up.md)) |
| 40 | A delayed `resume` | Tried, open | [138](bug-138-a-delayed-resume.md). Only a request with no `prefix` is left. Refusing all that cannot be told from a late one was tried, and leaves scripts that follow the manual stopped for good |
| 41 | `unknown` with a target that cannot settle | Impossible | A lost request and a lost answer look the same, and a retry could act twice. It pages |
| 42 | A person's cordon is lifted | Impossible | `kubectl cordon` sends nothing for a cordoned node ([234](bug-234-protected-pods-and-refusals.md)) |
| 43 | A drain evicts protected pods | Fixed | [234](bug-234-protected-pods-and-refusals.md), `test_only_a_persons_drain_evicts_a_protected_pod` |
| 44 | A throttle's loans, and Helm 3's record | Fixed | [182](bug-182-throttled-namespace-grows.md), `tests/actuators/kubernetes/test_throttles.py`. Room within the limit is anyone's, and Helm 3's record is Helm's own |
| 45 | Refusals use up the attempts | Fixed | [234](bug-234-protected-pods-and-refusals.md), `test_refused_rollbacks_do_not_use_up_the_attempts_of_another_deploy` |
| 46 | A late `cancel` or a retraction leaves no veto | Not tried, open | The `cancel` is refused, and says so. A retraction still does not bring back a veto that the retracted samples ended |
| 47 | A chaos run that was never repeated | Not tried, open | The run (seed 5, full size) was never repeated, and was not now. Its two mechanisms were reworked, and the later disagreements of gate and checker were traced and mended (bugs 374 and 432: `tests/check/test_random_policies.py`, `test_heirs.py`). 160 rehearsals with instances show none |
| 48 | A real model is unproven | No broken promise | The brief asks for a stand-in, and nothing is claimed of a model's judgement |
| 49 | Outages that no page names | Tried, open | [231](bug-231-scores-in-outages.md): from 59 of 252 to 7 of 71, on other seeds |
| 50 | False outage pages | Not tried, open | Not measured again after [175](bug-175-excused-for-good.md) and [231](bug-231-scores-in-outages.md) |
| 51 | An expired approval goes silent | Fixed | [200](bug-200-an-expired-approval-goes-silent.md), `test_one_that_nobody_ordered_pages_while_the_symptom_lasts`. A person's own veto is an order, and rightly pages nobody |
| 52 | Pages that are shared or repeated | No broken promise | Every cause is on some standing page, though a fourth machine with the same trouble is not named. Delivery is at least once, and a pager that is down cannot be paged |
| 53 | `ready` while nothing can be decided | Tried, open | `status` exits with 1 then ([207](bug-207-status-with-no-replicas.md)). Three fast clocks are [235](bug-235-clocks-full-disks-and-gates-down.md), and page |
| 54 | `why` uses today's policy | Fixed | [208](bug-208-why-shows-other-samples.md), `tests/operations/test_why.py`. A retraction's list says when it is incomplete, and `policy test` says what it leaves out |
| 55 | Floods of facts and notices | Tried, open | [188](bug-188-floods-of-facts.md) and [433](bug-433-scraped-versions-hold-back-samples.md) are fixed, but for one very large body on a busy host. A bad deploy of the whole fleet is [190](bug-190-a-bad-deploy-of-the-whole-fleet.md) |
| 56 | A large patch stalls the gate | Not tried, open | Verdicts are now spread over time ([190](bug-190-a-bad-deploy-of-the-whole-fleet.md)). A `PUT` at its limit was not timed |
| 57 | 160,000 notices take 4.5 s | Fixed | [188](bug-188-floods-of-facts.md), `tests/gateway/intake/test_statements.py` |
| 58 | Rollbacks wait 33 s in outages | Impossible | [232](bug-232-late-rollbacks-in-outages.md): until the dependency's next sample, both histories give the same log. It pages within 15 s |
| 59 | Twice the fleet is past the gate | Tried, open | That is beyond the brief. Its own size on a busy host is [436](bug-436-storm-on-a-busy-host.md) |
| 60 | Overload holds evidence back | Impossible | No finite machine takes every rate. What is not acknowledged stays with its sender, and what is stored is decided in time ([116](bug-116-bulky-senders-jam-the-log.md), [188](bug-188-floods-of-facts.md)) |
| 61 | Three fast clocks | Not tried, open | [235](bug-235-clocks-full-disks-and-gates-down.md) reasons through options, and none was built. It pages |
| 62 | Memory grows | Tried, open | Two leaks are fixed ([121](bug-121-bodies-stay-in-memory.md), [199](bug-199-vetoes-outlive-their-hosts.md)). In [40 minutes with churn](flat-memory.md#earlier-soaks) a machine grew 5% in the second half. The replicas\' steps were not traced |
| 63 | A stop waits for room | Tried, open | [235](bug-235-clocks-full-disks-and-gates-down.md). A larger reserve would fix it wherever the file system keeps one. [123](bug-123-full-members-cannot-store-a-stop.md) is fixed |
| 64 | An entry that gates fail on stops all actions | No broken promise | It is the safe answer to a fault in the gate's own code. The gates stay up and page ([114](bug-114-stricter-undo-stops-the-gates.md)). One gate alone is no majority |
| 65 | With the gates down, a patch stops evidence | Fixed | [235](bug-235-clocks-full-disks-and-gates-down.md), `test_with_no_gate_an_alias_is_refused_at_once_and_events_go_by_their_names` |
| 66 | Groups move in a burst | No broken promise | That was ten times the brief's fleet, and zones take turns, so a group loses one vote at a time. [193](bug-193-groups-move-late.md) and [194](bug-194-votes-that-do-not-come.md) fix the late votes |
| 67 | Drains wait for an unreadable source | No broken promise | Nobody knows what a drain would take out, so it waits and pages |
| 68 | Slow starts | Not tried, open | Not traced. [115](bug-115-slow-disks-elect-nobody.md) and [196](bug-196-broken-link-starves-an-empty-member.md) fix two causes of slow starts |
| 69 | A minority stayed ready for 3.4 s | Fixed | It was fixed before 0.6.0. `test_a_minority_refuses_and_a_majority_resumes`, and the checker's `MINORITY_REFUSES` on every record |
| 70 | 50 machines at 5.7 million events a second | No broken promise | That is a hundred times the brief's rate, on code that has been replaced |
| 71 | An upgrade can be refused | Not tried, open | A refused upgrade deletes nothing, says why and tries again. But with two or three members upgraded, one death leaves four connected machines that decide nothing, against the brief |
| 72 | A real model is slow in a storm | No broken promise | Its bounds are the user's. Needs that get no votes page after 13 s |
| 73 | Disk for each event | Fixed | The sizing now gives what the whole load was measured to take. Evidence is never deleted, as the brief requires. It has no test |
| 74 | A bundle can write any record | No broken promise | Machines are trusted not to lie, and rotation shuts one out. [128](bug-128-bundle-ships-other-keys.md) is fixed |
| 75 | A revoked token reads metrics when cut off | Impossible | [236](bug-236-admitted-leaks.md): the machine's state is the same either way, and it must answer a good token |
| 76 | Text can persuade a model | No broken promise | It can break no declared rule. [132](bug-132-control-markers-reach-the-model.md) is fixed |
| 77 | A `send` token swells a gateway | Fixed | [120](bug-120-wide-text-kills-gateway.md), `test_the_limits_count_bytes_and_not_characters`. Also [121](bug-121-bodies-stay-in-memory.md), [131](bug-131-shared-attribute-hangs-decoding.md) and [188](bug-188-floods-of-facts.md) |
| 78 | An unknown name is taken at its word | Tried, open | [236](bug-236-admitted-leaks.md). It is left only where no list in reach names it |
| 79 | Old connections outlive certificates | No broken promise | They were authenticated when made, and expiry pages 60 days ahead |
| 80 | Keys in the log, and in copies | Fixed | [236](bug-236-admitted-leaks.md), `tests/actuators/test_secret_paths.py`. Also [127](bug-127-recovery-revives-tokens.md). A copy starts stopped, and `--keep-tokens` does as it says |
| 81 | A restart renews a model's budget | Fixed | [444](bug-444-restart-renews-the-token-budget.md), `test_the_budget_outlasts_a_restart`. The benchmark's mock target is no part of a cluster |
| 82 | A slot that closes counts as a decision | Tried, open | The checker's half is fixed: `NEED_MET` fails a missed or late action (`tests/check/test_misses.py`). So is the manual's ([238](bug-238-documents-promise-less.md)). Tests on real processes print `NEED_MET` without failing on it |
| 83 | Freshness bounds only the rechecked prefix | No broken promise | Reasoning takes up to 8 s, so no prefix from its start can be 2 s old. The gate checks the premises at the commit |
| 84 | Only summaries and traces diverge | No broken promise | That is what the brief asks to differ |
| 85 | Missed goals of speed | No broken promise | They were goals. The promise is 15 s |
| 86 | Scenarios that were not measured | Not tried, open | [Performance](../docs/performance.md) says which |
| 87 | No kubelet, Flux or systemd was run | No broken promise | The manual says so, and claims nothing of them |
| 88 | The documents disagree | Fixed | [238](bug-238-documents-promise-less.md). `tests/test_docs.py` checks the links. |
| 89 | A lenient judge of outages | Not tried, open | The benchmark still excuses every dependant of a struck service, and its miss rates come after that. `journal/scoring-outages.md` says so |
| 90 | An outage excuses every page | Tried, open | An outage now excuses a `deploy` page only while its own stands (bug 237, `tests/check/`). A wrong cause is still only a figure. That was not tried |
| 91 | A pod's version may be either of two | Not tried, open | Where the checker doubts when a pod began to fire, it still accepts either version. Bug 432 mended another fault in the same code |
| 92 | A dismissal is dropped in doubt | Not tried, open | A dismissal is still dropped when the symptom only may have gone, so four fifths are not demanded then |
| 93 | Any no counts towards a cause | Not tried, open | `CAUSE_SUPPORTED` needs a named cause from two machines but counts any no towards the majority, and an earlier deploy may still vouch for a version |
| 94 | Either answer is allowed | No broken promise | In the cases that [its entry](checking-any-policy.md#where-the-rules-leave-room) lists, no promise picks an answer, and what is required or forbidden outside them is checked. The checker is no independent witness there |
| 95 | Input that the checker does not know | Tried, open | Labelled series and retractions are judged (`tests/check/test_random_policies.py`), and now `updates` and a former follower's patches. Stale markers, alerts, unlisted pods, refused edits, reviews, later attempts' approval and rules among shadows are not. `tests/known_bugs/test_unjudged_input.py` |
| 96 | Missed actions fail nothing | Fixed | `NEED_MET` fails `check`, `bench` and `chaos`, and has a deadline after an outage too: `tests/check/test_misses.py` |
| 97 | The checker follows the product | Not tried, open | Where the checker was changed to follow the product it is still not independent. `journal/review-of-changed-checks.md` lists those points |
| 98 | The simulator drops checks | Fixed | The simulator ignores no check, and runs the checker after a restore and under discovery: `tests/simulation/test_disasters.py`, and the planted "take what a backup shows as pending for never sent". Chaos runs on real processes still use only their own checks after a restore |
| 99 | The simulator's allowances | No broken promise | An entry that is set aside counts for nothing, which is item 9's matter. The guard's holding back of a large loss, and `inventory accept`, are documented behaviour, and the check bounds both. The planted "doubt every loss" tests that |
| 100 | What is not simulated | Not tried, open | The simulator lacks all that [its entry](simulation.md#limits) lists under Limits. `chaos --orders` has policy changes, holds and approvals under faults |
| 101 | Rare planted bugs are left out | Fixed | Each of the four has an aimed storm: `tests/simulation/test_planted_bugs.py::test_every_planted_bug_is_caught` |
| 102 | A planted bug survived | Fixed | It is back on the list as "take what a backup shows as pending for never sent", with a scripted storm, and `STATE_IS_TRUE` catches it in the same test. Old failing seeds still drift |
| 103 | Flaky tests were changed | Not tried, open | The SDK's test still dates its samples a second apart, and so avoids item 28. The other three were not read again |
| 104 | Expectations followed the product | Not tried, open | The four commits were only skimmed. They appear to correct a test or follow a deliberate change, but the old expectations were not run or judged against the promises |
| 105 | Three stories were loosened | Tried, open | All three stories are restored, and were run once on a real control plane. `blips` and `stuck_again` pass. `bad_on_bad` fails, as its loosened form would: the agent pages `deploy cannot tell` and does not roll back (bug 453, no fix tried) |
| 106 | Seeds were not wholly held back | No broken promise | It is a flaw of method, which `journal/scoring-outages.md` discloses. The published figures use other seeds, and say that the budget was lifted |
| 107 | Tests that skip | Not tried, open | A test that skips for want of a tool breaks no promise, and pytest counts it. The console's reload on a new generation still has no test |

## An independent, model-run review

A model that wrote none of the fixes read these verdicts, twelve bugs' arguments that no fix exists, and most of the manual's limits. It ran no cluster.
"Shown" means on the fold or the log in one process. Every test that the table names exists, and only some were read.

| overturned | from | to |
|---|---|---|
| 3, 27 | Impossible | Not tried, open |
| 10, 71, 103 | No broken promise | Not tried, open |
| 8, 61 | Tried, open | Not tried, open |
| 28 | Fixed | Tried, open |

The arguments hold for 234, for 236, and for 226's plain `cp` with an archive. For 109, 230 and 365 they hold only of today's log and protocol.
For 359, 363 and 372 they show that the evidence cannot tell, and the agent then acts where it could page. It now pages for 359 and 363, unless the log is that of a plain move. 138, 227 and 235 each name a fix that was declined.

These fixes are left to try, by harm and smallness together. Sizes are estimates, without tests.

| bug or item | harm | fix | lines | cost |
|---|---|---|---|---|
| Bug 109 | An action runs twice | `execute` names the target's last fence that the log knows, and a webhook that has seen a later one says so. On Kubernetes, list the labelled objects at a start | 80 each | Webhooks must take part |
| Bug 235 | A stop waits | Raise `reserve_bytes` from 16 to about 200 MiB | 2 | That much of each disk: 1 GB for five members on one host, and for each cluster of the tests |
| Item 3 | Segments lie beneath a later mount | Keep segments while the archive is on the root's or the data's file system | 15 | Such an archive frees no room |
| Bug 227, producers | A first batch is stored twice | Keep a hash of each forgotten name, and answer `too_old` | 80 | 16 bytes a name for ever, as the index of decisions grows |
| Bug 235, clocks | The agent is blind | Slow log time further while four clocks agree, and time slots and freshness by steady time | 150 | A change of rules |
