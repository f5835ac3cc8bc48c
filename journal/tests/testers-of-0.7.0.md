# Model-run testers of 0.7.0, and their leads

Three testers began on 0.6.0, and others then tried each group of fixes on real processes. Their finds are the bugs from 301 on.
This is the record of that time. [A later entry](../admitted-failures.md#leads-from-the-testers-of-070) says what became of the gravest leads that had no number.

## One record against every promise

Five runs of 0.6.0, on 5 to 12 machines with 114 faults. The ids are those of the list of promises that the testers were given, and the numbers are bugs. The known bugs' own scripts were not run.

| verdict | promises |
|---|---|
| Broken | B5, D16, R13, K23 (321); B7 (302, 318); B11, K3, K8 (303); D2 (302, 303, 321); K2, S1 (302); S8 (302, 318); L15 (317, 323); S4 (317); K21 (319); K24 (320); D4, D9, D14 (322); D20 (323); A5, C3 (329) |
| Kept | B1 B2 B3 B4 B9 B10 B12; L1 L2 (kills and wipes only) L3 L4 L7 L11 (time never fell) L13 (seals lost) L14 (all machines read alike); D1 D3 D5 D6 (two machines) D8 D10 (rack) D13 D17 D18; R1 R3 R4 R5; T1 (/v1/events) T2 T16 T18 (facts); A1 A2 A3 A4 A9 A10 A12 A14 A16 A19; K1 K4 K5 K6 (new credentials only) K22 (resolves only); S2 S5 S6 S7 S9 S10 S11 S13; O2 (needs were decided as groups moved) O3 O4 (exit status) |
| Not exercised, or not checked | B6 B8 B13; L5 L6 (their faults ran, their timings were not checked) L8 L9 L10 L12 L16; D7 D11 D12 D15 D19 D21 D22 D23; R2 R6 to R12 R14 R15; T3 to T15 T17 T19 T20; A6 A7 A8 A11 A13 A15 A17 A18 A20; K7 K9 to K20; all F; S3 S12 S14 S15; C1 C2 C5 to C8; O1 O5 to O18; all U; all M |

## Leads that were not followed

Most are from reading only, and later fixes may have removed some.

### The core

- A `blocked: ` note is sent to the log once (executor/core.py:189, `last_note`). If that one append fails, `held up` should never page.
- A stop does not abort a blocking call in its first 10 s (executor/core.py, `executing_since`).
- `returned KIND` resolves by itself after an hour (arbiter/expiry.py), against the manual. It needs an hour's run.
- Past 4,096 resolved pages, the resolves still owed live only in executors' memory, so a restart of all of them should leave alerts firing for four hours.
- On a `more` page, a bad deploy loses `is_own_incident`, and may wait up to an hour to be told.
- With two workers in a zone, each change in the number of groups gives pages to other executors, and starts their Alertmanager repeats afresh.
- On ten machines only workers get actions and pages, so if the five added machines cannot reach the target or pager, the members never step in.
- A trouble that is raised with no pager is lost as in 319. `why` may show samples that were set aside.
- Not tried: a patch or policy that is set aside; and of the earlier leads, the ration of facts from new producers, slow S3 uploads, 65,536 producers, and the `stays_in_service` wake-up.

### Clients and connectors

- Under Prometheus discovery, a partial list that lacks under a quarter of the services removes them at once. That should free a last host for a drain, and lose their deploys, as in 316.
- A lagging URL's copy of a moved exporter's fact (`burn_in`) may come back as 306's samples do.
- OTLP's instrumentation scope is no part of a series, so two receivers' gauges of one name should mix.
- An empty `tokenFile` logs in as anonymous. Until the next probe (30 s), that 403 should fail an action that another machine could do (K8).
- A plugin's standard error, and a pager peer's answer, are quoted in troubles with little or no hiding of secrets.
- A webhook's `Retry-After` as a date is read as 0 (`actuators/http.py:102`).
- `inventory accept` takes the loss that stands now, not the one that was paged.
- Not run: a real Collector, the client over TLS, client certificates, `proxy-url`, impersonation, file and URL sources, and `variants` (the earlier tester ran 116).

### The operator's tools

- Branch w/versions (2b9490d, e699ac3; not on main when I stopped): 56 plain stories act the same after an upgrade as after a restart, but for one kind. A service lists its instances, v2 never reports, and v3 fails. 0.7.0 alone (2b9490d) had neither rolled back nor paged 20 s later, where the upgraded cluster went to v1. It may only be waiting for late samples. One random story (diff.py, seed 3, k0) missed a rollback only after the upgrade.
- After the fix of 314, each log process gained 5 descriptors in the second minute of the outage. Dropped S3 clients are not closed, and are now collected more rarely.
- log/archive/archive.py `_ask_former` takes a passing error for "not there". In a move of an upgraded archive, a plain name that one member's marker uses could then be left uncopied.
- A replacement cannot be cancelled, and now blocks the replacement of any other member.
- `machine renew` reads ca.pem before it would make a new one, so a folder without it may give a traceback.
- `unapproved drain_host` was delivered twice just after an upgrade (once, on 6bac3d1).
- 0.6.0 would log a halt note of 0.7.0 with its padding, if one goes back while halted.
- Not tried: a whole rotation, upgrades with Kubernetes or at the brief's size, limits by cgroup or RLIMIT_AS, and Object Lock.

### The fixes to the log and recovery

- Going back to 0.6.0 when a member holds a `segment_end` mark that it has not sealed (a power cut just then). 0.6.0 ends no segment there, so members' boundaries could differ for good.
- Steady time leaves out a pause of all five, so votes and prefixes from before a long freeze may pass for fresh (B3, D6).
- A member with an old ledger (full, or cut off) may archive into the former archive under the hashed name, after the move has copied only the plain one.
- `recover` from a machine's folder prefers its stale address for a name that was removed and added again. recovery/logged.py also takes `Enlist` and `Setting` records that the gate refused.
- `settings set` with a password and a read-only DIR may fail after the setting has taken effect.
- A replacement whose newcomer never comes cannot be cancelled, and now blocks replacing any other member.
- Not tried: pipelined numbered batches, claims that commit late, an interrupted founding.

### The fixes to the gateway

- Not run: a token revoked while a batch is in doubt; 0.6.0's client against this server; `why`; the console; models.
- 161 also changes 0.6.0's programs with no upgrade: a fact begun with `{by: alice}` and ended with `{by: bob}` now holds for good.
- `Producer(client, "fixed-name")`, restarted at seq 1 after over 64 batches, drops every batch with a plain `Rejected`, and hands none back. 0.6.0's `except BatchRejected` misses it.
- `Statements.turn` waits up to 10 s with a basis taken before it. Under patches that is outdated after 5 s, and as a frame takes its oldest basis, its neighbours fail too.
- `Connections.listen` with TLS raises if one of a name's addresses cannot be bound (`::1` with IPv6 off).
- `bounds.py` `_opened`: a load that hangs once is never tried again. Retry-After now has no cap, for a 503 too.
- `send_columns` refuses ts (T,1), series (H,), value (T,H), which 0.6.0 broadcast rightly.

### The fixes to orders and Kubernetes

- executor/view.py `confirm`: after a long catch-up it asks only for a newer stop, so a hold that was acknowledged during that wait is missed.
- owners.py `_is_being_drained`: a pod whose Node was deleted passes for a ready peer.
- expiry.py: renaming a kind and its timed budget's rule refunds the budget, since `Spent` matches by either old name.
- slots.py `_out_of_turn`: a new need is in no queue, so it can take freed room while older ones gather votes.
- throttle.py `_count` raises on a person's limit such as `1Ki`, which ends that round of tending for every action.
- rollback.py `_unblock`: an evicted pod that is stuck ending gives no `blocked` note, so nothing pages before the deadline.
- A host whose symptom returns after a half-done undrain is not drained again.

### The verdicts on versions, and discovery

- 150 remains across the upgrade: v2 failing, its pods replaced and the inventory at v3 on 0.6.0, upgrade, then v3's back-dated notice: v3->v2. Seen once each with versioned and unversioned pods; a restart of this release is right. No script.
- Failing v2 pods are removed, and their successors (a second patch) send one 0 and then errors: v2 is "Well", v3->v2. Seen on this release only; 0.6.0 not tried.
- Two of three failing v2 pods give way, in two patches, to unready ones: v3 was not rolled back in 40 s.
- A v2 whose ready pods never report delays v3's rollback by about two minutes (documented); 0.6.0 took 5 s.
- 371 probably also escapes a hold on the old id.
- Found right: 20 deploys in a row, a deploy after a rollback, and restarts or upgrades in mid-rollout otherwise.
- Not tried: a real Kubernetes or Prometheus, scaling in progress.py, address-only pods, alerts, recording rules, killing only the gates. No healthy hotfix was tested.

### The fixes to runs and facts

- An early fact in the waiting room is keyed by its signal, so a rename before its host joins loses it (early.py, follow_policy).
- An early deploy under a service's short name is lost (the journal admits it).
- A rename that changes `of` (instance to host) with no rows yet keeps only `heard`: a healthy disk then clears the host while the bad one rests between the thresholds (signal_changes.py, the else branch).
- Two facts merged into one: `found |= dict.fromkeys` overwrites the first one's doubts.
- retraction.py: `owes &= bool(base_proof_first)` runs for empty places and unrelated samples. After a retune has zeroed the proof, any retraction drops the debt.
- A debt that was carried through a silence may not be lifted by retracting only its firing range: `restart` re-dates the machine past `last_time`.
- Once the upgrade's UNLABELLED mark works, the first disk to report takes the debt, even a healthy one.
- A label that changes every second sample resets `strangers`: no run, and no `crowded` page.
- 359 should also hold for tenants' `launch`, since `has_ended` ignores `of`.
- Not tried at all: a fast clock put back, retractions after a rename, gates disagreeing after restarts.

### The fixes to causes and votes

All were followed. [What came of them](../leads-of-causes.md).

## A second group of testers

Three began on 8d92fd6, and three more tried the fixes that followed. Their finds are among the bugs from 391 on. The first three each lost about 25 minutes to an outage of their own.

### A record against every promise

One run on seven machines, with 24 overlapping faults, 11,360 requests and 916 actions, broke nothing. It used an earlier tester's recorder and checker. The broken promises come from separate scripts.

| verdict | promises |
|---|---|
| Broken | K8, B7 (407); D2 (407, 408); S5 (408); S1, S8 (409) |
| Kept | A1 to A5, A9 A10 A12 A14 A16 A19; B1 to B5, B9 to B11; C4; D1, D3 to D6, D8 D9 D10 (rack) D13 D14, D16 to D18; K1 to K3, K5 K23 (`failed`); L1 L2 (kills only) L3 L7 L11 L14; O3 O4; R1, R3 to R5; S4 S6 S7 S9 S10 S13; T1 T2 T16 |
| Not exercised, or not checked | Every other. No run was at the brief's size, or had halted gates, an entry set aside, or holds while gates lagged |

These held once each: a ten-machine upgrade from 0.6.0 that was given up and done again, an upgrade with Kubernetes actions under way, whole rotations, expired certificates, and a move to a SeaweedFS archive under Object Lock.

### Leads that were not followed

All are from reading only.

| part | lead |
|---|---|
| Gate | A claimed drain whose host leaves keeps its departure even if it is then cancelled: an hour of budget, and a false `returned` page |
| Gate | `resumed` is set only on a new term, so open slots may escalate at once after a pause of all five |
| Versions | `Verdict.calm_to` pools all rollback conditions, so a shadow kind's healthy latency may pay a failed version's proof |
| Versions | A policy edit judges all put-off verdicts in one step. Try it during a deploy of the whole fleet |
| Versions | A notice for a hosts-only service, dated 6 s back, once led to no rollback in 20 s |
| Evidence | Two partial retractions against a version's verdict, as in 394. An undo just after a deploy resets a host's condition |
| Evidence | An alert that is a fact ends on any resolve, even a failed scrape's. A family's hash has 13 bits. A series with its own tenant and namespace is charged to the namespace |
| Discovery | A host that is known by its address should lose its facts when it gets a name. `inventory accept` takes whatever partial list stands then |
| Gateway | `Statements._variants` never decays, so label churn may raise a fact's price for good. A pasted actuator URL of the form `/~HASH` is taken for a real path |
| Discovery | A new follower whose first list is partial may let every lacking pod go at once, as in 410 |
| Orders | An early abort may leave an unsent action claimed while its target is down. A kind that is added in one edit, with the old one dropped in the next, may inherit no budget |
| Reasoners | A Python reasoner's `SystemExit` is not an abstention |
| Log | A worker whose generation is in the future asks for a new one every 0.5 s |
| Machines | A worker that is added again at a new address should stay `unmet`. `machine rotate` waits for ever for a member that was replaced meanwhile |
| Upgrade | `marks_rollback` does not know 0.6.0's label. 0.6.0's actions in force have no `params`, so a person's same action may not merge |
| Archive | A move after a recovery from an older backup copies segments under both their names |

Nobody has tried on real processes: the fixes of 231, 344, 392, 393, 395, 398 to 400, 403, 407, 409, 411 to 414, 416 to 424 and from 426 on, beyond their own scripts; `galewatch backup`, a real Collector, the client over TLS, file and URL sources, limits on memory, or this release under 0.6.0's `rbac.yaml`.

## A third group of testers

One began on 767cdaa, and two on 9481438 or later. Others tried the fixes. Their finds are among the bugs from 445 on. Two more were started, and ran nothing, because of an outage of their own.

### A record against every promise

Three recorded runs broke nothing: ten machines with 36 overlapping faults, five with 41 faults of their disks, and the brief's size with a storm and five faults (at 9d4cbcb). They used an
earlier tester's recorder and checker. The broken promises come from separate scripts, and are fixed.

| verdict | promises |
|---|---|
| Broken | S3 (445, 446); S4 (446); S1, S8 (448); D16 (449); D10 (450); S5, S9, D2 (451) |
| Kept, some only in part | B1 to B5, B7, B9 to B12; L1 to L3, L7 to L15; D1, D3 to D6, D8 D9 D11, D13 to D15, D17 to D21; R1 to R8, R10, R12 to R15; T1 T2 T16; A1 to A5, A9 A10 A12 A14 A16 A19; K1 to K3, K5 K23 K24; S2 S6 S7, S10 to S13; C4; O2 to O4 |
| Not exercised, or not checked | Every other |

These held once each: a real Collector over TLS in 14 encodings, the client over TLS through faults, 77 rounds of edits to a file source, nine kinds of Kubernetes credentials, 1,500 pages to two Alertmanagers,
17 backups under load, and upgrades that were rolling, cut short, given up or on full disks.

### Leads that were not followed

| part | seen |
|---|---|
| Budgets | A timed budget counts targets. With no hold-down or rate, two hosts were rebooted 30 times in 45 s under "2 in 20 s" |
| Versions | Since 229's fix, a service that lists only hosts, is deployed in place and then gains silent hosts is paged, and not rolled back |
| Versions | In one process: a notice of v2, an inventory that shows v3 for 4 s, and a rollback to v3 (`tests/check/test_heirs.py`). Real processes paged |
| Checks | In dense scripts in one process, the checker finds seven or more throttles late or missed. It was not traced |
| Leader | With six senders that each wait for their answer, a leader on 8 Mbit/s stays, and half is stored |
| Machines | A running `machine rotate` waits for ever for a machine that is replaced meanwhile. `backup` that gets SIGTERM leaves a folder that refuses the next |
| Pages | With all five gates paused for 75 s, no `gate_down` page came |
| Discovery | A slow credential plugin stalls it at each login |

| part | from reading |
|---|---|
| Stops | With every gate down, a stop aborts nothing until they return. On full disks a failing append stops Alertmanager's repeats. A halted machine pages for nothing |
| Budgets | Ready and unready hosts wait in separate queues. A host that leaves in mid-undrain keeps its place. A dismissed need that is queued loses the date of its dismissal |
| Permits | A change of actuator or policy during an executor's wait for its gate is not seen |
| Webhook | A 200 or 202 whose body is cut short counts as no answer, so a later void allows another attempt |
| Kubernetes | A restarting API server may answer 403 until its roles have loaded. A name that is moved to another cluster is not noticed |
| Pages | Resolves that are owed to a peer that is down live in memory. A former Alertmanager gets none |
| Reasoners | Calls that swallow their cancellation can hold every turn, with no page. A load that hangs is never tried again |
| Telemetry | The scope of an OTLP log record does not tell series apart |
| Log | The check at a start declines results and renewals too, for 5 s of the 6 that a claimant has |

Nobody has tried: upgrades with Kubernetes or discovery on this code, S3 archives under faults, limits on memory, Alertmanager as a sender under faults, or a Prometheus restart in a blue and green deploy.

## A fourth group of testers

Three began on 52d89c8, and four more tried the fixes that followed. Their finds are the bugs from 482 on. Five of those came from fixes: 494, 496, 497, 501 and 503. The number 500 was a part of 493.

The demo ran from a fresh clone, from a wheel and from a git URL. These held once each: upgrades with Kubernetes from 0.6.0 and 0.5.0 that were killed in mid-rollback, 470 subjects through rolling upgrades,
a move of an S3 archive with 12% faulty calls, whole rotations, 94 actions under budgets with a flapping source and five leader kills, and about 1,000 cancelled sends through two outages.

### The record after the last fix

One of these testers wrote the recorder and its checker, and ran them eight times with 119 faults, which found 487 and 489. The tester who was to repeat that on the final code ran nothing,
so the developer ran them, unchanged, at 5ab553c and at loads of 16 to 35. The checker still excuses a missing generation header on a 503 and on `/metrics`.

| run | faults | result |
|---|---|---|
| The brief's size, with a storm: 10.5 million positions, 1,171 actions | 6: pauses, two kills, lag, and limits on descriptors and memory | The slowest need took 3.0 s. One alarm |
| Seven machines, every route, a target that cannot settle | 12 of processes and links | No alarm |
| Five machines on their own file systems | 25 of disks | No alarm |
| A restore while a worker runs on, twice | | No call to the target, and the right generation |

The alarm, under C4, K3 and S6, was a drain whose `finished` lay 0.5 s before its target had done. All five machines were paused from 0.5 s before that end until 8 s after it, and the target answers only once it has done.
The result is the last entry before log time caught up. So the state was true, and its date was 8.5 s early. The checker was not changed, and that run fails it.

| verdict | promises |
|---|---|
| Kept, some only in part | B1 to B7, B9 to B11; L1 to L5, L7, L11, L14; D1 to D6, D8 to D10, D13, D14, D16 to D18; R1, R3 to R5; T1 to T20; A1 to A20; K1 to K3, K5 to K7, K23; S1 to S7, S9, S10, S13, S14; C2 to C4, C7; O3, O4, O11 |
| Broken | None in these runs, but for that date. The README's known issues break several, and were not staged here |
| Not exercised | B8, B12, B13; L6, L8 to L10, L12, L13, L15, L16; D7, D11, D12, D15, D19 to D23; R2, R6 to R15; K4, K8 to K22, K24; F1 to F11; S8, S11, S12, S15; C1, C5, C6, C8; O1, O2, O5 to O10, O12 to O18; U1 to U9; M1 to M8 |

### Leads that were not followed

| part | seen |
|---|---|
| Machines | `machine rotate` waits for a machine that has been removed, until it is run again. Two machines that were killed in a storm took 44 s to be ready, at a load of 77 |
| Kubernetes | A starting API server answered 403 for 0.14 s. An action that met it would fail for good |
| Gateways | With no free descriptor, the console's page fails |

| part | from reading |
|---|---|
| Archive | During a move, a 403 from the former archive passes for a missing segment, and its sighting is never read |
| Pages | A step of the clocks within one term may not page `away`. Elections may put off `gate_silent`. A drill that is stopped may resolve the original's alerts |
| Orders | A setting that the gateway refuses leaves no receipt, so a late copy can apply after an edit |
| Alerts | A look-alike whose last notification is a late firing holds with no page |
| Telemetry | An OTLP log record with no time is dated at each arrival, so retries may make a run |
| Client | A 200 whose body does not parse may have its batch stored twice |
| Upgrades | A service that is split by namespace loses its deploys and known bad versions. A scope that goes from bad to between the thresholds does not inherit its debt |

Nobody has tried: `recover` with Kubernetes or S3, a rolling upgrade with Kubernetes, a cgroup's limit on memory, or Alertmanagers under kills.
