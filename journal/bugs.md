# Bugs

One file for each: who found it, how it showed, its cause, the fix, its test and its cost. [Known issues](../docs/known-issues.md) lists those that are open.
Bugs that one rule ended together are among [the designs](README.md#bugs).

| bug | what it was |
|---|---|
| [101](bug-101-empty-disks-found-a-cluster.md) | five empty data folders founded a new, live cluster |
| [102](bug-102-gateway-skips-a-patch.md) | one late reply made a gateway skip a patch |
| [103](bug-103-archive-move-ends-early.md) | a move of the archive was called finished when it was not |
| [104](bug-104-abandoned-upgrade.md) | An upgrade that is cut short, given up and done again rewrites decisions |
| [105](bug-105-old-members-miss-a-recovery.md) | Old members do not stand down if the recovery kept other machines than those they started with |
| [106](bug-106-stored-batch-called-rejected.md) | a stored batch was reported as rejected, and then stored twice |
| [107](bug-107-second-deflate-stream.md) | a second deflate stream was dropped with a 200 |
| [108](bug-108-put-undoes-half-a-patch.md) | a whole inventory left half of an overlapping patch in force |
| [109](bug-109-machine-snapshots.md) | Snapshots of five whole machines that are put back lose a stop and repeat a rollback |
| [110](bug-110-read-error-loses-a-segment.md) | a moment's read error on all five made a sound segment lost |
| [111](bug-111-one-record-costs-the-request.md) | one wrong OTLP record cost the whole request |
| [112](bug-112-odd-event-costs-its-neighbours.md) | one odd event cost the producer the sound ones before it |
| [113](bug-113-send-stores-half-a-bad-file.md) | Sending a file stores most of it and then refuses it |
| [114](bug-114-stricter-undo-stops-the-gates.md) | an accepted policy edit stopped all five gates for good |
| [115](bug-115-slow-disks-elect-nobody.md) | on slow disks a lost leader was never replaced |
| [116](bug-116-bulky-senders-jam-the-log.md) | bulky senders jammed the log with their own retries |
| [117](bug-117-a-lagging-replica-blocks-a-returned-target.md) | one lagging replica blocked every action on a target that returned |
| [118](bug-118-bundle-puts-disks-in-doubt.md) | the steps for a new bundle put every disk in doubt |
| [119](bug-119-drill-at-a-retired-address.md) | A restore drill at a replaced machine's address stands the original down for good |
| [120](bug-120-wide-text-kills-gateway.md) | one OTLP request of 4 MB killed a gateway |
| [121](bug-121-bodies-stay-in-memory.md) | a gateway kept the bodies of failed requests |
| [122](bug-122-a-kept-census-differs.md) | a gate that started from a seal disagreed with one that kept running |
| [123](bug-123-full-members-cannot-store-a-stop.md) | with two disks full for a while, one more loss left no stop |
| [124](bug-124-unreadable-sector.md) | one unreadable sector made a log process crash for ever |
| [125](bug-125-archived-before-a-seal.md) | a burst was archived before a seal covered it |
| [126](bug-126-stalled-log-reader.md) | a stalled reader of standard error hung the cluster |
| [127](bug-127-recovery-revives-tokens.md) | Recovery revives a revoked token, or gives one a second name |
| [128](bug-128-bundle-ships-other-keys.md) | A bundle that is written into a used folder ships other machines' keys |
| [129](bug-129-keys-in-an-archive-url.md) | Keys in an archive's URL go into the log |
| [130](bug-130-unbounded-connections.md) | connections with no token took unbounded memory, and shut out a stop |
| [131](bug-131-shared-attribute-hangs-decoding.md) | a request of 4 kB blocked the decoding of every large one |
| [132](bug-132-control-markers-reach-the-model.md) | Several models' control markers in telemetry reach the model unescaped |
| [133](bug-133-abort-lost-while-gate-hangs.md) | an abort never reached an action whose claimant's gate hung |
| [134](bug-134-calls-after-a-stop.md) | calls left after a stop was acknowledged |
| [135](bug-135-stopped-agent-rewrites-quota.md) | a stopped agent wrote to Kubernetes, and undid a person's edit |
| [136](bug-136-local-stop-on-a-full-disk.md) | a local stop on a full disk was forgotten at a restart |
| [137](bug-137-copy-aborts-the-original.md) | a stopped copy aborted the original's actions |
| [138](bug-138-a-delayed-resume.md) | a delayed resume with no prefix lifts a newer stop |
| [139](bug-139-second-notice-lifts-a-veto.md) | a second notice of a deploy lifted its veto |
| [139](bug-139-vetoes-that-end-too-soon.md) | a veto ended with no recovery |
| [140](bug-140-merged-into-the-wrong-action.md) | a person's action was merged into one that would not happen |
| [141](bug-141-protected-host-drained.md) | a protected host was drained, two ways |
| [142](bug-142-a-second-way-to-drain.md) | a second way to drain overdrew every budget |
| [143](bug-143-deleting-hosts-refunds-a-timed-budget.md) | deleting drained hosts refunded a timed budget |
| [144](bug-144-renamed-signal.md) | renaming a signal counted as a recovery of everything |
| [145](bug-145-a-rename-forgets-an-action.md) | renaming a kind forgot its half-done action |
| [146](bug-146-shadows-count-as-real.md) | a shadow counted as real for other kinds |
| [147](bug-147-a-pending-rollback-is-not-judged-again.md) | a pending rollback ran after its window, or despite its look-alike |
| [148](bug-148-one-clock-moves-log-time.md) | one machine's clock jump moved log time |
| [149](bug-149-freed-budget-skips-the-oldest.md) | room that an edit freed did not go to the oldest need |
| [150](bug-150-notice-after-its-rollout.md) | a rollback went to a failing version if the next notice followed its rollout |
| [151](bug-151-version-that-died.md) | a rollback went to a version that had failed and then fallen silent |
| [152](bug-152-samples-after-their-instances-left.md) | a version's samples counted for nothing once its instances had left |
| [153](bug-153-only-bad-samples.md) | a version whose only samples were bad counted as good |
| [154](bug-154-resolved-rollback-is-forgotten.md) | a half-done rollback that was resolved as done was not remembered |
| [155](bug-155-late-notice-forgets-earlier-errors.md) | a late notice missed errors that had cleared and come back |
| [156](bug-156-repeated-notices.md) | repeated notices re-dated a redeploy, hid a good version, or lost a rollout's progress |
| [157](bug-157-good-version-is-skipped.md) | a good version was skipped if its samples came late, or its errors were retracted |
| [158](bug-158-lagging-inventory.md) | an inventory that lagged by a deploy made a bad deploy immune |
| [159](bug-159-hotfix-is-blamed.md) | a healthy hotfix was rolled back for the errors of the version before |
| [160](bug-160-redeploy-before-a-late-result.md) | a redeploy during an outstanding result was never rolled back |
| [161](bug-161-labels-of-plain-events.md) | labels on plain events did not tell series apart |
| [162](bug-162-sender-outranks-series.md) | a sender's labels outranked what a series said of itself |
| [163](bug-163-undo-with-no-healthy-reading.md) | a host was undrained with no healthy reading |
| [164](bug-164-empty-target.md) | a target with no instances counted as recovered |
| [165](bug-165-csv-offsets-and-marks.md) | A CSV's `UTC+01:00` is stored with the sign reversed, and a byte order mark can hide its first column |
| [166](bug-166-early-fact-under-an-alias.md) | a fact under the alias of a host that had yet to join was lost |
| [167](bug-167-copies-from-a-fast-clock.md) | with a fast clock, a second copy of the samples made a run |
| [168](bug-168-ended-pod-address.md) | an ended pod took its address back |
| [169](bug-169-prometheus-restart-readiness.md) | a restart of Prometheus let a service's last live host be drained |
| [170](bug-170-runs-that-never-fired.md) | a true run never fired if its samples lagged, or came unevenly |
| [171](bug-171-facts-that-outlive-their-series.md) | a fact that had ended held an action back for ever, with no page |
| [172](bug-172-undos-that-never-came.md) | an undo never came, with no page |
| [173](bug-173-unheard-witnesses.md) | a replica voted on witnesses that it had not heard |
| [174](bug-174-deployed-dependency.md) | a dependency's bad deploy rolled back its dependant too |
| [175](bug-175-excused-for-good.md) | a bad deploy was excused for good |
| [176](bug-176-evidence-lost-at-an-upgrade.md) | an upgrade from 0.4.0 or 0.5.0 changed what the evidence meant |
| [177](bug-177-upgrade-loses-request-keys.md) | An upgrade from 0.5.0 loses some requests' keys, and can end all series numbers |
| [178](bug-178-rollback-evicts-one-pod-for-ever.md) | a StatefulSet's rollback evicted one pod every second |
| [179](bug-179-drain-evicts-last-ready-pod.md) | a drain evicted a workload's last ready pod |
| [180](bug-180-apply-after-rollback-drops-edits.md) | the apply after a rollback deleted people's edits |
| [181](bug-181-canary-rollback-done-too-soon.md) | a canary's rollback was done while its bad pods ran |
| [182](bug-182-throttled-namespace-grows.md) | a throttled namespace grew |
| [183](bug-183-throttle-starves-rollouts.md) | a throttle starved rollouts |
| [184](bug-184-node-in-service-listed-as-drained.md) | a node that was back in service stayed listed as drained |
| [185](bug-185-own-label-ends-series.md) | Galewatch's own Node label kept a repaired node drained |
| [186](bug-186-what-is-a-deploy.md) | what is a deploy, or progress, was misjudged in three ways |
| [187](bug-187-narrow-leader.md) | a leader that was slow and not dead kept leading |
| [188](bug-188-floods-of-facts.md) | a flood of facts or deploy notices delayed every decision by 44 s |
| [189](bug-189-a-census-for-each-new-pod.md) | one batch of healthy samples stopped every decision for 21 s |
| [190](bug-190-a-bad-deploy-of-the-whole-fleet.md) | a bad deploy of the whole fleet delays decisions (partly open) |
| [191](bug-191-votes-that-never-come.md) | a round waited for votes that would never come |
| [192](bug-192-hung-executor-keeps-actions.md) | an executor whose calls hung kept its actions for five minutes |
| [193](bug-193-groups-move-late.md) | with six of ten machines up, nothing committed for 22 s |
| [194](bug-194-votes-that-do-not-come.md) | votes did not come after a change of group, or in a new session |
| [195](bug-195-three-models-cannot-dismiss.md) | With two zones' models down, three noes never decide |
| [196](bug-196-broken-link-starves-an-empty-member.md) | one broken link starved a member with an empty disk |
| [197](bug-197-call-never-leaves-dead-machine.md) | the client's `call` never left a machine that drops packets |
| [198](bug-198-hung-archive.md) | a hung archive blocked reads of the newest positions, and the next archive |
| [198](bug-198-stalled-upload.md) | a stalled upload of the inventory blocked edits |
| [199](bug-199-vetoes-outlive-their-hosts.md) | departed hosts' vetoes, and dropped signals' series, were kept for ever |
| [200](bug-200-an-expired-approval-goes-silent.md) | an expired approval left a failing host with no page |
| [201](bug-201-a-veto-outlives-a-repair.md) | a veto never ended if its host was repaired while away |
| [202](bug-202-actions-that-get-nowhere.md) | an action that got nowhere never paged |
| [203](bug-203-backup-lacks-credentials.md) | The documented backup lacks the settings' credentials |
| [204](bug-204-page-fires-after-its-cause.md) | a page fired for four hours after its cause had gone |
| [205](bug-205-false-and-repeated-pages.md) | false and repeated pages about one action |
| [206](bug-206-frozen-source.md) | a frozen source paged after 70 s |
| [206](bug-206-lost-archive-pages-late.md) | a lost archive paged after 71 s |
| [207](bug-207-status-with-no-replicas.md) | Status exits with 0 when no replica runs |
| [208](bug-208-why-shows-other-samples.md) | An explanation shows other disks' samples, or today's thresholds as the decision's |
| [209](bug-209-a-kind-with-another-target.md) | changing a kind's target broke the overview, `status` and `why` |
| [210](bug-210-odd-input-gives-500.md) | odd YAML or a broken Content-Type got 500 |
| [211](bug-211-repeat-gets-anothers-version.md) | a repeated policy got another person's version |
| [212](bug-212-long-wait-is-unavailable.md) | a long wait raised `Unavailable` on a healthy cluster |
| [213](bug-213-lz4-refused.md) | the documented lz4 got 415 |
| [214](bug-214-metrics-need-quorum.md) | `/metrics` got 503 after a restart with no quorum |
| [215](bug-215-retry-after-not-kept.md) | A model's Retry-After is not kept |
| [216](bug-216-recovery-drops-added-machines.md) | Recovering a lost DIR drops the machines that were added |
| [217](bug-217-renew-in-mid-rotation.md) | Renewing in mid-rotation shuts a machine out |
| [218](bug-218-two-replacements-at-once.md) | Two replacements at once leave one half done |
| [219](bug-219-archive-cannot-move-back.md) | the archive could not move back, or past one lost segment |
| [220](bug-220-restored-chunk-ignored.md) | a damaged chunk that was put back was ignored |
| [221](bug-221-no-way-back-from-0-4-0.md) | The manual's way back from an upgrade of 0.4.0 names a command that 0.4.0 lacks |
| [222](bug-222-console-shows-a-hung-machine-green.md) | The console shows a machine green while its gateway hangs, and does not say that nothing can be decided |
| [223](bug-223-cancel-too-late.md) | A Cancel that came too late looks as if it had worked |
| [224](bug-224-console-rows-out-of-reach.md) | In the console, rows past the sixth cannot be reached, and counts and dates are false |
| [225](bug-225-console-stop-out-of-reach.md) | In the console, Stop is missing with the gates down, Resume can be off the screen, and a long token locks the tab |
| [226](bug-226-admitted-losses.md) | a power cut could pass for a torn write, and copies could overwrite each other |
| [227](bug-227-acknowledged-without-effect.md) | an acknowledged patch could be set aside, and two limits that remain |
| [228](bug-228-old-release-on-a-member-that-missed-the-upgrade.md) | 0.5.0 can start on a member that missed the upgrade, and act |
| [229](bug-229-untraced-actions.md) | Actions against the fleet's script, and missed rollbacks, were never traced |
| [230](bug-230-copies-pass-for-readings.md) | One or two readings can pass for three |
| [231](bug-231-scores-in-outages.md) | wrong and missed rollbacks in outages (partly fixed) |
| [231](bug-231-deploys-that-served.md) | a deploy that had served well was rolled back in an outage |
| [232](bug-232-late-rollbacks-in-outages.md) | late rollbacks in outages, and after the cluster was down |
| [233](bug-233-votes-on-a-partial-view.md) | A replica that starts while no peer answers votes on a partial view |
| [234](bug-234-protected-pods-and-refusals.md) | protected pods were evicted, refusals used up the attempts, and a person's cordon is lifted |
| [235](bug-235-clocks-full-disks-and-gates-down.md) | Three fast clocks blind the agent, a stop can wait for room, and with the gates down a patch stopped evidence |
| [236](bug-236-admitted-leaks.md) | An actuator URL's path was logged, a revoked token reads metrics in a minority, and an unknown name was taken at its word |
| [237](bug-237-lenient-checks.md) | # 237. The checks could not see missed actions, retractions or labelled series |
| [238](bug-238-documents-promise-less.md) | the documents promised less than the brief, and contradicted one another |
| [301](bug-301-token-made-again-is-the-revoked-one.md) | A token that is made again under the same key brings the revoked secret back |
| [302](bug-302-group-churn-keeps-dead-claim.md) | a dead executor's action was never taken over while groups came and went |
| [303](bug-303-changing-errors-keep-claim.md) | a claimant that got only errors kept its action, if their text changed |
| [304](bug-304-upgrade-lifts-a-veto.md) | The upgrade lifted the veto on a host that had left and returned |
| [305](bug-305-restart-unprotects-host.md) | a restart of Prometheus took a host's protection away |
| [306](bug-306-backlog-of-a-moved-exporter.md) | a second URL's backlog drained a repaired host again |
| [307](bug-307-namespaces-merged.md) | Prometheus discovery made one service of prod/web and staging/web |
| [308](bug-308-redirect-logs-webhook-key.md) | a webhook's redirect page put its URL's key into the log |
| [309](bug-309-reasoner-that-outlives-its-cancellation.md) | A Python reasoner that raises or answers while being cancelled kills its worker |
| [310](bug-310-empty-version-label.md) | an empty version label meant that a bad deploy was not rolled back |
| [311](bug-311-csv-times-misread.md) | CSV times are misread in silence |
| [312](bug-312-tls-buffers.md) | each idle TLS connection kept up to 700 kB |
| [313](bug-313-drill-with-another-query.md) | a resumed drill whose actuator differed only in its query aborted the original's action |
| [314](bug-314-failing-bucket-grows-the-log.md) | a failing bucket grew each log process by 20 MB a minute |
| [315](bug-315-drain-renames-host.md) | under Prometheus discovery a drain renamed its host |
| [316](bug-316-recreate-forgets-deploy.md) | under Prometheus discovery a Recreate deploy was forgotten |
| [317](bug-317-an-early-resume-lifts-the-gates-stop.md) | a resume from before an entry was set aside lifted that stop |
| [318](bug-318-an-outage-uses-up-the-deadline.md) | time in which the target was down counted against an action's deadline |
| [319](bug-319-a-later-pager-gets-nothing.md) | pages that stood when a webhook pager was set were never sent |
| [320](bug-320-worker-never-pages-no-quorum.md) | a machine that holds no log never paged `no_quorum` |
| [321](bug-321-deploy-behind-an-unfinished-rollback.md) | a bad deploy behind an unfinished rollback got no decision, and a false page |
| [322](bug-322-the-claim-skips-two-rules.md) | the claim did not check `rate` or `hold_down` again |
| [323](bug-323-policy-test-folds-a-set-aside-entry.md) | `policy test` folded an entry that was set aside |
| [324](bug-324-statefulset-pods-evicted-together.md) | a StatefulSet's rollback had all its broken pods ending at once |
| [325](bug-325-columns-broadcast.md) | `send_columns` gave every host every value |
| [326](bug-326-csv-values-misread.md) | CSV values are misread in silence |
| [327](bug-327-reasoner-slow-to-load.md) | A Python reasoner that takes longer than `timeout_s` to load never votes |
| [328](bug-328-reasoner-raises-cancelled.md) | A `CancelledError` from inside a Python reasoner leaves its need unasked |
| [329](bug-329-why-after-a-change-of-group.md) | `why` answered 500 if a service changed group while its slot was open |
| [330](bug-330-token-made-after-a-recovery.md) | After `recover --yes`, making a token again brings the revoked secret back |
| [332](bug-332-retry-after-as-a-date.md) | a webhook's `Retry-After` as a date asked for no wait |
| [333](bug-333-empty-token-file.md) | an empty `tokenFile` logged in as nobody |
| [334](bug-334-adding-a-drills-host.md) | `machine add` at an address where a restore drill still runs stands production down |
| [335](bug-335-modest-frames-wait-behind-bulk.md) | Modest senders were refused behind bulky ones once their frame was over 64 KiB |
| [336](bug-336-halt-note-unreadable-to-0-6-0.md) | A local stop that was noted during an upgrade is unreadable to 0.6.0 |
| [337](bug-337-facts-refused-while-gates-hang.md) | While gates hang, a modest sender's facts get 503 |
| [338](bug-338-csv-offset-still-reversed.md) | A CSV's `GMT+1` was still reversed unless it directly followed the minutes |
| [339](bug-339-upgrade-strands-labelled-fact.md) | a labelled plain fact from 0.6.0 could not be ended after the upgrade |
| [340](bug-340-storm-holds-back-a-scraper.md) | in a storm, a scraper with facts in its bodies was held back |
| [341](bug-341-stored-and-cut-off.md) | requests over TLS were cut off after they were stored |
| [342](bug-342-surge-of-the-scaled-size.md) | a release under a throttle was lent the surge of its scaled-up size |
| [343](bug-343-drains-wait-for-each-other.md) | two drains waited for each other |
| [344](bug-344-overruled-second-drain.md) | a node that was uncordoned during a second drain stayed listed as drained |
| [345](bug-345-new-actuator-calls-actions-undone.md) | a new actuator called the former one's actions undone |
| [346](bug-346-protected-job.md) | the agent's drain evicted the pod of a protected Job |
| [347](bug-347-rollback-writes-quota.md) | a rollback wrote the throttle's quota under a hold on the tenant, and after a stop |
| [348](bug-348-rollout-feeds-a-fast-creator.md) | a rollout let a fast creator of pods grow a throttled namespace |
| [349](bug-349-stop-waits-on-hung-disks.md) | with no majority of disks writing, a stop waited 35 s for its 503 |
| [350](bug-350-narrow-leader-keeps-leading.md) | a leader on a narrow link kept leading if senders had few batches in flight |
| [351](bug-351-key-in-founding-archive.md) | a key in cluster.json's archive URL went into the log |
| [352](bug-352-move-after-upgrade-copies-twice.md) | a move after the upgrade stored the whole archive twice |
| [353](bug-353-silent-version-on-instances-upgraded-in-place.md) | a silent version was judged by the samples of the one before |
| [354](bug-354-good-version-whose-pods-were-replaced.md) | a good version was passed over once its pods had been replaced |
| [355](bug-355-stop-then-start-deploy.md) | a stop-then-start deploy was only paged |
| [356](bug-356-new-instances-outweigh-a-healthy-past.md) | new instances put a healthy version in doubt |
| [357](bug-357-version-that-failed-twice.md) | a rollback went to a version that had only ever failed |
| [358](bug-358-a-shrunk-service-goes-back-to-a-failing-version.md) | a version that shrank its service to one instance, and failed, was gone back to |
| [359](bug-359-failed-scrape-drops-fact.md) | one failed scrape ended a running test's fact |
| [360](bug-360-a-declared-condition-took-no-debts.md) | switching an action to a condition that was already declared undrained a faulty host |
| [361](bug-361-a-failed-scrape-undated-a-recovery.md) | a second undo never came if a scrape failed after the recovery |
| [362](bug-362-a-successor-paid-with-copies.md) | a successor paid a debt with copies of one reading |
| [363](bug-363-another-exporter-paid.md) | after a reboot, a healthy exporter paid another's debt |
| [364](bug-364-a-mapped-rename-stranded-debts.md) | renaming a signal by `labels.signals` left a debt that could never be paid |
| [364](bug-364-mapped-look-alike-never-ends.md) | # Bug 364, for facts: a look-alike that was renamed by `labels.signals` never ended |
| [365](bug-365-servers-whose-values-differ.md) | servers with no replica label fired on one or two scrapes, if their values differed |
| [366](bug-366-switched-look-alike-forgets.md) | a look-alike that was switched to a fact that had spoken forgot a running test |
| [367](bug-367-early-fact-under-alias-with-port.md) | an early fact under an alias with a port was lost |
| [368](bug-368-departed-pods-outvote-successors.md) | departed pods outvoted their failing successors |
| [369](bug-369-upgrade-forgets-a-revert.md) | the upgrade from 0.6.0 forgot a revert that only the inventory showed |
| [370](bug-370-failing-version-scaled-down.md) | a rollback went to a failing version that was scaled down to one pod |
| [371](bug-371-namesake-renames-a-service.md) | a namesake in a second namespace renamed a service |
| [372](bug-372-labels-after-an-upgrade.md) | after an upgrade, a host drained on labelled plain events was never undrained |
| [373](bug-373-a-plain-sender-that-moved.md) | a JSON Lines sender whose pod label changed never undrained its host |
| [374](bug-374-gate-and-checker-disagree.md) | The gate and the checker disagreed on 9 of 240 random policies |
| [375](bug-375-pods-that-never-start-count-as-ready.md) | under Prometheus discovery, pods that never started counted as ready |
| [376](bug-376-rack-under-a-shared-service.md) | a rack's outage rolled back a service that its neighbours depend on |
| [377](bug-377-cycle-with-a-well-service.md) | an innocent deploy in a cycle was rolled back |
| [377](bug-377-innocent-in-a-cycle.md) | an innocent deploy in a cycle is rolled back |
| [378](bug-378-dependants-before-the-first-scrape.md) | dependants that failed before the first scrape excused a bad deploy |
| [379](bug-379-excuse-outlives-the-outage.md) | an excuse outlived the outage |
| [380](bug-380-a-failed-second-drain.md) | Resolving a failed second drain forgets the first |
| [381](bug-381-a-whole-number-in-a-snapshot.md) | A gate that was restored wrote another snapshot than one that kept running |
| [382](bug-382-a-fact-stated-just-before-the-upgrade.md) | A labelled fact that was stated just before the upgrade is ended under any labels |
| [383](bug-383-restart-ends-an-excuse.md) | a restart of all five machines rolled back an excused deploy |
| [384](bug-384-three-cannot-overturn.md) | three models could dismiss a need, and could not take that back |
| [385](bug-385-a-broken-promise-at-full-size.md) | One full-size run ended with a broken promise |
| [386](bug-386-peer-on-a-deleted-node.md) | a pod on a deleted node passed for a ready peer |
| [387](bug-387-evicted-pod-stuck-ending.md) | a StatefulSet's rollback was silent while an evicted pod was stuck ending |
| [388](bug-388-limit-with-a-binary-suffix.md) | a limit such as `1Ki` ended a round of tending |
| [389](bug-389-controller-not-woken.md) | a controller that changed while room was lent was not woken |
| [390](bug-390-heirs-kept-an-old-version.md) | the heirs of failing pods kept their predecessors' version |
| [391](bug-391-commands-in-mid-upgrade.md) | `status` and `why` died while an earlier release still served |
| [392](bug-392-undo-lost-in-a-restore.md) | an action that was undone after a backup stayed in force after the recovery |
| [393](bug-393-drill-and-a-stale-list.md) | A restore drill at a removed worker's address stood all of production down for good |
| [394](bug-394-two-retractions.md) | A state outlasted two retractions that took all of its samples |
| [395](bug-395-stale-running-label.md) | a rollback's stale label exempted its workload from later throttles |
| [396](bug-396-old-quota-deleted.md) | after the upgrade, nobody noticed when a quota that 0.6.0 had set was deleted |
| [397](bug-397-old-throttle-starves-daemonset.md) | a throttle that 0.6.0 had placed starved a DaemonSet's update |
| [398](bug-398-fleet-that-failed-first.md) | a deploy that all depend on was blamed though the fleet had failed 20 s before it |
| [399](bug-399-two-bad-deploys.md) | two bad deploys were excused by each other's dependants |
| [400](bug-400-worker-that-never-votes.md) | a worker that joined and never voted kept its zone's groups |
| [401](bug-401-one-sample-cleared-a-version.md) | one healthy sample of each successor cleared a failing version |
| [402](bug-402-a-moment-cleared-a-version.md) | a version that had failed passed for well when it came back for a moment |
| [403](bug-403-undrain-at-first-sign-of-life.md) | a faulty host was undrained as it booted |
| [404](bug-404-probe-keeps-dead-instance-ready.md) | a probe kept a dead instance ready |
| [405](bug-405-partial-list-forgets-a-host.md) | a partial list forgot a host, and its `burn_in` |
| [406](bug-406-rule-lingers-on-unversioned-pods.md) | a recording rule's lingering errors rolled back a healthy hotfix |
| [407](bug-407-members-never-step-in.md) | members never stepped in for workers that could not use the actuator |
| [408](bug-408-faulty-after-half-an-undrain.md) | a host that failed again after half an undrain got no decision |
| [409](bug-409-stop-misses-a-blocking-call.md) | a stop sent no abort in a blocking call's first 10 s |
| [410](bug-410-partial-list-makes-a-majority.md) | a partial list made two of five a majority |
| [411](bug-411-own-pod-and-host.md) | a host's signal that named a pod drained the exporter's host |
| [412](bug-412-otlp-scopes.md) | OTLP scopes were one series |
| [413](bug-413-fast-clock-copy.md) | a lagging copy from a fast clock ended a fact |
| [414](bug-414-resumed-producer-drops-everything.md) | a producer that resumed from far back dropped every batch |
| [415](bug-415-sibling-cleared-a-version.md) | a healthy series spoke for a failing sibling whose past had blurred |
| [416](bug-416-snapshots-older-than-a-worker.md) | Members whose snapshots were older than a worker refused it, so a lost stop went unnoticed |
| [417](bug-417-a-full-link-of-50-mbit.md) | a leader whose link of 50 Mbit/s was full kept leading |
| [418](bug-418-sighting-from-another-cluster.md) | A worker that came from another cluster stopped all actions |
| [419](bug-419-loan-starves-a-job.md) | a stalled rollout's loan shut a Job out of its own room |
| [420](bug-420-kept-reading-and-addresses.md) | a kept reading missed that a service had begun to list addresses |
| [421](bug-421-a-lost-note-is-never-sent-again.md) | a `blocked:` note whose append was lost never reached the log |
| [422](bug-422-two-renames-refund-a-budget.md) | renaming both a kind and its timed budget refunded the budget |
| [423](bug-423-returned-resolves-by-itself.md) | `returned KIND` resolved by itself after an hour |
| [424](bug-424-a-hold-during-a-catch-up.md) | a hold that came while an executor waited for its gate was missed |
| [425](bug-425-a-new-need-takes-freed-room.md) | a new need took freed room ahead of older ones |
| [426](bug-426-generation-before-the-tokens.md) | A new cluster answered 503 for good if a generation began before its tokens existed |
| [427](bug-427-samples-of-unlisted-instances-stopped-decisions.md) | many samples of unlisted instances stopped every decision |
| [428](bug-428-one-share-for-each-condition.md) | a shadow kind's `on_more_than` decided the real kind's verdicts |
| [429](bug-429-a-second-condition-cleared-a-failing-version.md) | a second rollback kind on a healthy condition cleared a failing version |
| [430](bug-430-a-rollback-to-an-older-version.md) | In one simulated run, the checker wants another version for a rollback |
| [431](bug-431-listing-instances-with-early-samples-stalled.md) | the patch that listed instances with early samples stalled every decision |
| [432](bug-432-disputed-heir.md) | The gate and the checker disagreed on the heir of a failing pod |
| [433](bug-433-scraped-versions-hold-back-samples.md) | repeats of unchanged versions hold back a scraper's samples |
| [434](bug-434-copies-of-a-batch-each-booked-the-ration.md) | `galewatch send` of many notices crawled, or gave up half way |
| [435](bug-435-silent-heirs.md) | Pods that sent nothing make the restored version "no better" |
| [436](bug-436-storm-on-a-busy-host.md) | on a busy host, a storm at the brief's size is decided late with no fault (open) |
| [437](bug-437-blue-outvotes-green.md) | a removed job's instances outvote their failing successors |
| [438](bug-438-probed-last-instance.md) | a service's last live host is drained if it is only probed |
| [439](bug-439-agent-takes-a-persons-drain.md) | the agent took over a person's drain, and undid it |
| [440](bug-440-named-host-loses-facts.md) | a host under test is drained when a target gives it a name |
| [441](bug-441-late-live-lifts-shadow.md) | a bare `live` that came 2 s late lifted a newer `shadow` |
| [442](bug-442-tenants-add-up.md) | tenants that came and went added up to a large loss |
| [443](bug-443-done-by-an-old-status.md) | a StatefulSet's rollback was called done while its last pod was starting |
| [444](bug-444-restart-renews-the-token-budget.md) | a restart renewed a model's hourly token budget |
| [445](bug-445-local-stop-on-a-stalled-disk.md) | `stop --local` on a stalled disk stopped nothing |
| [446](bug-446-second-local-stop-is-lost.md) | a second `stop --local` on a halted machine was lost |
| [447](bug-447-silent-pod-crowds-out-a-sample.md) | A departed pod that never spoke hid the only sample of a version |
| [448](bug-448-no-abort-on-full-disks.md) | a stop on full disks left a blocking call running |
| [449](bug-449-a-stop-reorders-a-budgets-queue.md) | a stop costs a need its place in a budget's queue |
| [450](bug-450-waiting-actions-overdraw-a-timed-budget.md) | actions that wait for approval overdraw a timed budget |
| [451](bug-451-veto-outlives-a-halt.md) | a veto outlives a recovery that came while the gates were halted |
| [452](bug-452-senders-stay-with-a-slow-machine.md) | senders stayed with a machine whose link was narrow |
| [453](bug-453-two-bad-releases.md) | Two bad releases in quick succession are not rolled back |
| [454](bug-454-repeated-removal.md) | a removal that was sent again got 503 for ever once the machine was back |
| [455](bug-455-worker-back-from-a-drill.md) | a worker that came back from a restore drill stopped all actions |
| [456](bug-456-reasoner-that-exits.md) | a Python reasoner that called `sys.exit` ended its worker |
| [458](bug-458-same-sender-new-series.md) | after an upgrade, an unchanged sender is a new series |
| [459](bug-459-labelled-series-takes-a-live-row.md) | after an upgrade, a healthy labelled series undrains a faulty host |
| [460](bug-460-old-actions-lack-fields.md) | actions that 0.6.0 left in force act otherwise after the upgrade |
| [461](bug-461-race-over-a-distance.md) | with zones 30 ms apart, a narrow leader never gave way |
| [462](bug-462-scraped-versions-in-an-outage.md) | a scraper's versions swamp the gates when many services fail |
| [463](bug-463-place-for-a-drain-that-never-ran.md) | a host that left kept its place for a drain that never ran |
| [464](bug-464-notices-push-out-a-fact.md) | notices of unknown services pushed out the fact of a host that was about to join |
| [465](bug-465-families-collide.md) | one new series in 8,191 paid the debt of a silent one with other labels |
| [467](bug-467-removed-newcomer-takes-a-vote.md) | a newcomer that was removed still takes a log member's vote |
| [468](bug-468-split-service-escapes-its-hold.md) | the upgrade splits a held service, and it is rolled back |
| [469](bug-469-recovered-worker-has-its-old-address.md) | recovering a lost folder gives a worker its former address |
| [470](bug-470-kubeconfig-names-another-cluster.md) | Discovery stayed with the old cluster when the kubeconfig named another |
| [471](bug-471-held-back-hosts-widen-a-budget.md) | Hosts that a held-back list lacks widen the drain budget |
| [472](bug-472-a-shadows-rule-delays-a-rollback.md) | # 472. A shadow kind's recording rule delays a real rollback |
| [473](bug-473-reasoner-exits-in-a-task.md) | A reasoner that exits in a task of its own ends the replicas |
| [474](bug-474-deploy-notice-with-no-version.md) | A deploy notice with no version was ignored in silence |
| [475](bug-475-plugin-prints-null.md) | A credential plugin that printed null fields never logged in |
| [476](bug-476-flapping-inventory.md) | an inventory that showed another version for a moment made a bad deploy immune |
| [477](bug-477-turns-after-a-stop.md) | after a stop, older needs that take nothing hold a budget's room in turn |
| [478](bug-478-no-repeats-on-full-disks.md) | a page that is delivered while all disks are full was not repeated |
| [479](bug-479-no-abort-while-every-gate-hangs.md) | a stop aborted nothing while every gate hung |
| [480](bug-480-returned-host-while-halted.md) | halted gates missed the healthy run of a vetoed host that left and returned |
| [481](bug-481-a-timeout-swallows-a-cancellation.md) | A request that timed out swallowed its cancellation |
| [482](bug-482-cordon-answered-502.md) | A cordon that was answered 502, and then aborted, counts as never made |
| [483](bug-483-answer-cut-short.md) | A webhook's status is thrown away if its body is cut short |
| [484](bug-484-send-starves-behind-add.md) | `send` did not return while another task kept adding, and its rejection could be lost |
| [485](bug-485-reasoners-first-key.md) | A reasoner kept its first key and its first model's name for good |
| [486](bug-486-pair-of-alertmanagers.md) | Behind a pair of Alertmanagers, an alert's end is ignored |
| [487](bug-487-old-generation-in-answers.md) | answers from a restored log named the old generation, or none |
| [488](bug-488-worker-added-again-elsewhere.md) | a worker that was added again elsewhere is dialled at its old address |
| [489](bug-489-permits-across-a-restore.md) | a worker's executor called the target after a restore's stop |
| [490](bug-490-calls-that-never-end.md) | A Python reasoner's calls that ignored their cancellation held every turn |
| [491](bug-491-sighting-overwritten-unread.md) | a 403 from the archive passed for "no sighting" |
| [492](bug-492-kept-instances-hosts-widen-a-budget.md) | Under Prometheus, the hosts of kept instances still widened the drain budget |
| [493](bug-493-alert-that-fires-twice-never-ends.md) | Behind three Alertmanagers, an alert that fired twice in a minute never ended |
| [494](bug-494-successor-restarts-too.md) | a successor that began in time was not followed if it restarted too |
| [495](bug-495-body-that-hangs.md) | a webhook's status is not used while its body hangs |
| [496](bug-496-old-resolved-in-the-next-test.md) | A slow Alertmanager's old resolved ended a look-alike in the middle of the next test |
| [497](bug-497-fired-just-before-the-upgrade.md) | a labelled series that fired just before the upgrade never recovers |
| [498](bug-498-stated-just-before-the-upgrade.md) | a scoped fact from just before the upgrade cannot be ended by its sender |
| [499](bug-499-debt-outlives-a-retraction.md) | a debt outlives the retraction of all its samples |
| [501](bug-501-scraped-redeploy-in-doubt.md) | a version that came back after its rollback stays in doubt, once its repeats are merged |
| [502](bug-502-second-blank-notice.md) | only the first service's blank deploy notice in an hour pages |
| [503](bug-503-doubt-unannounced.md) | a change in an alert's doubt was not always announced |
| [504](bug-504-failure-through-a-rollback.md) | pods that failed right through a rollback did not count against its version |
| [505](bug-505-finished-before-a-pause.md) | An action that ended during a pause of all members is dated from before it |
| [506](bug-506-archive-moving-was-stale.md) | `archive_moving` was false just after the archive was changed |
| [507](bug-507-recovered-action-that-ran.md) | after `recover`, an action that ran is called `cancelled` |
| [508](bug-508-garbled-200.md) | a 200 that is cut short makes the client store a batch twice |
| [509](bug-509-unknown-remote-write-message.md) | a remote-write message of an unknown type got 204, and was lost |
| [510](bug-510-write-once-bucket.md) | a bucket that refuses overwrites lost the archive's sightings in silence |
| [511](bug-511-alert-blip-ends-look-alike.md) | three seconds of failed scrapes drained a host under test |
| [512](bug-512-collector-host-blamed.md) | a Collector's own host was drained for the hosts that it scrapes |
| [513](bug-513-absent-subject-loses-its-fact.md) | a host that was out of the inventory lost its look-alike, and was drained |
| [513](bug-513-log-scopes-share-a-fact.md) | one logger ended another's look-alike |
| [514](bug-514-undo-while-another-cause-stands.md) | an undo returns a host to service while another cause still fires |
| [515](bug-515-resume-from-before-a-recovery.md) | a resume from before a recovery lifts the recovery's stop |
| [516](bug-516-accept-takes-a-larger-loss.md) | the page said 12 of 40 hosts, and `inventory accept` removed 35 |
| [517](bug-517-retracted-recovery-leaves-no-veto.md) | a veto that a recovery ended stays ended when that recovery is retracted |
| [518](bug-518-undated-log-record.md) | a log record with no time, sent three times, made a run |
| [519](bug-519-own-tenant-charged-to-namespace.md) | a series' own `tenant` was charged to its `exported_namespace` |
| [520](bug-520-removed-worker-returns.md) | a removed worker that booted again voted, and shut out its successor |
| [521](bug-521-policy-test-misses-a-new-metric.md) | `policy test` was blind to a metric that only the candidate reads |
| [522](bug-522-restored-plane-freezes-inventory.md) | after a restore of Kubernetes's etcd, the inventory froze in silence |
| [523](bug-523-refused-setting-applies-later.md) | a setting gets 400, and its copy under the same key gets 200 |
| [524](bug-524-reporting-host-paged-as-silent.md) | a threshold edit pages that a reporting host has stopped reporting |
| [525](bug-525-small-false-answers.md) | `why`, query parameters and `policy check` gave false answers |
| [526](bug-526-console-filter-and-double-tap.md) | the console showed a part as if it were all, and a double tap confirmed |
| [527](bug-527-trouble-outlives-a-kill.md) | a killed executor leaves its trouble's alert firing |
| [531](bug-531-virtual-machine-never-migrates.md) | a virtual machine was never asked to evict, and stayed on the faulty node |
| [532](bug-532-hung-webhook-defeats-every-write.md) | a hung admission webhook defeated every write, and one refused eviction stranded the other pods |
| [533](bug-533-drain-changes-a-devices-labels.md) | a repaired GPU node stayed cordoned, because the drain had changed its series' labels |
| [534](bug-534-storage-daemons-block-every-drain.md) | storage daemons blocked every drain |
| [535](bug-535-restart-ships-a-bad-image.md) | a bad image that was shipped by `rollout restart` brought no decision and no page |
| [536](bug-536-fs-group.md) | Kubernetes's `fsGroup` put intact disks in doubt |
| [537](bug-537-remote-write-2.md) | remote write 2.0 was refused, and nobody was told |
| [538](bug-538-pages-share-one-incident.md) | with Alertmanager's usual grouping, all pages share one PagerDuty incident |
| [539](bug-539-busy-api-server-is-listed-again.md) | discovery answered a 429 by listing all pods again |
| [540](bug-540-ollama-ignores-the-token-limit.md) | `output_tokens_max` did nothing on Ollama |
| [540](bug-540-slow-bodies-and-exponents.md) | a slow body got 408, and OTLP's times with an exponent got 400 |
| [541](bug-541-simulator-on-newer-pythons.md) | the simulator crashed on Python 3.13 and 3.14 |
| [542](bug-542-edits-make-workers-unready.md) | regrouping a service, or declaring a signal, makes a zone's workers unready |
| [543](bug-543-gates-silent-while-listing.md) | from about eight times Northgale the cluster never starts |
| [544](bug-544-a-worker-s-opening-is-too-large.md) | from about 320,000 services, a restarted worker does not come back |
| [545](bug-545-impure-partitions.md) | several shards decide otherwise than one |
| [546](bug-546-memory-after-turnover.md) | a freshly started machine takes 18% more memory once its instances have been replaced |
| [620](bug-620-gate-and-checker-disagree.md) | the gate and the checker read some random histories differently |
| [621](bug-621-deploy-ends-a-veto.md) | a deploy's reset ends the veto of an action that is no rollback |
| [623](bug-623-a-new-hosts-healthy-sample-is-not-noticed.md) | a new host's first healthy sample did not hold a rollback back |
| [624](bug-624-silent-instances-dilute-a-verdict.md) | instances that never reported make a failing version look well |
| [630](bug-630-garbled-202.md) | a 202 with a garbled body got further attempts |
| [631](bug-631-409-for-a-second-copy.md) | an action that ran was said not to have, if a proxy sent its call twice |
| [632](bug-632-snapshots-from-before-an-upgrade.md) | snapshots from before an upgrade repeated an action |
| [632](bug-632-a-webhooks-own-409.md) | a webhook's own 409 stopped all actions |
| [633](bug-633-late-orders-after-a-recovery.md) | some orders from a lost history still passed |
| [634](bug-634-going-back-doubts-disks.md) | going back from an unfinished upgrade put the disks in doubt |
| [635](bug-635-accept-across-an-upgrade.md) | after an upgrade, `inventory accept` removed more than was paged |
| [636](bug-636-accept-applies-twice.md) | a late copy of `inventory accept` took effect a second time |
| [637](bug-637-removed-worker-takes-requests.md) | a removed worker with no successor still takes requests |
| [638](bug-638-empty-object-as-a-decision.md) | the client returns a proxy's `{}` as an action's decision |
| [645](bug-645-ha-pair-taken-for-two-exporters.md) | behind an HA pair, a repaired host whose exporter had moved stayed drained |
| [646](bug-646-ha-pair-breaks-its-own-runs.md) | an HA pair's servers broke each other's runs for ever |
| [647](bug-647-idle-device-resumes.md) | a GPU that failed soon after its job began was never undrained |
| [648](bug-648-old-policy-cannot-be-edited.md) | an upgraded cluster could not edit a policy that named a signal `*_total` |
| [649](bug-649-collector-scrapes-its-own-host-by-name.md) | a Collector that scraped its own host by its full name blamed nobody |
| [650](bug-650-pools-were-too-wide.md) | pools took more from the `keep` rule than storage daemons need |
| [650](bug-650-pools-lose-their-last-pod.md) | a lone database passed for a pool, and a webhook drained a whole pool |
| [651](bug-651-policy-test-pages-for-its-own-end.md) | `policy test` paged a reporting host as silent |
| [652](bug-652-stamped-host-beside-a-bare-instance.md) | a scraper's `host` label took the blame for a target whose `instance` had no port |
| [653](bug-653-veto-outlasts-a-recovery.md) | a veto outlasted a recovery while another condition on the same signal fired |
| [654](bug-654-short-lived-series-show-no-touch.md) | a resolved look-alike never ends on a host whose series are all short-lived |
| [665](bug-665-new-member-and-room.md) | a new member never leads, although only it reaches three disks with room |
| [675](bug-675-tables-missing-from-marks.md) | an upgrade forgets which kinds have their own actuator |
| [680](bug-680-password-that-cannot-be-sent.md) | a webhook's password outside Latin-1 is accepted, and cannot be sent |
| [685](bug-685-checker-rereads-a-busy-service.md) | the checker seemed never to end on some storms |
| [686](bug-686-spike-on-an-undated-version.md) | the checker blames an undated version for the errors of the one before, if it has a spike |
| [695](bug-695-half-a-round-cancels-an-action-that-ran.md) | after a recovery, half a round cancels an action that ran |
| [696](bug-696-second-deadly-entry-is-never-blamed.md) | a second entry that crashes the gates is never set aside |
| [697](bug-697-returned-target-keeps-its-dismissal.md) | a target that leaves and returns within a round keeps its dismissal |
| [698](bug-698-new-policy-drops-a-rounds-results.md) | a new policy drops the claims and results of the round that it ends |
| [700](bug-700-a-brief-recovery-frees-no-budget.md) | a recovery on a short-lived instance frees no budget |
| [705](bug-705-dealer-fills-a-core.md) | a hard storm at ten times fills the dealer's core |
| [707](bug-707-a-gate-starts-over-at-each-seal.md) | a restarted gate starts over at each new seal (open) |
| [730](bug-730-stale-census-after-a-restore.md) | after a restore, a wide target's count of failing instances never changes |
| [786](bug-786-up-at-one-gateway.md) | a machine's gateways read one series differently |
| [795](bug-795-only-the-leader-asked.md) | only the leader sent queries |
| [796](bug-796-cost-of-bad-samples.md) | a bad scraped sample costs as much as a new series |
| [820](bug-820-a-failure-counted-twice.md) | a version's verdict counts a failing instance twice, if the service has just grown |
| [821](bug-821-an-heir-on-an-undated-version.md) | a host's errors on one version count against the next, if that is undated and the host is replaced |
| [822](bug-822-checker-forgets-a-predecessor.md) | the checker clears an undated version of the errors of a host that has left |
| [823](bug-823-helped-though-silent.md) | a target that recovered and then fell silent was judged as helped |
| [824](bug-824-one-instance-and-a-repeated-notice.md) | a repeated deploy notice crashed the gate while one instance fired |
| [825](bug-825-an-items-failed-undo.md) | an undo with a label parameter was never tried again after it failed |
| [826](bug-826-a-counter-dated-ahead.md) | one counter's sample that is dated ahead hides those after it |
| [827](bug-827-an-unreported-premise.md) | a recovery was judged as unknown because a `clear` premise had no reports |
| [828](bug-828-clear-items.md) | one unit's healthy samples speak for another |
| [829](bug-829-an-untold-cause.md) | a host stayed drained for another kind's symptom, and nobody was paged |
| [835](bug-835-ready-with-a-hung-first-gateway.md) | a machine says it is ready while its first gateway hangs |
| [836](bug-836-a-hung-first-gateway.md) | a first gateway that hangs is never restarted |
| [855](bug-855-edit-of-a-pattern.md) | an edit of a pattern passes for a recovery |
| [856](bug-856-an-edit-pages-an-item-as-silent.md) | an edit of a signal pages a reporting target as silent |
| [856](bug-856-renamed-kind-drops-reverted-page.md) | renaming a kind resolved its `reverted` page |
| [857](bug-857-a-teams-incident-outlives-its-targets.md) | a team's incident stays open while another team's target keeps the page standing |
| [858](bug-858-an-incident-under-an-old-routing-key.md) | an incident stays open when its receiver gets another routing key |
| [860](bug-860-notices-omit-parameters.md) | a notice does not say which unit or instance was acted on |
| [861](bug-861-undone-step.md) | a step that is undone before it is judged leaves a fault with no action and no page |
| [862](bug-862-a-host-that-is-back-is-escalated.md) | a ladder on `silent_for_s` takes its next step on a host that is reporting again |
| [863](bug-863-a-step-cures-only-its-own-symptom.md) | a ladder ends with its first symptom firing, and nobody is paged |
| [875](bug-875-probe-without-labels.md) | the fault `stale names` reports events that nobody sent |
| [880](bug-880-second-abort.md) | an action that a person aborted is judged by its symptom |
| [882](bug-882-others-series.md) | an item is undone, or judged, on others' series |
| [895](bug-895-firing-through-a-version.md) | a rollback goes to a version through which its condition never stopped firing |
| [896](bug-896-a-silent-pod-changes-version.md) | the checker blames a pod's new version for its old one's errors, if the pod was silent at the change |
| [897](bug-897-untraced-histories.md) | the checker objects to three more random histories, and it is not known who is right |
| [900](bug-900-a-slower-hard-storm.md) | a hard storm got slower after the gate could be divided |
| [901](bug-901-storm-waits-at-gateways.md) | a storm at ten times waits at the gateways, though no thread is full |
| [902](bug-902-a-patch-overtakes-bad-samples.md) | the checker objects to a look-alike, if a patch overtook the old version's bad samples |
| [903](bug-903-slow-first-start.md) | at ten times the size, a first start takes 85 to 109 s |
| [910](bug-910-a-healthy-variant-masks-a-bad-one.md) | a healthy series makes a version seem well, though another had only bad samples |
| [911](bug-911-a-new-approval-time-is-no-lift.md) | the checker takes a new time for approvals for a lift |
| [912](bug-912-another-unit-ends-a-veto.md) | one unit's samples end another's veto |
| [913](bug-913-a-return-to-a-version-in-doubt.md) | a rollback goes to a version that had just failed |
| [914](bug-914-a-guard-gives-an-outcome.md) | another series' sample gives a silent item `did_not_help` |
| [915](bug-915-why-names-a-hold-that-has-gone.md) | `why TARGET` names a rule that no longer blocks |
| [916](bug-916-last-check-misses-an-instances-host.md) | an executor's last check misses a hold on an instance's host |
| [925](bug-925-why-misjudges-an-item.md) | `why TARGET` judges a unit or an instance by its whole target's evidence |
| [930](bug-930-console-warnings-late-or-unseen.md) | the console's warnings came late, out of sight, or in the wrong words |
| [935](bug-935-routed-lines-run-python.md) | a signal with `metric` runs Python for each JSON line |
| [945](bug-945-marks-keep-a-full-leader.md) | a leader that reaches too few disks with room holds on while marks commit |
| [950](bug-950-a-reopening-dates-a-verdict-later.md) | a reopening dates a verdict later than the running gate did |
| [955](bug-955-keyed-patches-slow-down.md) | after 262,144 patches with keys, each costs the dealer 100 µs more |
| [960](bug-960-overload-outruns-workers.md) | an overload outruns the workers, and needs are escalated |
| [965](bug-965-a-slice-votes-for-another-version.md) | workers with slices vote for another version than the gate's, and the rollback is missed |
| [966](bug-966-workers-cannot-reopen.md) | under load at ten times, a zone's workers never open again |
| [967](bug-967-groups-move-for-nothing.md) | groups move when traffic begins, though the workers are in balance |
| [975](bug-975-workers-resized-in-a-storm.md) | a fleet of constant size makes every machine restart its workers |
| [980](bug-980-a-yes-outlives-a-shared-no.md) | a replica's yes still counts after it has said no |
| [985](bug-985-a-restart-that-restarts-nothing.md) | a restart is done although no pod was replaced |
| [986](bug-986-a-live-pod-is-called-gone.md) | `delete_pod` is done, saying "had gone already", while the pod runs |
| [986](bug-986-delete-pod-done-while-it-runs.md) | `delete_pod` was done while the pod ran |
| [987](bug-987-a-scale-down-overshoots.md) | `scale` with `by: -1` takes 12 replicas to 3 |
| [988](bug-988-a-brief-hold-ends-a-lasting-one.md) | a hold that expires lets a policy drop one that does not |
| [989](bug-989-last-takes-no-unit.md) | `policy test --last 1d` is refused |
| [990](bug-990-a-mistyped-selector-holds-nothing.md) | a mistyped selector holds nothing, and nothing says so |
| [1000](bug-1000-an-old-worker-erases-a-vote.md) | the checker lets a group's old worker erase its new worker's vote |
| [1001](bug-1001-a-veto-that-was-never-cast.md) | the checker keeps a veto that the gate never cast |
| [1002](bug-1002-later-samples-make-a-version-fail.md) | the next version's samples make a version that was well count as failing |
| [1040](bug-1040-an-exponent-in-a-duration.md) | `policy test --last 1e9`, which 0.7.0 took, is refused |
| [1060](bug-1060-one-healthy-sample-clears-a-version.md) | a rollback goes to a version that was firing, after one healthy sample |
| [1061](bug-1061-gates-a-second-behind.md) | an overload keeps the gates a second behind (open) |
| [1070](bug-1070-a-spike-leaves-a-version-unknown.md) | one spike leaves a version unknown, if another instance first reports after the next notice |
| [1071](bug-1071-two-timers-in-a-row.md) | ordinary decisions came later than in 0.7.0 |
| [1090](bug-1090-late-samples-of-a-replaced-pod.md) | the checker overlooks a replaced pod whose samples all came late |
| [1091](bug-1091-fifty-runbooks.md) | fifty runbooks take over half as much CPU again |
| [1110](bug-1110-senders-stay-with-a-starved-machine.md) | senders stay with a starved machine through a storm |
| [1111](bug-1111-reads-wait-for-a-lagging-gate.md) | a machine keeps going back to its gate while that is behind |
| [1112](bug-1112-orders-fail-in-an-overload.md) | in an overload of patches and incidents, orders get 503 |
| [1113](bug-1113-an-unread-refusal.md) | a log that was put back goes on, if nobody reads the refusal |
| [1131](bug-1131-an-election-ends-a-conversion.md) | an election in a hand-over makes every member convert again |
| [1140](bug-1140-withheld-actions.md) | actions that the gate withholds, with bugs 1141, 1142 and a case of 157 |
| [1142](bug-1142-ayes-after-a-dismissal.md) | the checker required actions that the gate rightly withheld |
| [1143](bug-1143-a-round-stayed-open.md) | the simulator says that a stalled leader left a round open |
| [1150](bug-1150-two-histories-with-rivals.md) | the checker objects to an action in two random histories |
| [1162](bug-1162-recover-vouched-for-too-much.md) | `recover` vouched for entries that never committed |
| [1170](bug-1170-a-budget-hid-a-lasting-obstacle.md) | in a flood, a standing page was resolved and raised again |
| [2001](bug-2001-full-batch-loses-labels.md) | a Collector's default batch lost labels |
| [2002](bug-2002-retention-strips-labels.md) | retention deleted the labels of kept samples |
| [2003](bug-2003-archive-outage-strips-labels.md) | in an archive's outage, new samples read without labels |
| [2004](bug-2004-a-move-left-segments-behind.md) | an archive's move left segments behind, and said that it was done |
| [2005](bug-2005-protobuf-on-the-wrong-route.md) | protobuf logs that were sent to `/v1/metrics` vanished |
| [2006](bug-2006-copies-count-against-limits.md) | copies counted against a sender's limits |
| [2007](bug-2007-where-a-recovered-log-starts.md) | a recovered cluster did not know where its log starts |
| [2008](bug-2008-a-drill-at-a-replaced-members-address.md) | a drill at a replaced member's address took the original's writes |
| [2011](bug-2011-another-accounts-login.md) | an attempt was settled with another account's login |
| [2012](bug-2012-a-runner-with-an-empty-folder.md) | a runner with an empty folder ran a command twice |
| [2013](bug-2013-scale-runs-twice.md) | a scale ran twice once its autoscaler was deleted |
| [2014](bug-2014-landed-write-called-refused.md) | a write that landed was called refused |
| [2015](bug-2015-an-abort-that-left-work-running.md) | an aborted command's work went on |
| [2016](bug-2016-copied-workload-is-fenced-off.md) | a copy of a workload was fenced off by its original's mark |
| [2016](bug-2016-namesakes-and-holds.md) | sound actions were fenced off by a namesake, or after a hold |
| [2017](bug-2017-undo-at-another-actuator.md) | an undo was done at an actuator that had nothing to undo |
| [2018](bug-2018-done-action-loses-its-note.md) | every done action lost its note |
| [2018](bug-2018-half-a-drain-read-as-done.md) | half a drain read as done |
| [2019](bug-2019-unknown-action-outlives-its-timeout.md) | an unknown action was not aborted at its deadline |
| [2020](bug-2020-a-long-number.md) | a long id reached a command as another number |
| [2021](bug-2021-a-late-body.md) | a revoked token gave orders with a late body |
| [2022](bug-2022-a-token-in-a-bad-header.md) | a malformed header put its token in the machine's output |
| [2022](bug-2022-a-token-in-a-querys-warning.md) | a token in a query's warning |
| [2023](bug-2023-a-token-named-like-a-rotations.md) | a rotation revoked a person's token |
| [2031](bug-2031-a-hold-erases-a-veto.md) | a hold erases another person's veto or hold |
| [2032](bug-2032-a-guard-ends-a-veto.md) | a guard ends a veto |
| [2033](bug-2033-a-sibling-ends-a-veto.md) | a healthy sensor ends the veto for a hot one |
| [2034](bug-2034-items-share-one-veto.md) | items share one veto |
| [2035](bug-2035-fast-clocks-end-a-hold.md) | clocks that step forwards end a hold |
| [2036](bug-2036-a-closing-window-leaves-an-approval.md) | a closing window leaves an approval pending |
| [2041](bug-2041-a-guard-refunds-the-budget.md) | a guard refunds the budget |
| [2042](bug-2042-ladder-climbs-past-a-refusal.md) | a ladder went on after a refusal or a person's undo |
| [2043](bug-2043-edit-repeats-a-ladder.md) | an edit or a merged request repeated a ladder's steps |
| [2044](bug-2044-undo-lifts-anothers-effect.md) | one kind's undo lifted another's drain or throttle |
| [2045](bug-2045-a-brake-that-bound-nothing.md) | a brake with `select` bound nothing |
| [2046](bug-2046-stop-halts-a-ladder.md) | a ladder halted with no page |
| [2047](bug-2047-a-bad-successor-passes-for-help.md) | a successor that has yet to fire passes for help |
| [2051](bug-2051-one-scrape-three-readings.md) | one scrape made three readings |
| [2052](bug-2052-the-exporters-node.md) | the starter drained the exporter's node |
| [2053](bug-2053-which-up-tells.md) | a scraper's label blamed the wrong host or tenant |
| [2054](bug-2054-resets-and-crossed-samples.md) | a crossing passes for a reset, and a reset is missed |
| [2055](bug-2055-number-counts-for-sibling.md) | one signal's series number counted for another |
| [2056](bug-2056-a-failed-answer-undrained.md) | a failed or partial answer undrained a host |
| [2057](bug-2057-or-and-hints.md) | `or` never recovered, and a hint blinded a query |
| [2058](bug-2058-mapped-node-conditions.md) | mapped node conditions reached no signal |
| [2058](bug-2058-corrected-clock.md) | a sender whose clock was corrected goes unheard |
| [2059](bug-2059-long-label-fails-reasoners.md) | a long label failed every reasoner |
| [2061](bug-2061-delete-pod-takes-the-wrong-pods.md) | `delete_pod` took a last ready pod, a protected one, or a later one |
| [2062](bug-2062-drain-evicts-an-orphan.md) | a waiting drain evicted a pod that had lost its owner |
| [2063](bug-2063-scale-overrides-people.md) | `scale` started a stopped workload, and blocked the next apply |
| [2064](bug-2064-throttle-records-old-size.md) | a throttle in a surge recorded a workload's old size |
| [2065](bug-2065-operator-never-sees-a-drain.md) | an operator that moves its primary on a cordon never saw a drain |
| [2071](bug-2071-a-querys-range.md) | a query's range blamed the hotfix |
| [2072](bug-2072-never-asked-is-not-well.md) | after an edit, "never asked" read as "was well" |
| [2073](bug-2073-a-resent-notice-with-no-time.md) | a resent notice with no time sent a rollback to the failing version |
| [2081](bug-2081-slices-judged-the-fleet-by-themselves.md) | with several workers, needs that the gate admits get no votes |
| [2082](bug-2082-votes-older-than-the-episode.md) | after an edit of a silence's signal, every vote is too old to count |
| [2083](bug-2083-processes-that-hang.md) | most processes that hung were neither restarted nor paged for |
| [2084](bug-2084-one-death-in-mid-upgrade.md) | one death in mid-upgrade stopped all decisions |
| [2085](bug-2085-a-rollout-took-a-third-member.md) | with two members down, `helm upgrade` deleted a third |
| [2086](bug-2086-a-sound-entry-is-blamed.md) | a failed read or a killed part was blamed on an entry |
| [2087](bug-2087-a-slow-bucket-held-back-actions.md) | after a restart, a slow bucket held back every action |
| [2088](bug-2088-add-during-replace.md) | `machine add` jammed a replacement, and barred the way back to 0.5.0 |
| [2091](bug-2091-late-event.md) | after a 429, an old message closed or reopened an incident |
| [2092](bug-2092-page-names-a-recovered-target.md) | a page named only the host that had recovered |
| [2093](bug-2093-relabelled-target.md) | a faulty host that moved to another team never paged that team |
| [2094](bug-2094-terminating-pod-unmatched.md) | a terminating pod's JSON Lines paged as unmatched |
| [2095](bug-2095-slow-dns-and-silent-pager.md) | slow DNS blocked other receivers, and four smaller faults |
| [2096](bug-2096-local-stop-silences-pages.md) | a local stop silenced the outage's page |
| [2101](bug-2101-stale-searches-and-missing-samples.md) | a search missed a patch, and `/v1/samples` omitted samples |
| [2102](bug-2102-policy-test-replays-an-old-query.md) | `policy test` read an edited query's old answers as the new one's |
| [2103](bug-2103-doctor-passes-a-refused-password.md) | `doctor` passed a password that gets 403 |
| [2104](bug-2104-short-dates-are-guessed.md) | `send` read `27/1/6` as 2006 |
| [2105](bug-2105-console-hides-a-stop-or-a-dead-machine.md) | the console hid a stop or a dead machine, and gave false reasons |
| [2106](bug-2106-the-manual-contradicted-itself.md) | the manual contradicted itself |
| [2112](bug-2112-memory-does-not-level-off.md) | memory does not level off |
| [2121](bug-2121-a-status-that-was-not-written-yet.md) | a Kubernetes test failed now and then |
| [2122](bug-2122-lenient-checks.md) | the chaos tests ignored missed actions, and some checks were eased |
| [2131](bug-2131-old-members-act-after-a-recovery.md) | three old members acted beside the recovered cluster |
| [2132](bug-2132-rejoin-grows-with-the-log.md) | a wiped member's rejoin grows with the log |
| [2201](bug-2201-slow-gateway-clock-loses-a-look-alike.md) | 2201. One slow clock misdates undated OTLP records, and the agent acts wrongly |
| [2202](bug-2202-leaders-slow-clock-misdates-queries.md) | 2202. The leader's slow clock misdates every query's answer |
| [2203](bug-2203-one-fast-clock-moves-log-time.md) | # 2203. One clock that runs fast moves log time, and shortens holds and hold-downs |
| [2204](bug-2204-edit-makes-all-machines-unready.md) | # 2204. Declaring three more signals makes all five machines unready at once |
| [2205](bug-2205-set-aside-batch-kills-gates-again.md) | 2205. A batch whose facts kill the gates goes on killing them after it is set aside |
| [2206](bug-2206-set-aside-order-applies-later.md) | 2206. An order that was set aside gets 400, and a copy under its key then applies |
| [2207](bug-2207-unlisted-pods-outrun-the-gates.md) | 2207. Samples of ever new pods, at the brief's rate, make unrelated decisions late |
| [2208](bug-2208-idle-days-stall-a-replay.md) | `policy test` took minutes over idle days |
| [2210](bug-2210-a-partial-list-changes-labels.md) | 2210. A partial list of targets changes a host's labels, and so lifts a hold or a `select` |
| [2211](bug-2211-an-answer-hides-a-long-retry-after.md) | # 2211. An answer that follows a long `Retry-After` hides that a machine is silenced |
| [2212](bug-2212-a-replaced-key-is-not-read-after-429.md) | # 2212. A model's replaced key is not read while the old one gets 429 |
| [2213](bug-2213-accept-removes-more-than-its-loss.md) | 2213. `inventory accept` removes more than the loss that it names |
| [2214](bug-2214-a-large-loss-leaves-services-confirmed.md) | 2214. Services that are lost in a large loss are not `unconfirmed` |
| [2220](bug-2220-an-early-start-discards-the-recovered-log.md) | members that started before the recovered log was copied discarded it |
| [2221](bug-2221-a-recovery-repeats-a-scales-undo.md) | after a recovery, a scale is undone twice |
| [2222](bug-2222-a-retraction-omits-a-renamed-kind.md) | a retraction omitted the decisions of a renamed kind |
| [2223](bug-2223-a-recent-page-stops-the-upgrade-from-0-8-0.md) | a recent page stops the upgrade from 0.8.0 |
| [2224](bug-2224-an-old-hold-cannot-be-released.md) | a hold from 0.8.0 could not be released |
| [2225](bug-2225-the-recovered-log-outgrows-the-witness-volume.md) | the chart's recovery had room for only 1 GiB of log |
| [2235](bug-2235-old-samples-expire-early.md) | samples that 0.8.0 stored expired early |
| [2236](bug-2236-a-large-fleets-terminating-pod.md) | 2236. Above 100,000 series, a terminating pod is counted as unmatched |
| [2237](bug-2237-a-scrapers-host-with-no-up.md) | 2237. With no `up`, a scraper's `host` blames the scraper's own host |
| [2240](bug-2240-a-returned-hosts-veto.md) | a healthy series ended a returned host's veto |
| [2241](bug-2241-votes-from-before-a-redeploy.md) | votes from before a redeploy count for an action after it |
| [2250](bug-2250-a-rate-blames-the-hotfix.md) | a rate's window blamed the hotfix |
| [2261](bug-2261-a-first-burst-counts-twice.md) | two unlabelled scrapers count a first burst twice |
| [2270](bug-2270-or-vector-0-fails-a-query.md) | `or vector(0)` fails a query, and blocks undos |
| [2271](bug-2271-an-ended-series-makes-a-run.md) | one bad scrape of an ended series still makes a run |
| [2272](bug-2272-a-series-age-never-fires.md) | a query of a series' age never fires |
| [2273](bug-2273-backdated-samples-never-count.md) | a query of backdated samples never fires |
| [2274](bug-2274-a-parser-panic-ends-gateways.md) | an impossible duration in a query ends gateways again and again |
| [2275](bug-2275-a-range-over-rare-samples.md) | a range over rare samples gives no reading |
| [2280](bug-2280-a-password-changed-at-the-target-first.md) | after a change of password, a stop does not reach a running command |
| [2281](bug-2281-an-old-matcher-that-no-longer-compiles.md) | a matcher that 0.8.0 accepted keeps the upgraded cluster down |
| [2282](bug-2282-lists-that-pass-for-one-value.md) | some lists still select what they were meant to exclude |
| [2283](bug-2283-a-new-runner-whose-clock-is-ahead.md) | a new runner whose clock is ahead runs nothing |
| [2284](bug-2284-a-corrected-clock-ages-a-runners-record.md) | a runner with an empty folder and a corrected clock runs a command twice |
| [2290](bug-2290-both-releases-send-each-query.md) | in mid-upgrade both releases send each query, so each scrape counts twice |
| [2291](bug-2291-an-old-members-backup-cannot-be-recovered.md) | an old member's backup from after the hand-over cannot be recovered |
| [2292](bug-2292-an-old-machine-reads-samples-without-labels.md) | after the hand-over, a machine of 0.8.0 reads new samples without their labels |
| [2293](bug-2293-release-fails-against-0-8-0.md) | this release's `galewatch release` fails until the hand-over |
| [2294](bug-2294-a-full-disk-holds-the-upgrades-fence.md) | one full disk among the first three upgraded members stops all decisions |
| [2300](bug-2300-undrain-while-another-item-fires.md) | a host is undrained while another of its items fires |
| [2301](bug-2301-timed-budget-refuses-a-retry.md) | a timed budget refuses the retry of a failed action |
| [2302](bug-2302-emptied-host-is-never-undrained.md) | an emptied host is never undrained |
| [2303](bug-2303-resolved-drain-halts-its-ladder.md) | a drain with no undo, resolved as done, halts its ladder |
| [2304](bug-2304-added-drain-is-skipped.md) | a ladder climbs past a drain that an edit added |
| [2305](bug-2305-repeated-rollbacks-use-up-the-budget.md) | repeated rollbacks of one service used up the budget |
| [2306](bug-2306-a-firing-guard-refunds-the-budget.md) | a guard written with `is: firing` refunds the budget |
| [2320](bug-2320-two-scales-are-not-undone.md) | two scales, undone in their own order, leave a workload larger |
| [2321](bug-2321-agent-restarts-twice.md) | an agent that restarts twice gets its healthy host drained |
| [2322](bug-2322-waiting-delete-pod.md) | a `delete_pod` on a one-pod workload blocks its rollback and its scale |
| [2323](bug-2323-one-image-passes-for-a-pool.md) | different programs of one image pass for a pool |
| [2324](bug-2324-drain-and-delete-pod-deadlock.md) | a drain and a `delete_pod` wait for each other |
| [2330](bug-2330-a-dead-host-is-undrained.md) | a host that never came back from its reboot was undrained |
| [2331](bug-2331-an-ended-series-passes-for-a-constant.md) | with `or vector(0)`, one bad scrape makes a run |
| [2340](bug-2340-two-edits-roll-back-a-harmless-deploy.md) | two edits roll back a harmless deploy |
| [2341](bug-2341-a-new-label-rolls-back-a-harmless-deploy.md) | a new label rolls back a harmless deploy |
| [2342](bug-2342-one-items-step-counts-for-another.md) | one item's added step counts for another |
| [2343](bug-2343-aborted-drain-resolved-done-halts.md) | a drain that a stop aborted, resolved as done, halts its ladder |
| [2344](bug-2344-bracketed-lists-select-the-excluded.md) | lists in brackets or with spaces select what they exclude |
| [2350](bug-2350-a-throttle-strands-a-stateful-pod.md) | a throttle keeps a StatefulSet's restarting pod from coming back |
| [2351](bug-2351-a-throttle-overwrites-a-persons-limit.md) | a throttle raises a limit that a person has put back |
| [2352](bug-2352-a-waiting-delete-pod-of-two.md) | with one of two pods unready, a `delete_pod` blocked the rollback |
| [2353](bug-2353-an-undo-takes-another-kinds-scale.md) | after a deploy, one scale's undo took away another's |
| [2354](bug-2354-a-new-key-in-the-query.md) | after a key in a webhook's query changed, a stop did not reach its running action |
| [2355](bug-2355-a-change-of-secret-is-taken-back.md) | a machine kept sending a secret that had been withdrawn |
| [2356](bug-2356-a-copy-from-another-cluster.md) | a workload that was copied from another cluster was fenced off |
| [2357](bug-2357-two-items-of-one-scale.md) | of two items' scales of one kind, only one was undone |
| [2360](bug-2360-rotation-leaves-the-old-token.md) | a rotation that 0.8.0 began leaves the old token valid |
| [2361](bug-2361-a-scale-of-0-8-0-is-not-undone.md) | after the upgrade, a scale that 0.8.0 made was not undone if another action followed it |
| [2362](bug-2362-a-backup-copies-damage.md) | `backup` succeeds although its copy is damaged |
| [2363](bug-2363-an-old-members-backup-with-an-archive.md) | an old member's backup cannot be recovered if the cluster once had an archive |
| [2364](bug-2364-rotation-revokes-a-reused-name.md) | a rotation revokes a new token that has the name of an earlier one in `client.json` |
| [2365](bug-2365-a-recovery-keeps-the-charts-namespace.md) | a drill in another namespace overwrites the original's Secrets |
| [2366](bug-2366-a-move-after-a-recovery-never-ends.md) | after a recovery from a backup that precedes an archive's move, the move does not end |
| [2370](bug-2370-a-new-label-keeps-a-node-drained.md) | the actuator's new label kept a node drained |
| [2371](bug-2371-commands-print-a-warning.md) | commands print two of Python's warnings |
| [2372](bug-2372-a-rare-sample-counts-again.md) | a rare sample counts again after each outage of its query |
| [2373](bug-2373-a-sliding-range-undrains-a-dead-host.md) | a sliding range undrains a dead host |
| [2374](bug-2374-a-backdated-series-in-a-sum-never-fires.md) | a backdated series in a sum never fires |
| [2375](bug-2375-one-slow-clock-prolongs-tokens.md) | with two members down, one slow clock prolongs tokens on every machine |
| [2376](bug-2376-link-delay-hides-a-fast-clock.md) | a link's delay hides part of a leader's fast clock |
| [2380](bug-2380-one-address-for-many-hosts-stalls-the-gates.md) | one address for many hosts stalls the gates |
| [2381](bug-2381-anothers-exporter-holds-an-undo.md) | another's failed scrape holds an undo |
| [2382](bug-2382-a-departed-target-withholds-a-new-label.md) | a departed target withholds a new label |
| [2383](bug-2383-a-departed-target-keeps-a-dead-host-ready.md) | a departed target keeps a dead host ready |
| [2390](bug-2390-opposite-scales.md) | two scales in opposite directions leave the wrong count |
| [2391](bug-2391-a-stock-409-hides-a-lost-log.md) | a framework's stock 409 hides a lost log |
| [2392](bug-2392-a-drill-stops-its-original.md) | a drill stops its original |
| [2393](bug-2393-a-bad-hotfix-waits-a-window.md) | a bad hotfix waits a whole window |
| [2394](bug-2394-recover-writes-an-unreadable-cluster.md) | `recover --node` writes a cluster that cannot start |
| [2400](bug-2400-deploy-that-never-served-is-excused.md) | a bad deploy that never served is excused in a cycle |
| [2401](bug-2401-alert-passes-for-serving-well.md) | the time before an alert passes for serving well |
| [2402](bug-2402-renamed-heartbeat-forgets-a-dead-host.md) | a renamed heartbeat forgets a host that has just died |
| [2403](bug-2403-second-stop-resolves-lost-facts-page.md) | a second entry that is set aside resolves the page about lost facts |
| [2404](bug-2404-deaths-on-two-entries.md) | a divided gate takes minutes to set a deadly batch aside |
| [2405](bug-2405-a-paused-shards-metric.md) | the test of a paused shard failed once |
| [2410](bug-2410-relisted-service-loses-its-veto.md) | a service that leaves and returns loses its rollback's veto |
| [2411](bug-2411-brake-forgets-its-wait.md) | a stop makes a brake skip its wait |
| [2412](bug-2412-rate-with-same-params-binds-nothing.md) | a `rate` with `same_params` never limits a kind with no parameters |
| [2413](bug-2413-undo-lifts-a-drain-whose-symptom-lasts.md) | an undo lifts another drain whose symptom has only eased |
| [2414](bug-2414-drain-merged-into-one-being-lifted.md) | a person's drain is merged into one that is being lifted |
| [2420](bug-2420-joined-query-undrains-a-dead-host.md) | a query that takes its host from a join undrains a dead host |
| [2421](bug-2421-ended-or-undrains-a-dead-host.md) | an `or` whose sides have both ended undrains a dead host |
| [2422](bug-2422-dates-outgrow-a-proxys-url.md) | a query's dates outgrow a proxy's longest URL |
| [2423](bug-2423-restart-holds-up-a-rollback.md) | a running restart holds up a bad deploy's rollback |
| [2424](bug-2424-two-quick-edits-are-one-deploy.md) | two quick edits of a pod template are one deploy |
| [2425](bug-2425-scale-of-a-stopped-workload-is-done.md) | a stopped workload with an autoscaler is scaled |
| [2426](bug-2426-persons-rollback-is-overruled.md) | a person's second rollback of a version is overruled |
| [2428](bug-2428-queried-ha-pair-counts-twice.md) | a queried HA pair counts each scrape twice |
| [2430](bug-2430-recover-renames-the-first-token.md) | `recover --yes` renames the token that it keeps |
| [2431](bug-2431-a-drill-in-shadow-aborts-real-actions.md) | a drill in shadow mode aborts the original's actions |
| [2432](bug-2432-retention-deletes-from-a-former-archive.md) | retention deletes from an archive that was unset |
| [2433](bug-2433-a-move-in-an-outage-drops-recovered-segments.md) | a move ends without the segments that a backup brought back |
| [2434](bug-2434-a-move-drops-the-note-of-expiry.md) | a move does not copy its own note of what has expired |
| [2435](bug-2435-the-upgrade-forgets-a-cancelled-step.md) | the upgrade forgets that a person cancelled a step, or asked for it |
| [2436](bug-2436-a-clocks-step-lowers-a-rate.md) | a step of a sender's clock lowered its rates, and undrained a faulty host |
| [2437](bug-2437-a-lost-historys-prefix-lifts-a-hold.md) | a prefix from a lost history lifted a newer hold |
| [2438](bug-2438-a-late-notice-passes-for-ready.md) | a rollback went back to a version that was never ready, if its notice came late |
| [2439](bug-2439-untraced-histories.md) | the gate and the checker disagree on six random histories |
| [2440](bug-2440-a-flap-passes-for-a-rollbacks-echo.md) | a flapping inventory passed for the echo of an earlier rollback |
| [2441](bug-2441-an-outcome-overlooks-a-newcomer.md) | an outcome overlooks a newcomer's healthy samples |
| [2445](bug-2445-a-drill-stopped-its-original.md) | a drill stopped its original, and resolved its incidents |
| [2455](bug-2455-late-message-from-a-dead-machine.md) | a late message from a machine that then dies is not put right |
| [2485](bug-2485-an-archives-outage-made-a-recovery-yield.md) | an archive's outage made a real recovery yield to the old members |
| [2486](bug-2486-a-drills-own-page-closed-an-incident.md) | a drill's own page closed its original's incident |
| [2495](bug-2495-a-passing-lag-refuses-ordinary-load.md) | a lag that would pass made gateways refuse ordinary load |
| [2497](bug-2497-a-slow-load-looks-like-a-hang.md) | a sound gate was killed after a slow load |
| [2505](bug-2505-a-departure-passes-for-a-return.md) | a failing instance's departure passed for its host's return from a reboot |
| [2506](bug-2506-many-clusters-hide-a-failed-scrape.md) | among many clusters, a series ignored its own cluster's `up` |
| [2507](bug-2507-uneven-batches-have-no-rate.md) | a counter that came in uneven batches had no rate |
| [2520](bug-2520-constant-label-breaks-a-query.md) | a query that adds a constant label gets no answer |
| [2521](bug-2521-late-notice-after-a-recovery.md) | a version that was never ready still passes for ready, if its notice comes after a recovery |
| [2530](bug-2530-one-clock-dates-a-call.md) | one executor's clock dated its calls and its alerts |
| [2540](bug-2540-undo-ignores-the-other-undos-premises.md) | an undo lifts another drain whose own undo is not called for |
| [2541](bug-2541-hold-on-an-undo-is-bypassed.md) | another kind's undo bypasses a hold or veto on an undo |
| [2551](bug-2551-holds-and-vetoes-changed-at-the-upgrade.md) | the upgrade from 0.8.0 freed held hosts, and gave vetoes to the wrong author |
| [2552](bug-2552-backup-ended-at-zeros.md) | a backup ended at zeroed sectors, and said nothing |
| [2570](bug-2570-pods-replaced-in-turn.md) | pods that are replaced as they fail hide a bad deploy |
| [2580](bug-2580-why-doubts-a-host-with-one-silent-instance.md) | `why` says `unknown` when too few instances are silent to matter |
| [2590](bug-2590-a-segment-damaged-everywhere.md) | a segment that was damaged on every member, in different places, could not be read |
| [2630](bug-2630-only-one-reverted-action-is-remembered.md) | a target remembers only the last action that someone undid |
| [2631](bug-2631-act-takes-an-instance-on-trust.md) | `act` takes an instance and its host on trust |
| [2670](bug-2670-a-widened-budget-wakes-nobody.md) | a need stayed blocked by a budget that had grown |
| [2671](bug-2671-an-outcome-on-a-stale-reading.md) | an action that helped is judged `unknown` |
| [2672](bug-2672-a-restored-veto-never-ends.md) | healthy samples did not end a veto that a retraction had restored |
| [2680](bug-2680-an-excuse-outlives-its-outage.md) | a bad deploy stayed excused after a long outage had ended |
| [2690](bug-2690-an-edit-forgets-up.md) | a gateway forgot `up`, and a host under test was drained (partly open) |
| [2691](bug-2691-a-renamed-receiver-gets-no-resolve.md) | a renamed receiver got no resolve while another team's host was faulty |
| [2692](bug-2692-a-new-receiver-gets-old-labels.md) | a receiver that was added under a standing page got its target's former labels |
| [2693](bug-2693-a-queried-central-exporter.md) | a query over a central exporter led to no action |
| [2694](bug-2694-other-bodies-pass-for-empty-otlp.md) | more bodies got 200 from the OTLP routes, and vanished |
| [2695](bug-2695-a-dashed-time-is-an-offset.md) | `send` read a dashed time of day as an hour and an offset |
| [2696](bug-2696-an-agent-that-exports-once-a-run.md) | an agent that exports once a run got its healthy host drained |
| [2700](bug-2700-the-upgrade-lifts-a-brake.md) | the upgrade from 0.8.0 lifted a brake |
| [2701](bug-2701-a-veto-across-an-upgrade.md) | a vetoed host that was away during the upgrade was drained again |
| [2702](bug-2702-a-retyped-actuator-disarms-a-drill.md) | an actuator that was set again passed for another after a recovery |
| [2710](bug-2710-a-property-test-had-a-deadline.md) | property tests failed on a busy host |
| [2725](bug-2725-vetoes-that-end-together.md) | of several vetoes that one recovery ended, only the first went |
| [2730](bug-2730-stuck-pods-beside-ones-that-serve.md) | a late notice sent a rollback to a version whose pods were stuck |
| [2731](bug-2731-one-lost-zone-pages-cut-short.md) | half of a service's pods failed once, and a good deploy paged `cut short` |
| [2732](bug-2732-fast-churn-hides-a-bad-deploy.md) | pods that are replaced while most fire hide a barred rollback |
| [2733](bug-2733-an-old-veto-strands-a-later-drain.md) | an old veto of an undo keeps a later drain in force |
| [2734](bug-2734-an-undo-in-shadow-is-bypassed.md) | a live undo lifts a drain whose own undo is in shadow |
| [2740](bug-2740-one-slow-clock-dates-every-call.md) | after an outage, one slow clock expired every machine's calls |
| [2741](bug-2741-recover-after-a-start-mends-no-open-segment.md) | once the members have started, `recover` mends no open segment |
| [2742](bug-2742-a-late-trigger-after-a-retry.md) | a dead sender's late trigger stands, if its own retry was taken |
| [2743](bug-2743-a-backup-lacks-a-sealed-segment.md) | `backup` accepts a stopped member that has lost a sealed segment |
| [2750](bug-2750-a-departure-ends-an-items-veto.md) | Another instance's departure ends an item's veto |
| [2751](bug-2751-recoveries-that-the-checker-missed.md) | The checker missed three kinds of recovery, and so faulted right actions |
| [2753](bug-2753-untraced-histories-with-items.md) | The gate and the checker disagree on an item's outcome, and on an item's need |
| [3260](bug-3260-a-label-that-changes-every-few-samples.md) | A label that changed every few samples made no run, and no page |
| [3821](bug-3821-a-quiet-status-shows-the-layout.md) | a quiet status was sealed differently in different layouts |
| [3840, 3841](bug-3840-old-signs-and-absent-guards.md) | Old samples ended a silence, and another unit's guard held a unit back |
| [3920](bug-3920-a-repeat-across-the-upgrade-makes-a-token.md) | an order for a token, sent again after the upgrade, made another |
| [3921](bug-3921-an-item-drops-a-series-that-is-behind.md) | an item left out a series that was behind, and was undone while it failed |
