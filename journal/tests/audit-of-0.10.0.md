# The audit of 0.10.0

A model-run tester that wrote none of the code listed the promises, recorded what clients, the actuator and the pagers saw while machines failed under load, and checked those records. All runs are of `fc02725d`.

**Of 483 promises, 256 were kept, 6 were broken and 221 were not exercised.** No record shows a lost entry, a repeated or wrong action, a conflict, or a read that went backwards. Five of the six are lateness on a starved host, and one is a missing page.

The host had 32 cores, and other work kept its load average between 107 and 368. So no figure of speed is judged, and nothing ran at the benchmark's size. The limits in `docs/guarantees.md` and the other open bugs were not staged, so "kept" does not deny them.

## Runs

The first eight runs were judged by the audit's own checkers, which import nothing of Galewatch. Their fleets have a few thousand hosts and a few hundred services. Clients send evidence, patches, policy edits and orders, resend old requests, and read from every machine.
The first six also mix three sites, incidents, a team's token, `wait_for`, pools and shadows with that. They add short stories in which an action must not come, most of them followed by a control in which it must.

| Run | Machines, layout | Faults | Requests | Decisions | Load | Result |
|---|---|---|---|---|---|---|
| two | 5, `shards=2,deciders=2` | 4: a paused dealer, a cut link, a stuttering log, two machines cut off | 11,627 | 3,050 | 275–347 | Needs waited up to 16.3 s. Twice unready for 120 s. R13 |
| two again | The same, with fewer orders and reads | 13: kills and pauses of parts and machines, a wipe, no majority, all killed twice | 10,182 | 1,896 | 125–251 | No acknowledgement for 19.5 s after all were killed |
| one | 5, `shards=2,deciders=1` | 15, of those kinds | 12,510 | 2,514 | 213–300 | One need waited 15.6 s, as two members' gates were killed. R13 |
| ten | 10, `shards=2,deciders=2` | 7: the leader lost for good and healed, kills, pauses, cut links, all killed | 27,918 | 2,433 | 275–347 | No acknowledgement for 29.5 s after all were killed. R13 |
| mixed | 5, with 0 to 3 shards and 1 to 3 deciders | 12, two at a time | 8,454 | 1,401 | 136–249 | R13 |
| plain | 5, undivided, reasoner's p99 8 s | 16: also two wiped, one-way cuts, three killed, all paused | 15,006 | 2,901 | 179–262 | R13. No need waited over 3.7 s |
| upgrade | 7, from 0.9.0, a zone at a time | The upgrade, then three killed, a paused gate, a wipe, a starved leader | 10,205 | 1,033 | 107–236 | Kept |
| changes | 6 to 8, `deciders=1` | 10: machines added, removed and replaced beside other faults. Then a backup was recovered | 31,359 | 1,416 | 225–338 | Kept |

| Other run | Faults | Result |
|---|---|---|
| `galewatch chaos --seed 4110 --scale 0.03 --nodes 7 --duration 330 --orders --changes --runbook`, two deciders, load 236–368 | A rolling restart, two overloads, a majority and then all killed. It was too slow to add or replace a machine | 5 of 194 needs were still unmet after 16 to 28 s, and 4 more were put down to the reasoner's errors. Senders once waited 25.8 s. The rest was kept |
| `galewatch chaos --seed 4112 --scale 0.03 --duration 220 --orders`, one decider | A split, a lost fact, a truncated log, each disk wiped in turn | Kept, with 92 needs |
| A real Kubernetes control plane and the runner | 16, and 8 in a second run | 227 actions and 5 rollbacks, each with the effect that its state says. The second run evicted no pod |
| Ladders, two deciders | 8 | 76 ladders kept their order |
| Every telemetry route | 17 | 81,916 events, none wrong |
| The runner alone, killed and stopped | | 24 checks held |
| 30 single scenes from earlier testers | Each its own | 29 held. See L16 |

Two earlier starts of "two" and "ten" were abandoned with no verdict, and restarted with lighter fleets. The relay that stands for the network had 7 to 10% of a core, and the ten machines kept losing their quorum.
The disk fell to 0.8 GB free during "two", "ten" and the first chaos run, but no machine paged `disk_full`. "Two again" was added for that reason, and replaces nothing.

## What was broken

| Promise | What happened | Bug |
|---|---|---|
| P5, B5, D2 | The waits above, all with a divided gate. In "two", a machine's 14 processes had 0.4 of a core among them, and its deciders waited for one over 90% of the time. The undivided gate was in time at a somewhat lower load. No quiet host was available as a control. | 3923, with 3297 and 707 |
| L7 | In "two", machines were still unready 120 s after a pause, since their replicas stayed behind the head. They went on deciding. Every wiped machine in those eight runs was ready within 27 s. | 3923 |
| L16 | Under a flood of deploy notices, 7 of 10 unrelated drains were late, by up to 40 s, at a load of 259. The same scene passed at 142, and on 0.9.0 at 178. | 188 |
| R13 | A service lists instances with no versions, and all already fire when a deploy comes. They keep their old version, so the new one never fails, and nobody is paged. 0.9.0 does the same. | 3922 |

Rehearsals found two more, which were fixed before these runs:

- **3921.** After an outage of 15 s, ladders halted with the outcome `unknown`. An item's reading left out a series that was behind, as if it had ended well. With two series, that also undid an action on a disk that still failed.
- **3920.** A request for an `operate` token that was resent across the upgrade made a second token, under a name that had been revoked.

## Each promise

A promise is *kept* if a check that could have failed met real cases of at least one of its clauses. Most have further clauses. The second column met them in a long run, and the third only in one short scene.
P1 to P6 are those of `docs/guarantees.md`. B1 to W44 are the 433 that were listed for 0.8.0, as in [the last record](record-of-the-promises-of-0.9.0.md). The rest are defined below.

| Subject | Kept | Kept, in one scene | Broken | Not exercised |
|---|---|---|---|---|
| The mission | P1–4, P6 |  | P5 |  |
| Invariants | I1, I3–6 | I2 |  |  |
| The brief | B1–4, B7, B9–11 |  | B5 | B6, B8, B12, B13 |
| Log | L1–4, L8, L11 | L26 | L7, L16 | L5, L6, L9, L10, L12–15, L17–25, L27–34 |
| Decisions | D1, D3–6, D8–10, D13–21, D25, D27, D28 |  | D2 | D7, D11, D12, D22–24, D26, D29–38 |
| Rollbacks | R1, R3–6, R10, R12, R14, R15, R17, R21, R25 | R2, R7, R9, R19 | R13 | R8, R11, R16, R18, R20, R22–24, R26–28 |
| Evidence | E1, E7, E10, E12 | E8 |  | E2–6, E9, E11 |
| Telemetry | T1–11, T13, T16, T18, T25 | T17, T20, T23, T29 |  | T12, T14, T15, T19, T21, T22, T24, T26–28, T30, T31 |
| API | A1–6, A9, A10, A12–14, A16, A19, A21–23, A25–29, A32 | A7, A17 |  | A8, A11, A15, A18, A20, A24, A30, A31 |
| Actuators | K1–3, K5, K6, K10, K13, K18, K22, K23, K25, K26, K31–33 |  |  | K4, K7–9, K11, K12, K14–17, K19–21, K24, K27–30, K34–38 |
| Discovery | F3, F11 | F9, F14, F18 |  | F1, F2, F4–8, F10, F12, F13, F15–17, F19–21 |
| Runner | X1–14 | X16 |  | X15, X17 |
| Receivers | Y1–3, Y5, Y8, Y11–13 | Y6 |  | Y4, Y7, Y9, Y10, Y14, Y15 |
| Orders | S1, S4–7, S9, S10, S12–14, S17–20, S24, S25, S28, S29, S31, S34 | S8, S15 |  | S2, S3, S11, S16, S21–23, S26, S27, S30, S32, S33, S35 |
| Commands | C2–4, C7, C9, C10, C12 |  |  | C1, C5, C6, C8, C11, C13–18 |
| Operations | O3, O4, O6, O7, O9–11, O27 | O2, O12, O14–16 |  | O1, O5, O8, O13, O17–26, O28–33 |
| Upgrades | U2–4 |  |  | U1, U5–15 |
| Models |  |  |  | M1–9 |
| Runbooks | W1–3, W5–7, W9, W14–16, W18, W19, W21, W22, W25–33, W36, W38 | W17, W37, W39, W41 |  | W4, W8, W10–13, W20, W23, W24, W34, W35, W40, W42–44 |
| Sites | ST1, ST3–6 | ST2 |  | ST7 |
| Incidents | IN1–4 | IN5 |  | IN6 |
| Teams | TM1–5 | TM6 |  | TM7 |
| Waiting | WT1–3 |  |  | WT4 |
| Trust | TR1–3 |  |  | TR4 |
| Healing | H1 |  |  | H2, H3 |
| Layouts | LY1–3 |  |  | LY4 |
| From 0.9.0 | UP1 |  |  | UP2, UP3 |

| Ids | The promises |
|---|---|
| I1–6 | 1: one site's evidence never causes an action at another, and its outage holds up no other. 2: a runbook's test decides as a cluster would. 3: incidents change no decision, and leave no target unpaged. 4: an order is checked at its own position, and stays in its author's scope. 5: what is unknown blocks. 6: a shadow causes no call, page or live block. |
| ST1–7 | 1: each site's needs are met in time. 2: queries run at their own site. 3: pushed telemetry goes by `?site=` or `match`, and two sites' signs match nothing. 4: an action goes to its site's actuator, with `site`. 5: an unread source pages for its site alone. 6: a site with another's source is refused. 7: an unset site's actions wait, as do those that its Kubernetes does not serve. |
| IN1–6 | 1: five failing hosts of a rack open one incident, which keeps its id and closes a minute after they recover. 2: its counts are true. 3: it pages, under ten keys at most. 4: `approve --incident --at-most` covers no more, even if resent. 5: `retry` repeats only the last step, once. 6: `hold` and `cancel` cover its members. |
| TM1–7 | 1: a scoped token's orders and holds reach only its targets. 2: only `admin` manages tokens and settings. 3: a scoped token changes no mode or inventory. 4: it lifts nobody else's stop. 5: `orders` lists each order once, with its result. 6: only a valid ID token signs in. 7: logins expire, and can be revoked. |
| WT1–4 | 1: `wait_for` admits one action at a time, after a whole healthy run since the last. 2: a budget holds in each label's pool. 3: a long wait pages. 4: a target that changes pool counts in both. |
| TR1–4 | 1: a mode covers what its selector matches. 2: every step after a shadow is a shadow. 3: the report's counts are true. 4: an undo takes the mode that a selector gave its action. |
| H1–3 | 1: a worker replaces a lost member after `heal_after_s`. 2: nothing is replaced without a majority, or while the log may lack a copy. 3: a replaced member's votes count for nothing. |
| LY1–4 | 1: the status lists a gate's parts. 2: no decision depends on the layout. 3: a gate recovers from any part's death, and other zones decide meanwhile. 4: the layout follows the fleet. |
| UP1–3 | 1: a cluster of 0.9.0 upgrades one machine at a time, and keeps all its state. 2: `operate` tokens become `admin`. 3: an unfinished upgrade can go back. |

## How far to trust the checker

The record "ten" was spoiled in 24 ways, one at a time, and the checker noticed each. The recorders and checkers are not in this repository.

These reports from the real runs were put down to the checker, after reading the record. Nobody else has reviewed that.

| Reports | Why they are no fault |
|---|---|
| 7 drains despite a look-alike | The fact's retraction was in the log before the drain, but its sender never got an answer. One was sent 148 times in 290 s, with at most 6 s of patience. |
| 6 untrue outcomes | The sender was up to 58 s behind, and the checker allowed 25. |
| 4 resent holds with another answer | They differ only in `covers`, which counts targets now, or in the note that stands for it. |
| 1 resent token request with another answer | It has the same token, and shows the role `admin` that the upgrade gave it. |
| 1 wrong count in the report | A person had taken over the agent's pending action. |
| 2 needs that a closed window did not block | A stop had blocked them first, and no action came. |

A late decision fails checks that are also filed under B11, D16, O3, S5 and S20. It is counted here only against the promises of time.
