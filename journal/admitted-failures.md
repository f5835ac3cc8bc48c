# A verdict on each failure that 0.6.0 admitted

A model-run reading of 0.6.0's manual, journal and tests listed 107 admissions. The verdicts are model-labelled, and the numbers in links are bugs.
An item with several parts has the verdict of its main one, and the rest is named.

0.7.0 left 46 of them open. Those were sorted again for 0.10.0 (bug 2123), mostly by reading today's manual and the names of today's tests. Only a row that says "Tried" was played anew.
The other 61 keep their words, and every test that they name still exists. "Harms no action" means that it loses no data and takes or misses no action, though decisions may be late or a check lenient.

| Fixed | A stated limit | Impossible | No broken promise | Open, and harms no action | Never retraced |
|---|---|---|---|---|---|
| 36 | 19 | 10 | 25 | 13 | 4 |

| item | what was admitted | verdict | test, argument or reason |
|---|---|---|---|
| 1 | A power cut or a machine's rollback loses an entry | Fixed | The power cut: [226](bug-226-admitted-losses.md), `test_an_acknowledged_entry_that_a_power_cut_takes_does_not_pass_for_a_torn_write`. A machine that is rolled back with its witness, while both other holders are away, is three faults of five: the three that are up never saw the entry |
| 2 | Snapshots of all five are put back | A stated limit | [Guarantees](../docs/guarantees.md#limits-that-no-code-can-end), bug 109. A webhook's refused fence now shows it too: `test_a_refused_fence_shows_that_snapshots_from_before_it_were_put_back` |
| 3 | An archive that was never mounted | A stated limit | [Operations](../docs/operations.md#archiving). Members keep their segments under a listed mount point, or on a root that is not the data's (`tests/log/archive/test_mount_points.py`). With one file system and no entry, a later mount hides segments and pages `archive_failing` |
| 4 | Two copies overwrite a segment | Fixed | [226](bug-226-admitted-losses.md), `test_two_copies_that_upload_one_segment_at_once_do_not_overwrite_each_other`. AWS itself has not been run |
| 5 | A file that is damaged on every holder | No broken promise | That is five members with lost data, where two are allowed. It pages `history_lost` |
| 6 | Backups that miss a segment | A stated limit | `galewatch backup` is whole (`tests/recovery/test_backup.py`). [Operations](../docs/operations.md#backing-up) says that a plain copy of a running member may end early |
| 7 | `recover` loses what only lost disks held | Impossible | The bytes exist nowhere. It says what may be lost, and starts stopped |
| 8 | A batch is stored twice | A stated limit | [Guarantees](../docs/guarantees.md#p1-saved), bug 227: with no `producer`, or after two million newer ones |
| 9 | An entry that is set aside has no effect | A stated limit | [Guarantees](../docs/guarantees.md#p1-saved), bug 227. Its facts and deploy notices now count. Its samples do not, and all actions stop with a page |
| 10 | Facts of subjects that have not joined are dropped | Fixed | [464](bug-464-notices-push-out-a-fact.md), `tests/evidence/facts/test_early_facts.py`. Only 20,000 other look-alikes push one out, and then a subject that joins starts in doubt, which holds and pages. A subject that returns is a new one, and its actions in force page `returned` |
| 11 | Pages of a 0.4.0 log hash differently | A stated limit | [Guarantees](../docs/guarantees.md#p1-saved): numbers come back equal, not spelt alike. The run under load was never traced |
| 12 | A rollback to a version whose samples came late | Fixed | [152](bug-152-samples-after-their-instances-left.md), `test_samples_count_for_their_version_after_its_instances_have_left` |
| 13 | An action against the script, never traced | Never retraced | The overtaken samples are fixed ([152](bug-152-samples-after-their-instances-left.md)). [Staged again](bug-5428-action-against-the-script.md) in 48 runs, with no wrong rollback. The run at twice the fleet was not repeated |
| 14 | Unplanned actions with only `hosts` | A stated limit | [Rollbacks](../docs/rollbacks.md#new-hosts), bug 229 |
| 15 | Innocent deploys in outages | A stated limit | [Rollbacks](../docs/rollbacks.md#errors-with-another-cause), bug 231: an outage's first victim. Failing cycles are no longer rolled back |
| 16 | Guilty deploys in outages | A stated limit | [Rollbacks](../docs/rollbacks.md#errors-with-another-cause): an excused deploy waits, and `outage` pages |
| 17 | Poor judgement on public faults | No broken promise | Judging a cause is the reasoner's part, and the figures are published. They are from before [231](bug-231-scores-in-outages.md). No rule is broken, and the budget bounds it |
| 18 | Missed actions with every promise kept | Fixed | A missed action fails the run: `tests/check/test_misses.py`. Those in outages are item 16 |
| 19 | Three bad deploys missed on Kubernetes | Never retraced | A deploy whose pods answer no scrape, never start or keep being replaced now pages: [Rollbacks](../docs/rollbacks.md#pages) |
| 20 | A version with only bad samples counts as good | Fixed | [153](bug-153-only-bad-samples.md), `test_a_version_whose_few_samples_were_all_bad_is_not_gone_back_to_and_a_person_is_told` |
| 21 | A redeploy while the first pods still fire | No broken promise | Pods that never cleared may be failing on the restored version, so nothing is rolled back (`test_pods_that_failed_on_the_restored_version_say_nothing_of_a_redeploy`). It pages, which that test does not check. Pods that are listed with that version are rolled back again. A vote must be of this deploy |
| 22 | A recording rule delays a rollback by 5 minutes | Impossible | For its window, the rule's output is the same for a good fix and a bad one. It pages `too soon`. A lone canary is not the declared majority |
| 23 | A version that nobody saw | No broken promise | The actuator refuses to skip it, and pages. Nothing in the log tells how it stood |
| 24 | A controller is fought three times | No broken promise | Each is a new deploy, which looks the same as a person's retry. `attempts` bounds it and pages, and Kubernetes refuses the second |
| 25 | A raised threshold misses a bad deploy | Fixed | Tried. A version that the new threshold excuses is a good one to go back to: `test_a_raised_threshold_excuses_the_errors_from_before_a_deploy`. The rates were not measured again |
| 26 | Five rollbacks missed after an upgrade from 0.4.0 | Never retraced | Four faults of that upgrade are fixed ([176](bug-176-evidence-lost-at-an-upgrade.md)), and a version that 0.4.0 kept too little about pages: [Upgrading](../docs/upgrading.md#from-060-or-earlier) |
| 27 | Copies pass for readings | Fixed | [An interval is never inferred](what-is-one-reading.md): `test_evenly_spaced_copies_fire_and_clear_only_at_the_third_scrape` |
| 28 | Uneven gaps hide a run | Fixed | Tried with the admitted gaps, by the same rule: `test_three_equal_values_at_uneven_gaps_make_a_run` |
| 29 | Late samples, and counters that stay at zero | No broken promise | A sample that is older than four others changes no run. Silence is no recovery, and pages `silent under` |
| 30 | Limits on pods, variants and statements | No broken promise | Beliefs must be bounded. Past each limit it holds back and pages |
| 31 | An alert that fires again waits for a repeat | Impossible | It is the same notification as a late copy. It pages if no repeat comes. A running Grafana has not been tried |
| 32 | A number passes for another series | Fixed | [227](bug-227-acknowledged-without-effect.md), `test_a_number_never_means_another_series_among_restores_that_share_a_tag`. 64-bit numbers are safe to 28 bits. Restores that 0.6.0 made keep their old chance |
| 33 | A subject that changes group within the feeder's lag | Fixed | `test_a_service_that_changes_its_group_takes_its_past_along_and_ends_no_session`, and `tests/replica/test_regrouping.py` |
| 34 | A replica votes on a partial view | Fixed | [233](bug-233-votes-on-a-partial-view.md), `tests/replica/causes/test_hearing_witnesses.py`. Peers are trusted not to lie |
| 35 | Fixed thresholds on public traces | No broken promise | It did what those policies declare |
| 36 | Old members act after `recover` | Impossible | Three that hear nothing of the recovery are in the same state as a lawful majority. Those that can hear stand down ([105](bug-105-old-members-miss-a-recovery.md)) |
| 37 | 0.5.0 starts on a member that missed the upgrade | Fixed | [228](bug-228-old-release-on-a-member-that-missed-the-upgrade.md), `test_a_member_binds_itself_only_once_three_agree_and_0_5_0_is_shut_out` |
| 38 | A paused executor calls late | Fixed | [134](bug-134-calls-after-a-stop.md), `tests/executor/test_permits.py`. A pause between the last check and the write cannot be seen, and only the target's fence stops it |
| 39 | Calls on their way after a stop | Impossible | A sent request cannot be recalled, and only the target can abort its work. All that is not yet sent is withheld ([134](bug-134-calls-after-a-stop.md), [424](bug-424-a-hold-during-a-catch-up.md)) |
| 40 | A delayed `resume` | Fixed | An order with no `prefix` lifts nothing: `tests/gate/orders/test_late_lifts.py` |
| 41 | `unknown` with a target that cannot settle | Impossible | A lost request and a lost answer look the same, and a retry could act twice. It pages |
| 42 | A person's cordon is lifted | Impossible | `kubectl cordon` sends nothing for a cordoned node ([234](bug-234-protected-pods-and-refusals.md)) |
| 43 | A drain evicts protected pods | Fixed | [234](bug-234-protected-pods-and-refusals.md), `test_only_a_persons_drain_evicts_a_protected_pod` |
| 44 | A throttle's loans, and Helm 3's record | Fixed | [182](bug-182-throttled-namespace-grows.md), `tests/actuators/kubernetes/test_throttles.py`. Room within the limit is anyone's, and Helm 3's record is Helm's own |
| 45 | Refusals use up the attempts | Fixed | [234](bug-234-protected-pods-and-refusals.md), `test_refused_rollbacks_do_not_use_up_the_attempts_of_another_deploy` |
| 46 | A late `cancel` or a retraction leaves no veto | Fixed | [517](bug-517-retracted-recovery-leaves-no-veto.md), `tests/gate/orders/test_end_of_a_veto.py`. A `cancel` that comes after the action has finished is still refused, and says so |
| 47 | A chaos run that was never repeated | Never retraced | The run (seed 5, full size) was not repeated, and a seed no longer gives the same story. Later disagreements of gate and checker [were traced](teaching-the-checker-the-rules-of-0-10-0.md) |
| 48 | A real model is unproven | No broken promise | The brief asks for a stand-in, and nothing is claimed of a model's judgement |
| 49 | Outages that no page names | Open, and harms no action | 7 of 71 outages went unnamed in [231](bug-231-scores-in-outages.md), and that was not measured again. A failing deploy that is not rolled back pages by itself |
| 50 | False outage pages | Open, and harms no action | Not measured again. A false page takes no action |
| 51 | An expired approval goes silent | Fixed | [200](bug-200-an-expired-approval-goes-silent.md), `test_one_that_nobody_ordered_pages_while_the_symptom_lasts`. A person's own veto is an order, and rightly pages nobody |
| 52 | Pages that are shared or repeated | No broken promise | Every cause is on some standing page, though a fourth machine with the same trouble is not named. Delivery is at least once, and a pager that is down cannot be paged |
| 53 | `ready` while nothing can be decided | Fixed | `test_with_no_replicas_the_console_and_status_say_that_nothing_can_be_decided`. Three fast clocks are item 61 |
| 54 | `why` uses today's policy | Fixed | [208](bug-208-why-shows-other-samples.md), `tests/operations/test_why.py`. A retraction's list says when it is incomplete, and `policy test` says what it leaves out |
| 55 | Floods of facts and notices | Open, and harms no action | [Known issues](../docs/known-issues.md), bugs 188 and 190. Decisions come late |
| 56 | A large patch stalls the gate | Open, and harms no action | A `PUT` at its limit has still not been timed. It could only make decisions late |
| 57 | 160,000 notices take 4.5 s | Fixed | [188](bug-188-floods-of-facts.md), `tests/gateway/intake/test_statements.py` |
| 58 | Rollbacks wait 33 s in outages | Impossible | [232](bug-232-late-rollbacks-in-outages.md): until the dependency's next sample, both histories give the same log. It pages within 15 s |
| 59 | Twice the fleet is past the gate | Open, and harms no action | The gate is now full at ten times the fleet: [Known issues](../docs/known-issues.md), bugs 901 and 705 |
| 60 | Overload holds evidence back | Impossible | No finite machine takes every rate. What is not acknowledged stays with its sender, and what is stored is decided in time ([116](bug-116-bulky-senders-jam-the-log.md), [188](bug-188-floods-of-facts.md)) |
| 61 | Three fast clocks | A stated limit | [Guarantees](../docs/guarantees.md#p5-live). It pages. The expected failure is in `tests/known_bugs/test_log.py` |
| 62 | Memory grows | Open, and harms no action | [Known issues](../docs/known-issues.md), bugs 2112 and 546 |
| 63 | A stop waits for room | A stated limit | [Recovery](../docs/recovery.md) gives the size of the reserve. The expected failure is in `tests/known_bugs/test_log.py` |
| 64 | An entry that gates fail on stops all actions | No broken promise | It is the safe answer to a fault in the gate's own code. The gates stay up and page ([114](bug-114-stricter-undo-stops-the-gates.md)). One gate alone is no majority |
| 65 | With the gates down, a patch stops evidence | Fixed | [235](bug-235-clocks-full-disks-and-gates-down.md), `test_with_no_gate_an_alias_is_refused_at_once_and_events_go_by_their_names` |
| 66 | Groups move in a burst | No broken promise | That was ten times the brief's fleet, and zones take turns, so a group loses one vote at a time. [193](bug-193-groups-move-late.md) and [194](bug-194-votes-that-do-not-come.md) fix the late votes |
| 67 | Drains wait for an unreadable source | No broken promise | Nobody knows what a drain would take out, so it waits and pages |
| 68 | Slow starts | Open, and harms no action | [Known issues](../docs/known-issues.md), bugs 707 and 903 |
| 69 | A minority stayed ready for 3.4 s | Fixed | It was fixed before 0.6.0. `test_a_minority_refuses_and_a_majority_resumes`, and the checker's `MINORITY_REFUSES` on every record |
| 70 | 50 machines at 5.7 million events a second | No broken promise | That is a hundred times the brief's rate, on code that has been replaced |
| 71 | An upgrade can be refused | Fixed | `test_four_machines_decide_before_during_and_after_the_hand_over`. From 0.8.0 or earlier, [every machine stops first](../docs/upgrading.md) |
| 72 | A real model is slow in a storm | No broken promise | Its bounds are the user's. Needs that get no votes page after 13 s |
| 73 | Disk for each event | Fixed | The sizing now gives what the whole load was measured to take. Evidence is never deleted, as the brief requires. It has no test |
| 74 | A bundle can write any record | No broken promise | Machines are trusted not to lie, and rotation shuts one out. [128](bug-128-bundle-ships-other-keys.md) is fixed |
| 75 | A revoked token reads metrics when cut off | Impossible | [236](bug-236-admitted-leaks.md): the machine's state is the same either way, and it must answer a good token |
| 76 | Text can persuade a model | No broken promise | It can break no declared rule. [132](bug-132-control-markers-reach-the-model.md) is fixed |
| 77 | A `send` token swells a gateway | Fixed | [120](bug-120-wide-text-kills-gateway.md), `test_the_limits_count_bytes_and_not_characters`. Also [121](bug-121-bodies-stay-in-memory.md), [131](bug-131-shared-attribute-hangs-decoding.md) and [188](bug-188-floods-of-facts.md) |
| 78 | An unknown name is taken at its word | A stated limit | [Operations](../docs/operations.md#rotating-keys). [236](bug-236-admitted-leaks.md) has the two stories |
| 79 | Old connections outlive certificates | No broken promise | They were authenticated when made, and expiry pages 60 days ahead |
| 80 | Keys in the log, and in copies | Fixed | [236](bug-236-admitted-leaks.md), `tests/actuators/test_secret_paths.py`. Also [127](bug-127-recovery-revives-tokens.md). A copy starts stopped, and `--keep-tokens` does as it says |
| 81 | A restart renews a model's budget | Fixed | [444](bug-444-restart-renews-the-token-budget.md), `test_the_budget_outlasts_a_restart`. The benchmark's mock target is no part of a cluster |
| 82 | A slot that closes counts as a decision | Fixed | `NEED_MET` fails a missed or late action (`tests/check/test_misses.py`), and now the chaos tests on real processes too (`tests/chaos/verdicts.py`) |
| 83 | Freshness bounds only the rechecked prefix | No broken promise | Reasoning takes up to 8 s, so no prefix from its start can be 2 s old. The gate checks the premises at the commit |
| 84 | Only summaries and traces diverge | No broken promise | That is what the brief asks to differ |
| 85 | Missed goals of speed | No broken promise | They were goals. The promise is 15 s |
| 86 | Scenarios that were not measured | A stated limit | [Performance](../docs/performance.md#not-measured-on-this-release) says which |
| 87 | No kubelet, Flux or systemd was run | No broken promise | The manual says so, and claims nothing of them |
| 88 | The documents disagree | Fixed | [238](bug-238-documents-promise-less.md). `tests/test_docs.py` checks the links. |
| 89 | A lenient judge of outages | Open, and harms no action | The benchmark's miss rates still come after its excuses, as [its entry](scoring-outages.md) says |
| 90 | An outage excuses every page | A stated limit | [Testing](../docs/testing.md#the-checker): the checker does not judge which cause the replicas should have blamed |
| 91 | A pod's version may be either of two | A stated limit | [Testing](../docs/testing.md#the-checker) points to [its list](checking-any-policy.md#where-the-rules-leave-room) |
| 92 | A dismissal is dropped in doubt | A stated limit | [Testing](../docs/testing.md#the-checker): it does not judge whether a dismissed need is reviewed |
| 93 | Any no counts towards a cause | Open, and harms no action | [Known issues](../docs/known-issues.md), bugs 237 and 2122. `CAUSE_SUPPORTED` was not read again |
| 94 | Either answer is allowed | No broken promise | In the cases that [its entry](checking-any-policy.md#where-the-rules-leave-room) lists, no promise picks an answer, and what is required or forbidden outside them is checked. The checker is no independent witness there |
| 95 | Input that the checker does not know | A stated limit | [Testing](../docs/testing.md#the-checker) lists what it judges, which now includes hosts' stale markers and alerts. The rest is bug 237 |
| 96 | Missed actions fail nothing | Fixed | `NEED_MET` fails `check`, `bench` and `chaos`, and has a deadline after an outage too: `tests/check/test_misses.py` |
| 97 | The checker follows the product | Open, and harms no action | [A review](tests/review-of-changed-checks.md) lists those points. The rules of 0.10.0 [were taught from their written form](teaching-the-checker-the-rules-of-0-10-0.md) |
| 98 | The simulator drops checks | Fixed | The simulator ignores no check, and runs the checker after a restore and under discovery: `tests/simulation/test_disasters.py`, and the planted "take what a backup shows as pending for never sent". Chaos runs on real processes still use only their own checks after a restore |
| 99 | The simulator's allowances | No broken promise | An entry that is set aside counts for nothing, which is item 9's matter. The guard's holding back of a large loss, and `inventory accept`, are documented behaviour, and the check bounds both. The planted "doubt every loss" tests that |
| 100 | What is not simulated | A stated limit | [Testing](../docs/testing.md#simulation) says what it leaves out |
| 101 | Rare planted bugs are left out | Fixed | Each of the four has an aimed storm: `tests/simulation/test_planted_bugs.py::test_every_planted_bug_is_caught` |
| 102 | A planted bug survived | Fixed | It is back on the list as "take what a backup shows as pending for never sent", with a scripted storm, and `STATE_IS_TRUE` catches it in the same test. Old failing seeds still drift |
| 103 | Flaky tests were changed | Open, and harms no action | The SDK's test avoided item 28, which is fixed. The other three were not read again |
| 104 | Expectations followed the product | Open, and harms no action | The four commits were not judged again |
| 105 | Three stories were loosened | A stated limit | All three are restored. `bad_on_bad` pages `deploy cannot tell`, as [Rollbacks](../docs/rollbacks.md#verdicts) says: `test_a_warm_up_and_a_failure_give_one_log_if_only_two_samples_get_through` |
| 106 | Seeds were not wholly held back | No broken promise | It is a flaw of method, which `journal/scoring-outages.md` discloses. The published figures use other seeds, and say that the budget was lifted |
| 107 | Tests that skip | Open, and harms no action | The console's reload on a new generation still has no test. An order from the old page names its generation, and is refused |

## Leads from the testers of 0.7.0

Many of [those leads](tests/testers-of-0.7.0.md) became numbered bugs at the time. These are the ones that had no number, looked able to lose data or to take or miss an action unpaged, and were followed up for 0.10.0.
The rest of that file was read but not checked lead by lead. Nor were the remarks such as "not run" in later entries.

| lead | how | verdict |
|---|---|---|
| A label that changes every second sample makes no run, and no `crowded` page | Tried | **Open, bug 3260.** Ten minutes of bad samples gave neither. Counting a series as a stranger until its run is whole would page for any host whose disks go bad in turn, so it needs a second count in the stored record |
| An edit of a signal's `of` forgets which series fired | Tried | **Bug 3261, fixed** by refusing that edit while an action or a veto awaits the recovery. Pointing the condition at another signal of another sort is still allowed, and the manual says what it means. Before, a healthy disk cleared the host, while the bad one rests between the thresholds. The labels do not say which new series stands for the old, so every one would have to owe a run |
| An early deploy under a service's short name is lost | Tried | **Bug 3262, fixed** by [holding back](sites.md#short-names), since the name may be another namespace's |
| Two look-alikes that an edit merges lose the first one's doubt | Tried | It no longer happens, for a listed host or one that has yet to join |
| An early fact is lost when its signal is renamed | Has a test | Fixed: `test_a_look_alike_is_carried_through_a_rename_of_its_signal` |
| A timed budget counts targets, so two hosts were rebooted 30 times | Tried | Fixed: `test_each_repeat_of_an_action_takes_a_place_in_a_timed_budget` |
| A garbled 200 has a client's batch stored twice | Has a test | Fixed: `tests/client/test_damaged_answers.py` |
| A former archive's error passes for a missing segment | Has a test | Fixed: `test_a_name_that_the_former_archive_fails_to_look_up_is_copied_all_the_same` |
| `Retry-After` as a date is read as 0 | Has a test | Fixed: `test_a_wait_may_be_given_as_a_date` |
| A dead host goes unpaged after its heartbeat's metric changes ([2402](bug-2402-renamed-heartbeat-forgets-a-dead-host.md)) | Has a test | Fixed: `test_a_host_that_dies_just_before_its_heartbeats_metric_changes_is_paged_until_it_is_heard` |
| A deploy resets a host's condition just before an undo | Read | A policy cannot give a host's signal `reset_by_deploy` |
| Votes from before a pause of all five pass for fresh | Read | A vote's prefix must still include the last change to the premises, which the gate checks at the commit |

The three expected failures are in `tests/known_bugs/test_old_leads.py`.

## An independent, model-run review of 0.7.0's verdicts

A model that wrote none of the fixes read the verdicts of that time, twelve bugs' arguments that no fix exists, and most of the manual's limits. It ran no cluster.
It reopened items 3, 10, 27, 28, 71 and 103, and found that no fix had been tried for 8 and 61. For bugs 359, 363 and 372 it found that the agent acted where the evidence could not tell, and should have paged.

Of the five fixes that it proposed, those for bugs 109 and 227 and for item 3 have been built in part or whole, and these two have not. Sizes are its estimates, without tests.

| bug | harm | fix | lines | cost |
|---|---|---|---|---|
| 235, disks | A stop waits | Raise `reserve_bytes` from 16 to about 200 MiB | 2 | That much of each disk: 1 GB for five members on one host, and for each cluster of the tests |
| 235, clocks | The agent is blind | Slow log time further while four clocks agree, and time slots and freshness by steady time | 150 | A change of rules |
