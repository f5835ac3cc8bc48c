# The outside cases on 0.10.0

The outside cases are 459 programs, each of which stages on real processes something that a release got wrong, or a feature of this one. They are not in this repository.
A model-run tester that had written none of the code ran them on `fc02725d`. The helper programs beside them, the soaks and the recorders, are no cases and were not run here.

| Result | At the first try | After the reruns below |
|---|---|---|
| Held, unchanged | 365 | 371 |
| Held, as an adapted copy | 67 | 74 |
| Failed | 11 | 9 |
| Not staged | 16 | 5 |
| Did not run | 0 | 0 |

The host had 32 cores, and was shared with a CI run and soaks. 14 to 26 cases ran at a time, at a load average of 122 to 368 (median 156). The disk was all but full for about six minutes, and what failed then was run again, but for six cases that were expected to fail or not to be staged.
So a pass here says much, and a late decision says little. No case ran on a quiet host.

Every copy is listed under [the adapted copies](#the-adapted-copies), two that did not hold included.

## Cases that fail

*Verified* means that a run or the code showed the reason. *Inferred* means that it only fits.

| Case | What it showed | Reason | |
|---|---|---|---|
| `snapshots_lose_a_stop_and_act` | A drain under a stop that the snapshots had lost | A [limit that no code can end](../../docs/guarantees.md#limits-that-no-code-can-end) | Verified: it is that limit's own program |
| `hotfix_blamed_before_it_arrives` | A hotfix was rolled back | The same: its instances list no versions | Verified, likewise |
| `rollback_waits_for_a_slow_scrape` | A page, and the rollback after 26 s | The same: it waits for a dependency's sample | Verified, likewise |
| `one_death_in_mid_upgrade_stops_decisions` | Nothing was stored for 40 s | It upgrades 0.7.0 one machine at a time, which is no longer supported | Verified, by its script |
| `restarted_counter_reads_as_healthy` | One host was not drained, and `crowded` paged | Bug 2054: [its samples fit two stories](../what-is-one-reading.md) | Verified: the page is that rule's |
| `stop_then_start_is_rolled_back_late` | No rollback in 40 s, and `deploy cannot tell` paged | Bug 355, now [a stated limit](../the-true-rollback-or-none.md) | Verified: the page is that rule's |
| `changed_pod_spends_the_disruption_budget`, with the interval | The drain still waited after 41 s | Bug 3040, open | Verified: the budget lists the pod |
| `bad_deploy_of_whole_fleet` | None of 4,000 rollbacks in 30 s | Bug 190, on starved cores. In longer runs on `7274bbd8`, at loads of 118 to 156, a gate got about a third of a core. The first decision came after 44 s in one run and not in 60 s in another, and all 30,720 were escalations. 0.9.0 also failed: its first decision came after 36 s, and it had 120 rollbacks after 60 s. | Inferred. **0.10.0 did worse, in too few runs to tell whether it is slower.** |
| `flood_of_deploy_notices` | Twice, 4 of 10 unrelated drains were late, the slowest after 28 s | Bug 188, at loads of 237 and 133. It held on `7efb93b6` at a load of 116, with 9.8 s. | Inferred. **Admission's window changed between the two commits, and a regression was not ruled out.** |

## Cases that were not staged

| Case | Reason | |
|---|---|---|
| `slow_server_stalls_drain_unheard`, with the interval | Four tries. In the first the cluster did not become ready, and in the others the node was not cordoned in 90 s. **This is the product's fault: bug 3891.** With 3.3 s for each request, a traced run showed two attempts in 45 s, each ending `unsent` with no cordon. It held once on `7274bbd8`, whose executor has the same logic. | The attempts are verified. The cause is inferred from the code: a call that is open for 10 s is settled beside itself, which withdraws its permit. 0.9.0 has that rule too, but was not run. `unstarted` should page after 60 s, which was not watched for. |
| `paused_executor_calls_late`, `refused_bodies_stay_in_memory` | Each freezes a process, which is gone when it is to be thawed. The cases' own notes expect this. | Inferred: the supervisor replaces it |
| `one_executor_hangs_on_its_calls` | The sick machine claimed no action. The cases' own notes expect this. | Not traced |
| `window_ends_at_seal` | No window ended between a record and a seal. The cases' own notes expect this. | Not traced |

So no outside case checks the last four's bugs.

## Cases that were run again

| Case | Results, in order | Why not at first |
|---|---|---|
| `canary_rollback_done_too_soon` | Not staged, held | Its Kubernetes control plane did not come up, or answer, in time (inferred: load). |
| `drain_first_round_takes_last_pod` | Not staged, not staged, held | Its Kubernetes control plane did not come up, or answer, in time (inferred: load). |
| `ended_pods_page_unmatched` | Not staged, not staged, held | Its Kubernetes control plane did not come up, or answer, in time (inferred: load). |
| `flood_of_deploy_notices` | Failed, failed | See above. |
| `other_clusters_pod_gets_ours_deleted` | Not staged, held | Its Kubernetes control plane did not come up, or answer, in time (inferred: load). |
| `other_pod_passes_for_a_peer` | Not staged, held | Its Kubernetes control plane did not come up, or answer, in time (inferred: load). |
| `own_undo_lifts_another_throttle` | Not staged, held | Its Kubernetes control plane did not come up, or answer, in time (inferred: load). |
| `page_flood_drops_standing_page` | Not staged, not staged, held | The first page did not come in 80 s, at loads of 191 and 258 (inferred: load). |
| `rejoin_grows_with_the_log` | Failed, held | Ready after 67 s at a load of 233, and after 33 s at 141. The limit is 60 s (inferred: load, and bug 2111). |
| `restarted_container_lingers` | Failed, failed, held | Its setup outlasted `unknown_after_s` before it set `prometheus`, so `query` paged, and that page stood after the query worked (verified: bug 3890). |
| `restarted_gates_disagree_after_scale_in` | Not staged, not staged, held | Its action lapsed before its `cancel` came (verified: see below). |
| `slow_server_stalls_drain_unheard` | Not staged, not staged, not staged, not staged | See above. |
| `stale_rollback_label_hides_a_deploy` | Not staged, held | Its Kubernetes control plane did not come up, or answer, in time (inferred: load). |
| `stopped_drill_resolves_originals_incident` | Not staged, held | Its token was refused. Another cluster, of the CI run, was listening in its range of ports (verified). |
| `unready_nodes_widen_budget` | Not staged, held | Its Kubernetes control plane did not come up, or answer, in time (inferred: load). |

## The adapted copies

The rules of 0.10.0 ask a setup to say more about itself, so these cases do not hold as they are: each failed or was not staged in an earlier run, on `7efb93b6`. But for the last, the originals were not run again. The interval is declared in the shared kits, so a few copies get it without need. A copy got the smallest change that the changelog asks of a user. What a case expects was left alone, except where the table says so.

| Rule or reason | The change | Cases |
|---|---|---|
| The scrape interval is declared | `scrape_interval_s` is the interval at which the case sends: 1 s, or 4 s for the HA pair | `apply_after_rollback_drops_edits`, `approval_leaves_throttle_untended`, `canary_rollback_done_too_soon`, `changed_pod_spends_the_disruption_budget`, `collector_host_takes_the_blame`, `copied_workload_is_fenced_off`, `delete_pod_evicts_a_protected_pod`, `delete_pod_takes_a_later_pod`, `delete_pod_takes_every_ready_pod`, `done_action_loses_its_note`, `drain_evicts_a_pod_that_lost_its_owner`, `drain_first_round_takes_last_pod`, `drain_ignores_do_not_disrupt`, `drain_takes_last_pod_of_replica_set`, `drain_takes_over_the_nodes_taints`, `drained_host_blinks`, `even_ha_copies_make_a_run`, `exporter_away_ends_burn_in_alert`, `held_drain_never_pages`, `hung_webhook_defeats_every_write`, `init_pins_linked_inventory`, `lone_database_passes_for_a_pool`, `node_registers_again_under_drain`, `other_pod_passes_for_a_peer`, `own_label_keeps_node_drained`, `own_undo_lifts_another_throttle`, `protected_node_exporter_protects_no_host`, `remote_write_2_is_dropped_unheard`, `renamed_kind_resolves_reverted_page`, `replaced_pods_still_firing`, `restart_ships_a_bad_image`, `restored_plane_freezes_inventory`, `role_in_version_label`, `rollback_evicts_one_pod_for_ever`, `rollback_to_pruned_config_stops_service`, `scale_runs_twice_after_autoscaler_goes`, `scale_starts_a_stopped_workload`, `scraper_labels_outrank_exported`, `second_exporter_undrains_faulty_host`, `slow_server_stalls_drain_unheard`, `stale_rollback_label_hides_a_deploy`, `stale_up_outranks_the_new_one`, `stopped_agent_rewrites_quota`, `tainted_node_keeps_its_primary`, `throttle_blocks_daemonset_update`, `throttle_counts_stuck_pods`, `throttle_in_a_surge_records_old_size`, `throttle_lends_without_end`, `throttle_starves_recreate`, `two_scrapers_share_one_up`, `undo_is_done_at_an_actuator_that_did_nothing`, `unready_nodes_widen_budget`, `untended_after_cancelled_undo`, `virtual_machine_never_migrates`, `write_that_landed_is_called_refused` |
| The interval, and a kind has a cap | The interval, and a budget with `share: 1` | `policy_test_misses_a_new_metric` |
| A kind has a cap | A budget with `share: 1` | `full_restart_deletes_history`, `namesake_targets_fence_each_other` |
| The interval, and only `up` proves that an exporter moved | The interval, and `up` with each scrape | `exporter_moves_samples` |
| The interval, and a pool is declared | The interval, and the label `galewatch.io/pool` | `storage_daemons_block_every_drain`, `webhook_drains_a_whole_pool` |
| A release needs a `prefix` | It sends the head | `regrouped_service_loses_votes` |
| Only `admin` manages tokens | That role in place of `operate` | `recover_gives_token_a_second_name`, `recover_revives_a_revoked_token` |
| A recovery onto new addresses is a drill | `recover --take-over` | `old_members_miss_a_recovery_on_replacements`, `old_members_miss_a_recovery_on_workers` |
| A 409 is not judged by its words | The webhook adds `"fenced": false` | `webhook_409_stops_everything` |
| PagerDuty's key names the cluster and the episode | The first compares keys without that ending. The second keeps an incident for each key, as PagerDuty does. | `oncall_receivers`, `late_event_reopens_or_closes_an_incident` |
| A failing rack is one incident | Racks of four, so that the flood is still over 5,000 pages | `page_flood_drops_standing_page` |
| A sender has a share of text | In turn: it fills through five gateways, it rests 12 s longer after filling, and it sends again after a 503 | `archive_move_drops_recovered_segments`, `hung_archive_blocks_recent_reads`, `long_deploy_text_stalls_cluster` |
| The header's setting was unknown to the case | `?header.X-Scope-OrgID=` | `store_needs_a_header` |
| No rule: the case outlasts its own limit | 800 s in place of 280 | `leaked_connections_shut_out_stop` |
| No rule: the mock reads late | A call is dated when it reached the kernel. **The original failed in this run,** with 75 calls. | `queued_calls_leave_after_a_stop` |

## What the failures looked like at first

The run on `7efb93b6` held 368 of 454, and several of its failures read like wrong actions. None of those was.

| What it said | The first guess | What it was |
|---|---|---|
| 178 drains were sent over a second after a stop | The new ramp of calls escapes the stop | The mock's 1,600 threads read their sockets late. By `TCP_INFO`, in three runs of which two "failed", the last call had reached the kernel 2.3 to 3.4 s *before* the stop was acknowledged. |
| A standing `last_host` page was resolved in a flood | The page was dropped | Its whole rack was failing. `incident 169` reached the pager 4 s before that resolve, named the host and the rule, and stood. When it was raised again, the new alert came before the old one's resolve. |
| PagerDuty's incident was closed while its page stood | A late resolve still wins | This was the tester's own first copy, which merged the keys. The late resolve names the earlier episode's key. |
| Ten deploys with 4 MB of text were not rolled back, where 0.9.0 rolls them back | A regression in deploys | The sender had spent its share of text, so even its plain samples got 503 for about 12 s. The case never sent them again. |
| An archive's move hung for 900 s | A stuck move | The case filled its 13 segments through one gateway, at that same share. |
| An action awaiting approval was cancelled by itself | A late regression | The case stops sending while its `cancel` command starts. The premises lapse about 3 s after the last sample, on 0.9.0 too. |

## Limits

- **A case that expects no action can pass on nothing,** because an undeclared interval now delays any action by two minutes. `exporter_blamed` passes unchanged with no drain at all, and with the interval it drains the right host. So 34 cases that had held, mostly with no action, were also run through the kits that declare the interval, on `7274bbd8`. All held. They were chosen by their last lines, so others may remain.
- The controls (`CONTROL=1`) and the variants were not run.
- A case that races proves little by one pass.
