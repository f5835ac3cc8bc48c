# A record against every promise

A model-run tester recorded clients' requests under load and faults, and checked the record with checkers of its own. "Kept" covers only the clause that the evidence names.

A run on the release's final code gave no table, since the script that writes it crashed. Its probe of R10 still failed once: the replicas did not agree in time. That was not traced.

The table's run was at `f035a633`, before the release's last fixes: 288 kept, 136 not exercised and 9 broken. R10 was bug 2680. R5, S1 and part of B5 are the known bugs 229, 109 and 232.
The rest are one event: a bad deploy just after all five machines were killed paged `deploy cannot tell`, and was not rolled back. That may be right, but its record was deleted before anybody checked.


288 kept, 136 not exercised, 9 broken, of 433.

Kept means that the clause named in the evidence was exercised and held. Most promises have further clauses, and no figure of speed or memory is judged. "never:" names what a checker looked for and did not find.
The audit's record was spoiled on purpose in 16 ways, and its checker missed none.

| id | verdict | evidence |
|---|---|---|
| B1 | kept | full: never: a position read otherwise (x13301); audit: never: a position read otherwise (x19353); ops: never: a position read otherwise (x20709) |
| B2 | kept | probes: no action ran twice; full: never: sent or run twice (x566); audit: never: sent or run twice (x1190) |
| B3 | kept | ops: never: a stale prefix (x716); full: never: a stale prefix (x817); audit: never: a stale prefix (x1670) |
| B4 | kept | full: never: a position read otherwise (x13301); audit: never: a position read otherwise (x19353); ops: never: a position read otherwise (x20709) |
| B5 | broken | audit: never: a needed decision never came: roll92 130.1 54.8 s [] ["pause['n1']@125.2-137.3"]; rollback_waits_for_a_slow_scrape: known issue 232: FAIL: the rollback took 26 s, at a load average of 49; pages ['escalated rollback_deploy']. The README admits 190 232 477 |
| B6 | kept | full: 40,000 services, 60,000 events/s, reasoner p99 8 s, members killed, cut off or wiped; 125 needs: median 0.3 s, p99 2.1 s, most 2.1 s |
| B7 | broken | audit: never: a needed action was lost: roll92 130.1 [] |
| B8 | kept | full: a wiped machine rejoined a log of millions while decisions went on (growth over days not tried). The README admits 2112 |
| B9 | kept | probes: no action ran twice; full: never: sent or run twice (x566); audit: never: sent or run twice (x1190) |
| B10 | kept | ops: never: two unfinished actions on a target (x482); full: never: two unfinished actions on a target (x562); audit: never: two unfinished actions on a target (x1172) |
| B11 | broken | audit: never: a needed decision never came: roll92 130.1 54.8 s [] ["pause['n1']@125.2-137.3"] |
| B12 | kept | full: 40,000 services, 60,000 events/s, reasoner p99 8 s, members killed, cut off or wiped; 125 needs: median 0.3 s, p99 2.1 s, most 2.1 s |
| B13 | kept | probes: supporters of one decision have different summaries |
| L1 | kept | audit: never: an acknowledged batch reads otherwise (x3068) |
| L2 | kept | full: never: an acknowledged batch reads otherwise (x2597); audit: never: an acknowledged batch reads otherwise (x3068); ops: never: an acknowledged batch reads otherwise (x3651) |
| L3 | kept | full: never: decisions went backwards (x698); audit: never: a read of the log is short (x1050); ops: never: the head went backwards (x1198) |
| L4 | kept | probes: with no quorum: ready 503, status and metrics 200, head 503; audit: never: a minority did not refuse a change in time (x198); ops: never: a minority did not refuse a change in time (x2) |
| L5 | kept | probes: acknowledgements resume within 3 s of the leader's death (0.35 s is not required here) |
| L6 | kept | probes: one broken link: no election, and the cut member takes events |
| L7 | kept | full: never: not ready after a fault (x4); monkey: ready within 60 s of a fault (x6); ops: never: not ready after a fault (x8). The README admits 2132 |
| L8 | not exercised | no job that ended stages it |
| L9 | not exercised | no job that ended stages it |
| L10 | not exercised | no job that ended stages it |
| L11 | kept | full: never: log time is outside the request (x2901); audit: never: log time is outside the request (x3448); ops: never: log time fell. The README admits 2035 |
| L12 | not exercised | no job that ended stages it |
| L13 | not exercised | no job that ended stages it |
| L14 | kept | probes: after resume it is decided again; full: never: decisions read otherwise (x698); audit: never: decisions read otherwise (x1049) |
| L15 | kept | monkey: no fault or request makes the cluster stop itself; full: never: a page that no fault here excuses (x20); audit: never: a page that no fault here excuses (x50). The README admits 227 |
| L16 | not exercised | no job that ended stages it |
| L17 | kept | retention_strips_labels_from_kept_events: PASS: the log starts at 11121; 0 of 10 reads of samples that are 55 minutes old differ. |
| L18 | not exercised | no job that ended stages it |
| L19 | kept | recovered_log_starts_at_expired_segment: PASS: the log reads from its first kept position, also after a move |
| L20 | kept | probes: the 64th batch back is repeated, the 65th is too_old (one producer) |
| L21 | not exercised | no job that ended stages it |
| L22 | not exercised | no job that ended stages it |
| L23 | not exercised | no job that ended stages it. The README admits 417 |
| L24 | not exercised | no job that ended stages it |
| L25 | kept | probes: a dead member counts for no copy |
| L26 | kept | archive_move_drops_recovered_segments: PASS: position 58 read (200, 'keep me') before the move, and reads (200, 'keep me') after it, at 5 machines |
| L27 | not exercised | no job that ended stages it |
| L28 | not exercised | no job that ended stages it |
| L29 | not exercised | no job that ended stages it |
| L30 | not exercised | no job that ended stages it |
| L31 | not exercised | no job that ended stages it |
| L32 | not exercised | no job that ended stages it |
| L33 | not exercised | no job that ended stages it |
| L34 | kept | probes: deleting DATA/gate loses no decision |
| D1 | kept | probes: a failing model abstains, and the need escalates and pages; ops: never: a slot was open for over 15 s (x716); full: never: a slot was open for over 15 s (x817) |
| D2 | broken | audit: never: a needed decision never came: roll92 130.1 54.8 s [] ["pause['n1']@125.2-137.3"]. The README admits 1061 707 |
| D3 | kept | ops: never: a stale prefix (x716); full: never: a stale prefix (x817); audit: never: a stale prefix (x1670) |
| D4 | kept | full: never: its premises did not hold (x393); audit: never: its premises did not hold (x825); ops: never: its premises did not hold (x429) |
| D5 | kept | probes: an older statement ends no fact (control: acts once ended); full: never: it had a look-alike (x393); ops: never: it had a look-alike (x429) |
| D6 | kept | ops: never: fewer than two supporters (x469); full: never: fewer than two supporters (x542); audit: never: fewer than two supporters (x1157) |
| D7 | kept | probes: an escalated need is taken up again |
| D8 | kept | monkey: one unfinished action a target (x129); ops: never: two unfinished actions on a target (x482); full: never: two unfinished actions on a target (x562) |
| D9 | kept | probes: a hold-down binds people unless overridden; full: never: within a hold-down (x294); ops: never: within a hold-down (x265) |
| D10 | kept | probes: the freed place goes to the oldest, each blocked once; full: never: past the rack's budget (x17); audit: never: past the rack's budget (x24) |
| D11 | kept | probes: resolve frees it |
| D12 | not exercised | no job that ended stages it |
| D13 | kept | full: never: a service's last host (x84); ops: never: a service's last host (x91); audit: never: a service's last host (x111) |
| D14 | kept | probes: repeated after being judged, then a rate blocks and pages; ops: never: past the rate (x482); full: never: past the rate (x562) |
| D15 | kept | probes: a protected host pages once a hold on it is lifted; full: never: a protected host (x3); audit: never: a protected host (x10) |
| D16 | broken | audit: never: a needed action was lost: roll92 130.1 []. The README admits 477 |
| D17 | kept | probes: a person's action passes protected, and the agent does not undo it; full: never: the agent undid a person's action (x393); audit: never: the agent undid a person's action (x825) |
| D18 | kept | probes: an edit of the threshold leaves an action in force; full: never: a read is not of the last answered change (x234); audit: never: a read is not of the last answered change (x348) |
| D19 | kept | probes: a new kind starts in shadow |
| D20 | kept | probes: diff shows the change |
| D21 | kept | probes: a look-alike outlasts an absence (control: acts once ended) |
| D22 | kept | full: a wiped machine rejoined a log of millions while decisions went on (growth over days not tried) |
| D23 | not exercised | no job that ended stages it |
| D24 | not exercised | no job that ended stages it |
| D25 | kept | full: never: a page that no fault here excuses (x20); audit: never: a page that no fault here excuses (x50); monkey: gates with 0 to 3 shards agree |
| D26 | not exercised | no job that ended stages it |
| D27 | kept | audit: never: a page that no fault here excuses (x50) |
| D28 | kept | probes: status lists the parts and workers that --processes asked for |
| D29 | not exercised | no job that ended stages it |
| D30 | not exercised | no job that ended stages it |
| D31 | not exercised | no job that ended stages it |
| D32 | not exercised | no job that ended stages it |
| D33 | not exercised | no job that ended stages it |
| D34 | kept | probes: every machine gives its metrics, divergence among them (x5) |
| D35 | not exercised | no job that ended stages it |
| D36 | not exercised | no job that ended stages it |
| D37 | not exercised | no job that ended stages it |
| D38 | kept | probes: why shows the threshold of its own time |
| R1 | kept | probes: two of four failing is no rollback, three is; full: never: a good version was rolled back (x32); ops: never: a good version was rolled back (x40) |
| R2 | kept | probes: errors after the window roll nothing back |
| R3 | kept | probes: a failing version is passed over; full: never: rolled back to a bad version (x32); ops: never: rolled back to a bad version (x40). The README admits 2521 |
| R4 | kept | probes: a rollback is not rolled back; full: never: a deploy was rolled back twice (x32); ops: never: a deploy was rolled back twice (x40) |
| R5 | broken | hotfix_blamed_before_it_arrives: known issue 229: FAIL: rolled back: {'from': 'v2', 'to': 'v1'}. The README admits 229 |
| R6 | kept | probes: no samples cause no rollback; bad ones then do |
| R7 | kept | probes: a healthy hotfix is not rolled back for the version before. The README admits 2073 |
| R8 | not exercised | no job that ended stages it |
| R9 | not exercised | no job that ended stages it |
| R10 | broken | probes: after an outage that outlasts the window, the failing deploy is rolled back (find 2680): ['the replicas blame the dependency roll-db, 3 to 0', 'the replicas did not agree in time']. The README admits 231 |
| R11 | not exercised | no job that ended stages it |
| R12 | kept | probes: a failing dependency excuses a deploy, and pages outage |
| R13 | kept | probes: a failing deploy that is not rolled back pages |
| R14 | kept | probes: a bad version that returns is rolled back again |
| R15 | kept | sender_soak: PASS: 18,957 events checked, 0 wrong |
| R16 | not exercised | no job that ended stages it |
| R17 | kept | probes: a deploy whose notice has no version is not rolled back, and pages |
| R18 | not exercised | no job that ended stages it |
| R19 | not exercised | no job that ended stages it |
| R20 | kept | probes: an inventory that left the version and came back rolls nothing back |
| R21 | kept | probes: errors from before the deploy roll nothing back |
| R22 | not exercised | no job that ended stages it |
| R23 | not exercised | no job that ended stages it |
| R24 | not exercised | no job that ended stages it |
| R25 | kept | probes: a failing dependency excuses a deploy, and pages outage |
| R26 | not exercised | no job that ended stages it |
| R27 | not exercised | no job that ended stages it |
| R28 | not exercised | no job that ended stages it |
| E1 | kept | probes: a healthy run undoes |
| E2 | kept | probes: a run goes on across pauses |
| E3 | kept | probes: a clear series that ended is forgotten |
| E4 | not exercised | no job that ended stages it. The README admits 363 |
| E5 | not exercised | no job that ended stages it |
| E6 | kept | sliced_workers_keep_a_resolved_look_alike: PASS: ran ['drain_host h5']; decisions, with their rules and numbers of votes: [('act', None, 2)]; pages ['bli |
| E7 | kept | probes: a look-alike outlasts an absence (control: acts once ended) |
| E8 | kept | probes: until the new ones speak |
| E9 | kept | probes: 70 variants, 64 ended: it holds |
| E10 | kept | probes: a retraction brings the earlier value back (control: acts once ended) |
| E11 | kept | probes: retracting that run restores the veto |
| E12 | kept | probes: a deploy cannot be retracted; a retraction is found by position |
| T1 | kept | sender_soak: PASS: 18,957 events checked, 0 wrong; full: never: an acknowledged batch reads otherwise (x2597); audit: never: an acknowledged batch reads otherwise (x3068) |
| T2 | kept | probes: then a whole run acts; full: never: its premises did not hold (x393); audit: never: its premises did not hold (x825) |
| T3 | kept | probes: a healthy run undoes |
| T4 | kept | probes: then a whole run acts; full: never: copies of two readings made a run (x36); audit: never: copies of two readings made a run (x64). The README admits 230 2420 |
| T5 | kept | probes: then a whole run acts |
| T6 | kept | probes: a clear series that ended is forgotten; full: never: its own series did not fire (x87); audit: never: its own series did not fire (x160) |
| T7 | kept | probes: silence while firing pages lost and silent under; second_exporter_undrains_faulty_host: PASS: h1 stayed drained. The README admits 363 |
| T8 | kept | probes: vaguer and senders' labels blame nobody; sender_soak: PASS: 18,957 events checked, 0 wrong |
| T9 | kept | probes: unmatched telemetry pages |
| T10 | kept | probes: a rising counter fires; a large flat one, and its reset, do not |
| T11 | kept | probes: an alias with a port, a mapped metric, exported_ and a point's own attribute name the host; sender_soak: PASS: 18,957 events checked, 0 wrong; full: never: acknowledged telemetry is not in the log (x480) |
| T12 | kept | probes: a record with 300 labels is left out alone; the rest keeps its labels |
| T13 | kept | probes: a resolved alert undoes after resolved_for_s, and only with other samples |
| T14 | not exercised | no job that ended stages it |
| T15 | kept | probes: a paused Grafana rule is no recovery |
| T16 | kept | probes: a fact counts if its host joins later (control: acts once ended); full: never: it had a look-alike (x393); ops: never: it had a look-alike (x429) |
| T17 | kept | probes: an edit of the threshold leaves an action in force |
| T18 | kept | probes: a retraction cancels the pending action, lists its decision, and leaves the events |
| T19 | kept | probes: a CSV sent twice is stored once |
| T20 | kept | probes: a CSV sent twice is stored once |
| T21 | kept | probes: labels that disagree blame nobody and page. The README admits 2237 |
| T22 | kept | probes: an unknown message gets 415 and pages |
| T23 | kept | probes: where picks a metric's series; sender_soak: PASS: 18,957 events checked, 0 wrong; full_batch_loses_its_labels: PASS: of 16,384 acknowledged events, these have no labels: {'oom': 0, 'hw_errors': 0}. Ran: [('restart_unit',  |
| T24 | kept | probes: a device's series is succeeded under another pod and namespace |
| T25 | kept | probes: a deploy whose notice has no version is not rolled back, and pages |
| T26 | kept | probes: an undated sample is left out and pages |
| T27 | kept | probes: another route's body gets 400; a histogram gives its sum |
| T28 | kept | probes: a record with 300 labels is left out alone; the rest keeps its labels |
| T29 | kept | probes: an alias with a port, a mapped metric, exported_ and a point's own attribute name the host |
| T30 | not exercised | no job that ended stages it |
| T31 | not exercised | no job that ended stages it |
| A1 | kept | probes: search finds an answered patch; sender_soak: PASS: 18,957 events checked, 0 wrong; full: never: a read is not of the last answered change (x3880) |
| A2 | kept | probes: a bad line gets 400 with its number (x2); full: never: an acknowledged batch reads otherwise (x2597); audit: never: an acknowledged batch reads otherwise (x3068) |
| A3 | kept | probes: the 64th batch back is repeated, the 65th is too_old (one producer); full: never: copies of a batch got different answers (x2933); audit: never: copies of a batch got different answers (x3606) |
| A4 | kept | full: never: a read is not of the last answered change (x3880); audit: never: a read is not of the last answered change (x5680); ops: never: a read is not of the last answered change (x6265) |
| A5 | kept | probes: a bad line gets 400 with its number (x2); full: never: a sound read was refused (x4710); audit: never: a sound read was refused (x8033) |
| A6 | kept | probes: gzip, deflate, snappy; 415, cut bodies 400, a bomb 413 (x7) |
| A7 | not exercised | no job that ended stages it |
| A8 | not exercised | no job that ended stages it |
| A9 | kept | ops: never: an event reads as another series (x8436); full: never: an event reads as another series (x5952); audit: never: an event reads as another series (x7216) |
| A10 | kept | full: never: decisions read otherwise (x698); audit: never: a read of the log is short (x1050); ops: never: a read of the log is short (x1175) |
| A11 | not exercised | no job that ended stages it |
| A12 | kept | probes: a missing host or a second owner of an alias gets 409 (x2); full: never: a sound change was refused (x825); audit: never: a sound change was refused (x1912) |
| A13 | kept | probes: the inventory can be put back |
| A14 | kept | probes: an action on an old prefix is stale; full: never: a repeat got another answer (x59); ops: never: a repeat got another answer (x76) |
| A15 | kept | probes: with no quorum: ready 503, status and metrics 200, head 503 |
| A16 | kept | full: never: flushed and not stored (x209); audit: never: flushed and not stored (x278); ops: never: flushed and not stored (x260) |
| A17 | kept | probes: a wrong event is rejected alone |
| A18 | kept | probes: a producer made again stores its batch once, during failovers |
| A19 | kept | full: never: follow() differs from the decisions (x817); audit: never: follow() differs from the decisions (x1670); ops: never: follow() differs from the decisions (x716) |
| A20 | kept | probes: a producer made again stores its batch once, during failovers |
| A21 | kept | probes: unknown or repeated parameters get 400, but not at /metrics (x2) |
| A22 | kept | probes: ready is 200 with no token |
| A23 | kept | probes: 8 routes by 5 tokens follow the table of roles (x40) |
| A24 | kept | probes: it is OpenAPI 3.1 with routes (fields not compared) |
| A25 | kept | probes: filters, both ends of a time and backward paging match the whole list (x3) |
| A26 | kept | probes: samples and signals give what was just sent; full: never: a count of outcomes fell or is too high (x3540); audit: never: a count of outcomes fell or is too high (x5280) |
| A27 | kept | probes: under another generation a hold passes, other orders get 409 (x3) |
| A28 | kept | probes: a release with no, an old or a future prefix is stale (x3) |
| A29 | kept | probes: over-long producer, reason and expiry get 400 (x3) |
| A30 | not exercised | no job that ended stages it |
| A31 | not exercised | no job that ended stages it |
| A32 | kept | probes: 0 for an undeclared series; NaN in columns is refused |
| K1 | kept | probes: 429 is tried again once void, 400 fails; monkey: no action runs twice (x149); ops: never: sent or run twice (x497) |
| K2 | kept | ops: never: an action never ended (x497); full: never: an action never ended (x566); audit: never: an action never ended (x1190) |
| K3 | kept | probes: 429 is tried again once void, 400 fails; ops: never: an action's state is untrue (x497); full: never: an action's state is untrue (x566) |
| K4 | kept | probes: void after 202 is unknown, pages and blocks |
| K5 | kept | ops: never: overlap at the target (x265); full: never: overlap at the target (x290); audit: never: overlap at the target (x548) |
| K6 | kept | probes: the action runs once after the setting is put right; full: never: sent to another actuator (x576); audit: never: settled at another actuator (x1228) |
| K7 | kept | probes: once set it runs there, with its login |
| K8 | kept | probes: an actuator that takes no connection pages, while other kinds run |
| K9 | kept | probes: a redirect is not followed |
| K10 | kept | kubernetes_soak: PASS: 10 actions, each with the effect that its state says |
| K11 | kept | kubernetes_soak: PASS: 10 actions, each with the effect that its state says |
| K12 | kept | kubernetes_soak: PASS: 10 actions, each with the effect that its state says |
| K13 | kept | kubernetes_soak: PASS: 10 actions, each with the effect that its state says |
| K14 | not exercised | no job that ended stages it |
| K15 | not exercised | no job that ended stages it |
| K16 | not exercised | no job that ended stages it |
| K17 | not exercised | no job that ended stages it |
| K18 | kept | kubernetes_soak: PASS: 10 actions, each with the effect that its state says |
| K19 | not exercised | no job that ended stages it |
| K20 | not exercised | no job that ended stages it |
| K21 | kept | probes: a page is sent until it is taken |
| K22 | kept | full: never: a receiver missed a page; audit: never: a receiver missed a page (x6) |
| K23 | kept | ops: never: a failure did not page (x3); full: never: a failure did not page (x6); audit: never: a failure did not page (x11) |
| K24 | kept | probes: failures page as a machine's trouble |
| K25 | kept | probes: an actuator that takes no connection pages, while other kinds run; full: never: sent to another actuator (x576); audit: never: sent to another actuator (x1225) |
| K26 | kept | probes: no password, path, routing key or token in output, answers or the log; full: never: a path is in an answer (x235); audit: never: a path is in an answer (x353) |
| K27 | kept | probes: overruled casts a veto, and a blocked note pages |
| K28 | kept | probes: a host that moves under the hold has its action aborted through settle |
| K29 | kept | probes: execute has Galewatch-Expires (the stop's list is not checked) |
| K30 | not exercised | no job that ended stages it |
| K31 | kept | effect_soak: PASS: 85 actions, 9 with a later attempt, 5 faults, 0 wrong [] |
| K32 | kept | effect_soak: PASS: 85 actions, 9 with a later attempt, 5 faults, 0 wrong [] |
| K33 | kept | effect_soak: PASS: 85 actions, 9 with a later attempt, 5 faults, 0 wrong [] |
| K34 | not exercised | no job that ended stages it |
| K35 | not exercised | no job that ended stages it |
| K36 | not exercised | no job that ended stages it |
| K37 | not exercised | no job that ended stages it |
| K38 | not exercised | no job that ended stages it |
| F1 | kept | probes: the inventory follows a file |
| F2 | kept | probes: unsetting the source keeps the inventory (edits being undone is not tried) |
| F3 | kept | kubernetes_soak: PASS: 10 actions, each with the effect that its state says |
| F4 | not exercised | no job that ended stages it |
| F5 | kept | kubernetes_soak: PASS: 10 actions, each with the effect that its state says |
| F6 | not exercised | no job that ended stages it |
| F7 | not exercised | no job that ended stages it |
| F8 | not exercised | no job that ended stages it |
| F9 | kept | probes: a list that lacks over a quarter removes nothing, and pages |
| F10 | kept | probes: another follows once the follower dies |
| F11 | not exercised | no job that ended stages it |
| F12 | kept | lone_database_passes_for_a_pool: PASS: the database has 1 ready pods; decisions [('blocked', 'last_host')]; pages []. The README admits 2323 |
| F13 | not exercised | no job that ended stages it |
| F14 | kept | mapped_node_conditions_reach_no_signal: PASS: discovery stored 20 samples, {'last_heard': {'node_ready': 1799539202.9085178}}, 1 actions ran, pages: [ |
| F15 | not exercised | no job that ended stages it |
| F16 | not exercised | no job that ended stages it |
| F17 | not exercised | no job that ended stages it |
| F18 | not exercised | no job that ended stages it |
| F19 | not exercised | no job that ended stages it |
| F20 | not exercised | no job that ended stages it |
| F21 | not exercised | no job that ended stages it |
| X1 | kept | probes: a repeat runs nothing; arguments stay as written; effect_soak: PASS: 85 actions, 9 with a later attempt, 5 faults, 0 wrong [] |
| X2 | kept | probes: a repeat runs nothing; arguments stay as written |
| X3 | kept | probes: a placeholder inside an element is refused |
| X4 | kept | probes: a wrong password gets 401 |
| X5 | kept | probes: an undeclared kind, a failed allow and a leading dash get 422 |
| X6 | kept | probes: an undeclared kind, a failed allow and a leading dash get 422 |
| X7 | kept | probes: a void attempt and a low fence get 409 after a restart |
| X8 | not exercised | no job that ended stages it |
| X9 | kept | probes: a failing exit settles failed, with its output |
| X10 | kept | probes: an abort ends the command |
| X11 | kept | probes: after SIGKILL an attempt is unknown and not run again |
| X12 | kept | probes: a second runner does not start |
| X13 | kept | probes: SIGHUP keeps the old file if the new is wrong, and else rereads |
| X14 | kept | probes: SIGTERM ends an idle runner with 0 |
| X15 | not exercised | no job that ended stages it |
| X16 | kept | empty_runner_runs_a_command_twice: PASS: it ran once, and is unknown |
| X17 | not exercised | no job that ended stages it |
| Y1 | kept | probes: a page goes, with labels, only where it matches, beside a receiver that is down; full: never: a receiver got what it does not match (x9); audit: never: a receiver got what it does not match (x14) |
| Y2 | kept | probes: Slack gets a notice's text; effect_soak: PASS: 85 actions, 9 with a later attempt, 5 faults, 0 wrong []; full: never: a notice is missing or untrue (x544) |
| Y3 | kept | probes: no password, path, routing key or token in output, answers or the log; full: never: a path is in an answer (x235); audit: never: a path is in an answer (x353) |
| Y4 | kept | probes: the pager gets every page, with no labels |
| Y5 | kept | probes: a page goes, with labels, only where it matches, beside a receiver that is down; full: never: a notice's labels or link (x756); audit: never: a notice's labels or link (x1739) |
| Y6 | kept | page_names_a_target_that_recovered: PASS: the newest page is 'drain_host of h1 is blocked: h1 is protected, so only a person may act on it' {'rule |
| Y7 | kept | probes: a changed receiver gets standing pages |
| Y8 | kept | full: never: a notice's labels or link (x756); audit: never: a notice's labels or link (x1739) |
| Y9 | kept | probes: Slack gets a notice's text |
| Y10 | kept | probes: PagerDuty gets a trigger and then a resolve. The README admits 2455 |
| Y11 | kept | full: never: a receiver missed a page; audit: never: a receiver missed a page (x6) |
| Y12 | kept | probes: a page goes, with labels, only where it matches, beside a receiver that is down; full: never: a notice's labels or link (x756); audit: never: a notice's labels or link (x1739) |
| Y13 | kept | probes: a page is sent until it is taken; full: never: a notice is missing or untrue (x544); audit: never: a notice is missing or untrue (x1168) |
| Y14 | not exercised | no job that ended stages it |
| Y15 | kept | probes: a receiver that takes nothing is a trouble |
| S1 | broken | snapshots_lose_a_stop_and_act: known issue 109: FAIL: under an acknowledged stop that nobody lifted, it ran ['drain_host h1']; pages ['away']. The README admits 109 |
| S2 | kept | probes: that stop holds, for people too. The README admits 134 |
| S3 | kept | probes: stop --local with no quorum exits 1, and is logged after a restart |
| S4 | kept | probes: a release with no, an old or a future prefix is stale (x3); full: never: a read is not of the last answered change (x3880); audit: never: a read is not of the last answered change (x5680). The README admits 138 |
| S5 | broken | audit: never: a needed action was lost: roll92 130.1 [] |
| S6 | kept | probes: leaving shadow decides again; full: never: an action's state is untrue (x566); ops: never: an action's state is untrue (x497) |
| S7 | kept | probes: approved runs; an expired one pages unapproved and is not retried; full: never: ran against its mode (x15); ops: never: ran against its mode (x19) |
| S8 | kept | probes: a recovery, a look-alike and timeout_s each abort, and it pages |
| S9 | kept | probes: release --kind ends the veto; full: never: taken again after a cancel; audit: never: taken again after a cancel (x2) |
| S10 | kept | probes: a hold-down binds people unless overridden; full: never: the agent undid a person's action (x393); ops: never: the agent undid a person's action (x429) |
| S11 | kept | probes: resolve frees it |
| S12 | kept | probes: 8 routes by 5 tokens follow the table of roles (x40) |
| S13 | kept | probes: a revoked token's late body gives no order; full: never: a token (x719); audit: never: a token (x789) |
| S14 | kept | probes: no password, path, routing key or token in output, answers or the log; full: never: a path is in an answer (x235); audit: never: a path is in an answer (x353) |
| S15 | not exercised | no job that ended stages it |
| S16 | not exercised | no job that ended stages it |
| S17 | kept | probes: a release with no, an old or a future prefix is stale (x3) |
| S18 | kept | probes: under another generation a hold passes, other orders get 409 (x3) |
| S19 | kept | probes: a host that moves under the hold has its action aborted through settle; full: never: acted under a timed hold (x20); audit: never: acted under a timed hold (x41) |
| S20 | kept | full: never: a timed hold is not listed (x2545); audit: never: a timed hold is not listed (x4952). The README admits 2035 |
| S21 | kept | probes: the last hold's release frees it; monkey: every listed hold can be released |
| S22 | kept | probes: going live runs the waiting action |
| S23 | kept | probes: with its actuator unset a kind is not run, and shows lacks |
| S24 | kept | probes: act merges with a pending action, approves it, and runs nothing twice |
| S25 | kept | probes: a veto outlasts a timed hold, a guard, and edits of policy and inventory |
| S26 | kept | probes: retracting that run restores the veto |
| S27 | kept | probes: an ended action cannot be cancelled |
| S28 | kept | probes: 8 routes by 5 tokens follow the table of roles (x40) |
| S29 | kept | probes: a token expires and stays listed |
| S30 | not exercised | no job that ended stages it |
| S31 | kept | page_names_a_target_that_recovered: PASS: the newest page is 'drain_host of h1 is blocked: h1 is protected, so only a person may act on it' {'rule; full: never: no page for a last step that did not help (x3); audit: never: no page for a last step that did not help (x12) |
| S32 | kept | probes: a freeze blocks for 65 s and pages nobody |
| S33 | not exercised | no job that ended stages it |
| S34 | kept | probes: silence while firing pages lost and silent under |
| S35 | not exercised | no job that ended stages it |
| C1 | not exercised | no job that ended stages it |
| C2 | kept | probes: status exits 1 with no quorum |
| C3 | kept | probes: why gives one vote a replica; full: never: refused, or another decision (x503); audit: never: refused, or another decision (x850) |
| C4 | kept | full: never: an action's state is untrue (x566); monkey: done ran, cancelled and shadow did not (x149); audit: never: an action's state is untrue (x1190) |
| C5 | not exercised | no job that ended stages it |
| C6 | not exercised | no job that ended stages it |
| C7 | kept | probes: every machine gives its metrics, divergence among them (x5) |
| C8 | not exercised | no job that ended stages it |
| C9 | kept | probes: decisions --target --json filters, with states |
| C10 | kept | full: never: a count of outcomes fell or is too high (x3540); audit: never: a count of outcomes fell or is too high (x5280) |
| C11 | kept | probes: why TARGET gives look_alike, held, in_force, not_selected (x3) |
| C12 | kept | probes: status, with client.json alone, shows the machines |
| C13 | not exercised | no job that ended stages it |
| C14 | not exercised | no job that ended stages it |
| C15 | kept | probes: doctor exits 1 for a signal that never came and an expired token |
| C16 | kept | probes: doctor exits 1 for a signal that never came and an expired token |
| C17 | not exercised | no job that ended stages it |
| C18 | not exercised | no job that ended stages it |
| O1 | not exercised | no job that ended stages it |
| O2 | not exercised | no job that ended stages it |
| O3 | kept | full: never: not ready after a fault (x4); monkey: ready within 60 s of a fault (x6); ops: never: not ready after a fault (x8) |
| O4 | kept | audit: never: SIGTERM gave another status than 0 (x11) |
| O5 | not exercised | no job that ended stages it |
| O6 | kept | ops: machine remove under load, with a fault beside it |
| O7 | kept | ops: machine replace under load, with a fault beside it |
| O8 | not exercised | no job that ended stages it |
| O9 | kept | ops: a running member's backup recovered: same log and decisions, stopped, nothing sent again |
| O10 | kept | ops: a running member's backup recovered: same log and decisions, stopped, nothing sent again |
| O11 | kept | ops: a running member's backup recovered: same log and decisions, stopped, nothing sent again |
| O12 | not exercised | no job that ended stages it |
| O13 | not exercised | no job that ended stages it. The README admits 2131 |
| O14 | not exercised | no job that ended stages it |
| O15 | kept | archive_outage_strips_labels_from_recent_events: PASS: no read gave another event |
| O16 | kept | archive_outage_strips_labels_from_recent_events: PASS: no read gave another event; archive_move_drops_recovered_segments: PASS: position 58 read (200, 'keep me') before the move, and reads (200, 'keep me') after it, at 5 machines |
| O17 | not exercised | no job that ended stages it |
| O18 | not exercised | no job that ended stages it |
| O19 | kept | retention_strips_labels_from_kept_events: PASS: the log starts at 11121; 0 of 10 reads of samples that are 55 minutes old differ. |
| O20 | kept | recovered_log_starts_at_expired_segment: PASS: the log reads from its first kept position, also after a move |
| O21 | not exercised | no job that ended stages it |
| O22 | not exercised | no job that ended stages it |
| O23 | kept | probes: status lists the parts and workers that --processes asked for |
| O24 | not exercised | no job that ended stages it |
| O25 | not exercised | no job that ended stages it |
| O26 | not exercised | no job that ended stages it |
| O27 | kept | audit: never: something expired early, or a generation began (x356) |
| O28 | kept | probes: output is JSON Lines with its fields (a blocked reader is not tried) |
| O29 | not exercised | no job that ended stages it |
| O30 | not exercised | no job that ended stages it |
| O31 | not exercised | no job that ended stages it |
| O32 | not exercised | no job that ended stages it |
| O33 | not exercised | no job that ended stages it |
| U1 | kept | ops: rolling upgrade from 0.8.0 under load, with the whole record checked (older releases not tried) |
| U2 | kept | ops: rolling upgrade from 0.8.0 under load, with the whole record checked (older releases not tried) |
| U3 | kept | ops: rolling upgrade from 0.8.0 under load, with the whole record checked (older releases not tried) |
| U4 | kept | ops: rolling upgrade from 0.8.0 under load, with the whole record checked (older releases not tried). The README admits 2084 |
| U5 | not exercised | no job that ended stages it |
| U6 | not exercised | no job that ended stages it |
| U7 | not exercised | no job that ended stages it |
| U8 | not exercised | no job that ended stages it |
| U9 | not exercised | no job that ended stages it |
| U10 | not exercised | no job that ended stages it |
| U11 | not exercised | no job that ended stages it |
| U12 | not exercised | no job that ended stages it |
| U13 | not exercised | no job that ended stages it |
| U14 | not exercised | no job that ended stages it |
| U15 | not exercised | no job that ended stages it |
| M1 | not exercised | no job that ended stages it |
| M2 | not exercised | no job that ended stages it |
| M3 | kept | probes: the key goes to the model, and to no output or page |
| M4 | not exercised | no job that ended stages it |
| M5 | kept | probes: a failing model abstains, and the need escalates and pages |
| M6 | kept | probes: failures page as a machine's trouble |
| M7 | kept | probes: an escalated need is taken up again |
| M8 | not exercised | no job that ended stages it |
| M9 | not exercised | no job that ended stages it |
| W1 | kept | probes: a sound JSON policy passes with no cluster |
| W2 | kept | probes: only the host that meets all matchers is acted on |
| W3 | kept | probes: an undo follows its action out of the selection |
| W4 | kept | probes: where picks a metric's series |
| W5 | kept | probes: a _total with no rate is refused |
| W6 | kept | probes: a flat counter clears |
| W7 | kept | probes: a rising counter fires; a large flat one, and its reset, do not |
| W8 | not exercised | no job that ended stages it |
| W9 | kept | probes: three matches fire; one resent line does not |
| W10 | not exercised | no job that ended stages it |
| W11 | not exercised | no job that ended stages it |
| W12 | kept | any_undrains_while_a_query_fails: PASS: h1 stayed drained: {'raid_degraded': 'never', 'kernel_broken': 'clear', 'faulty': 'unknown'} |
| W13 | not exercised | no job that ended stages it |
| W14 | kept | probes: a run must span for_s |
| W15 | kept | probes: 3 of 6 fires, 3 of 9 does not |
| W16 | kept | probes: a new label brings the other threshold |
| W17 | kept | probes: one silent host is acted on after silent_for_s. The README admits 2402 |
| W18 | kept | probes: any is clear only when all are; any_undrains_while_a_query_fails: PASS: h1 stayed drained: {'raid_degraded': 'never', 'kernel_broken': 'clear', 'faulty': 'unknown'} |
| W19 | kept | probes: an undo waits for another cause |
| W20 | kept | probes: a person's undo does not wait, and the other kind pages back in service |
| W21 | kept | probes: and lifts after lifts_after_s |
| W22 | kept | probes: an open window lets it run |
| W23 | kept | closed_window_leaves_approval_pending: PASS: the reboot waited for the freeze, and was offered afterwards |
| W24 | kept | probes: repeated after being judged, then a rate blocks and pages |
| W25 | kept | full: never: past a timed budget (x15); audit: never: past a timed budget (x18) |
| W26 | kept | probes: a step is judged, and the next follows; full: never: an outcome is untrue or missing (x110); audit: never: an outcome is untrue or missing (x211). The README admits 2441 |
| W27 | kept | probes: no step repeats across an edit; none follows a refused or held one; full: never: an aborted action's outcome (x3); audit: never: an aborted action's outcome (x3) |
| W28 | kept | probes: repeated after being judged, then a rate blocks and pages; full: never: repeated before it was judged (x4); audit: never: repeated before it was judged (x8) |
| W29 | kept | probes: no step repeats across an edit; none follows a refused or held one; full: never: the next step was late (x40); audit: never: the next step was late (x74) |
| W30 | kept | probes: a cycle and a fork are refused (x2) |
| W31 | kept | probes: no step repeats across an edit; none follows a refused or held one; full: never: a step came twice in an episode (x9); audit: never: a step came twice in an episode (x23) |
| W32 | kept | probes: the last step, and a refused one, page no better; audit: never: no page for a last step that did not help (x12); full: never: no page for a last step that did not help (x3) |
| W33 | kept | probes: each label value is its own need; full: never: its own series did not fire (x87); audit: never: its own series did not fire (x160) |
| W34 | kept | probes: two premises must fire on the same device |
| W35 | kept | probes: an undo has its own parameters and series |
| W36 | kept | probes: a series without the label pages and is not acted on |
| W37 | kept | probes: a veto covers only its own values |
| W38 | kept | full: never: its own series did not fire (x30); audit: never: its own series did not fire (x59) |
| W39 | kept | crash_loop_delete_is_judged_helped: PASS: the deletion was judged unknown |
| W40 | kept | probes: policy test names the target that is treated differently |
| W41 | kept | policy_test_replays_an_old_query: PASS: the test is right, or says that it cannot tell |
| W42 | not exercised | no job that ended stages it |
| W43 | not exercised | no job that ended stages it |
| W44 | not exercised | no job that ended stages it |

## Jobs

| job | result | time | last line |
|---|---|---|---|
| probes | FAILED | 216 s, load 65 | FAIL: broken: R10 |
| full | passed | 181 s, load 75 | PASS: no promise was broken |
| audit | FAILED | 206 s, load 43 | FAIL: broken: B11 B5 B7 D16 D2 S5 |
| ops | passed | 203 s, load 43 | PASS: no promise was broken |
| monkey | passed | 98 s, load 43 | PASS: 11 kinds of check held |
| kubernetes_soak | passed | 88 s, load 42 | PASS: 10 actions, each with the effect that its state says |
| effect_soak | passed | 88 s, load 46 | PASS: 85 actions, 9 with a later attempt, 5 faults, 0 wrong [] |
| sender_soak | passed | 32 s, load 47 | PASS: 18,957 events checked, 0 wrong |
| rollback_waits_for_a_slow_scrape | FAILED (known issue 232) | 43 s, load 49 | FAIL: the rollback took 26 s, at a load average of 49; pages ['escalated rollback_deploy'] |
| hotfix_blamed_before_it_arrives | FAILED (known issue 229) | 20 s, load 49 | FAIL: rolled back: {'from': 'v2', 'to': 'v1'} |
| snapshots_lose_a_stop_and_act | FAILED (known issue 109) | 25 s, load 49 | FAIL: under an acknowledged stop that nobody lifted, it ran ['drain_host h1']; pages ['away'] |
| retention_strips_labels_from_kept_events | passed | 40 s, load 42 | PASS: the log starts at 11121; 0 of 10 reads of samples that are 55 minutes old differ. |
| recovered_log_starts_at_expired_segment | passed | 60 s, load 33 | PASS: the log reads from its first kept position, also after a move |
| archive_outage_strips_labels_from_recent_events | passed | 24 s, load 37 | PASS: no read gave another event |
| any_undrains_while_a_query_fails | passed | 33 s, load 32 | PASS: h1 stayed drained: {'raid_degraded': 'never', 'kernel_broken': 'clear', 'faulty': 'unknown'} |
| archive_move_drops_recovered_segments | passed | 67 s, load 28 | PASS: position 58 read (200, 'keep me') before the move, and reads (200, 'keep me') after it, at 5 machines |
| full_batch_loses_its_labels | passed | 7 s, load 31 | PASS: of 16,384 acknowledged events, these have no labels: {'oom': 0, 'hw_errors': 0}. Ran: [('restart_unit', 'box1', {'unit': 'db.service'})]. Pages: [] |
| crash_loop_delete_is_judged_helped | passed | 47 s, load 28 | PASS: the deletion was judged unknown |
| page_names_a_target_that_recovered | passed | 39 s, load 31 | PASS: the newest page is 'drain_host of h1 is blocked: h1 is protected, so only a person may act on it' {'rule': 'protected', 'target': 'h1'} |
| policy_test_replays_an_old_query | passed | 30 s, load 31 | PASS: the test is right, or says that it cannot tell |
| empty_runner_runs_a_command_twice | passed | 43 s, load 32 | PASS: it ran once, and is unknown |
| mapped_node_conditions_reach_no_signal | passed | 16 s, load 33 | PASS: discovery stored 20 samples, {'last_heard': {'node_ready': 1799539202.9085178}}, 1 actions ran, pages: [] |
| lone_database_passes_for_a_pool | passed | 42 s, load 32 | PASS: the database has 1 ready pods; decisions [('blocked', 'last_host')]; pages [] |
| sliced_workers_keep_a_resolved_look_alike | passed | 38 s, load 30 | PASS: ran ['drain_host h5']; decisions, with their rules and numbers of votes: [('act', None, 2)]; pages ['blind error_rate'] |
| second_exporter_undrains_faulty_host | passed | 38 s, load 42 | PASS: h1 stayed drained |
| own_undo_lifts_another_throttle | not reached | | |
| closed_window_leaves_approval_pending | passed | 138 s, load 31 | PASS: the reboot waited for the freeze, and was offered afterwards |
| rotate_revokes_a_created_token | not reached | | |
| one_scrape_answers_three_queries | not reached | | |
| settle_goes_with_another_actuators_login | not reached | | |

## Scenes that were not staged

None.

## Errors and tracebacks in the machines' output

"failed on entries" with no traceback follows a SIGKILL of a gate's part by the job itself. The runner's "nothing was reloaded" is staged.

- probes: 1 x runner: nothing was reloaded:  while parsing a flow sequence
