# Drills and incidents: nothing is told apart by guessing

Bugs 538, 2445, 2455, 2485, 2486, 2742, 3009, 3010 and 3025, and the first half of 3035.

## The problem

Model-run testers found each of these, most on real processes with a mock of PagerDuty's documented rules.

- PagerDuty knew a page by its key alone. A late resolve closed the key's next incident (2455), and a dead sender's late trigger stayed open (2742). Two clusters closed each other's incidents (3009), as a drill did its original's (2486). A second faulty host only added a line to an incident that someone had acknowledged (3025).
- Every alert had one `alertname`, so Alertmanager's stock route made one incident of all pages (538).
- A recovered cluster asked its former members whether it was a drill. A drill whose original has two members down gets the same answers as a recovery from those two disks (2445), and an unreadable log gives none (2485).
- A shadow paged that a host "has had" an action (3010), and dead members paged nobody (3035).

Earlier fixes put messages right afterwards, and [guessed who might still have one on its way](bug-2455-late-message-from-a-dead-machine.md). Each left a window.

## The rules

**An incident belongs to one episode, and an episode that has ended never stands again.** Its name has the cluster's id, the generation and a number. A resolve is then always safe to send, however late or often, so the gate repeats it for an hour. `Pages._put` gives out episodes, and `leftovers.py` ends them. This deleted `Page.unresolved`, the executors' accounting for each other's copies, and a drill's special cases.

**The operator says whether a recovery is a drill.** Onto new addresses it is one, unless `recover` is given `--take-over`. One record unsets its actuators, pager and receivers. A take-over stops its former members as soon as it reaches them. `former_members.py` went from 230 lines to 99.

**A need that would be a shadow gives no page.** `Slots.consider` is the one place where a need's causes become pages.

## Options

| question | option | verdict |
|---|---|---|
| Whose number is in the key? | The page's | Not built. A page is raised again when another team's host joins, and that would wake the first team too |
| | One for each target | Not built. A rack of 100 hosts would be 100 incidents |
| | **One for each receiver, renewed when a source that it matches has joined** | Chosen. 100 hosts that fail a second apart open three incidents, and one stays open |
| A receiver is renamed, or its key entered again | Always a new episode | Simpler, but an edit would page people twice |
| | **It joins an open episode of which no resolve has been due** | Chosen |
| Repeating resolves | Every minute | Not built. PagerDuty takes about 120 events a minute for a routing key, so 120 resolved pages would starve every trigger for an hour |
| | **After 1, 5, 15 and 60 minutes, and 30 a minute at most in the whole cluster** | Chosen. The gate paces them, since executors' shares would add up with their number |
| A 429 with no `Retry-After` | Try again after 1 to 15 s, as before | PagerDuty's page on rate limits asks for 30 s, and its overview for minutes. Each machine now waits 30 s. The other zones still take their turns |
| `alertname` | A choice in each receiver | The default would stay wrong, and `pager` has no fields |
| | A name for each episode, everywhere | Built first, and withdrawn (3181). [As measured before](bug-538-pages-share-one-incident.md), a route on the exact old name then misses, and a missed page is worse than a merged one |
| | Receivers that were set before the upgrade keep the shared name | Not built. They would lose their routes when a password is next changed |
| | A setting for the cluster | Not built. A change of it would strand the alerts that stand, and a machine in mid-upgrade or without a quorum could not read it |
| | **New clusters name each page, upgraded ones do not, and a receiver can choose** | Chosen. The default is in `cluster.json`. A receiver's choice is part of its place, so a change of it resolves the old alerts as a move does |
| A drill's default | `--drill` only | A careless drill is the one that omits it. The flag exists for a drill at the same addresses on another network |
| A shadow's page | Reword it | Budgets, brakes, protection and escalations page too, and each would need its own words |
| A dead member | A page from the gate | Not built. The gate hears workers, not log processes, and cannot page once the quorum has gone |
| | **A trouble of the members that are left** | Chosen. Each asks the others' logs every 3 s. The key names the member, so a second death pages again |

## Wrong guesses

- I first held an incident's resolve while any receiver had its episode. Two teams that are told at one raising share an episode, so one team's incident would have outlived its last host. Only executors know routing keys, so they skip a resolve that would close another receiver's incident.
- Unsetting a drill's receivers is not enough. Unsetting *queues* a resolve for all that is open there, so the drill must forget those. And a receiver that is set again would get the inherited pages under the original's names, so the drill gives them its own generation. Without the first, 10 of 10 seeds of the drill's property test fail, and without the second, 3.
- An executor with no quorum pages by files in its data folder, and by `cluster.json`. In a copied folder those are the original's, so a drill clears them too.
- A bare key's resolve must not be repeated: a cluster that has not been upgraded may open that key again.

## Upgrades

What was open keeps its bare key, and its alert its labels. 0.9.0 did not record whether a recovery was a drill. A cluster that is acting through its former members' actuator goes on stopping them, since a drill that did so had stopped itself. Any other forgets them, and pages if it has that actuator.

## What a model-run tester found

The tester wrote none of the above.

| bug | what happened | now |
|---|---|---|
| 3180 | A drill wrote to its original's archive: 5 new objects beside 10, in its first seconds. By reading, with a retention it would also have noted deletions there | Its archive is unset, and `OriginalsStore` refuses every write to the original's addresses |
| 3181 | After an upgrade, a route on `alertname="GalewatchPage"` missed every new page | The table above |
| 3182 | The upgrade forgot every former member, so those of a real recovery could come back and act | The section above |
| 3183 | A shadow rollback raised `outage`. By reading, its outage could also hold back a real deploy's page | An outage counts only while it holds back a real rollback |
| 3184 | `recover` on a drill's own data made a take-over with no actuator or pager, and did not say so | It stays a drill by default, and `--take-over` says what is unset |

Unsetting the drill's `archive` in the log is not enough. A member archives from its snapshot's ledger before the recovery's record commits, and deletes from a former archive too. So the addresses are in `cluster.json`.

The first fix of 3182 passed its tests, and failed with a real 0.9.0: both clusters drained the host. An upgrade's steps see the last seal's policy, and a young cluster's has no kinds. The verdict now waits until the entries since have been folded.

The test of two clusters failed once, with nothing wrong: it looked for the host `db3` in texts that held the cluster id `8efc2a96883db370`. Its hosts now have other names.
The property test of receivers had come to allow a number of incidents with one key. It now requires each to be the very episode that a receiver or former place holds.
Silent telemetry still pages when every kind is in shadow. One chaos run at a fiftieth of the fleet, with a restore, a lost majority and a restore by hand, broke no promise.
The tests of the dead member, the take-over, the upgrade and `--name` each fail with their fix taken out.

## Incidents that somebody else opened

The tester also left three ways in which open incidents came to differ from standing pages.

**A copy resolved its original's incidents (3187).** Resuming a copy was taken as leave to resolve what it had inherited. But two stories give the same log, folders and orders:

1. The cluster was moved or restored by hand, and the original is gone. Its incidents should end with their causes.
2. The folders were copied to try something, and the original still runs. Its incidents must stay open.

So a generation that no operator declared now holds back. It resolves only its own episodes, and its page names what settles the question: `recover --take-over`. `Controls.is_from_before_a_copy` is the rule. An incident that stays open costs a click, and one that is wrongly closed hides a fault.

| option | verdict |
|---|---|
| Hold back only if the addresses changed | Not built. A copy on another network may keep its addresses |
| Treat the copy as a drill | Not built. A real move would lose its pager |
| Open the standing pages again under the copy's generation | Not built. It pages people twice, and a move's old incidents stay open all the same |
| **Keep the inherited episodes, and never resolve them** | Chosen. After a restore by hand, a person now resolves them |

The gate was only half of it. Each executor's file of traces is copied too, and a copied machine resolved its original's troubles 30 s after it started, with no resume. Traces now name their machine's address.
With both fixed, the tests in virtual time passed, and the one on real processes failed. The original had been killed before it logged a delivery, so the copy sent that page again, saw it end a second later, and corrected its own message with a resolve. Executors now hold back their corrections of inherited episodes too.

**A trouble's incident outlived its machine (3185).** A trouble cannot be paged through the log, which may be the trouble. But it can be noted there afterwards, and now is, in `Paged`. The gate lists to each executor its own machine's incidents, and those of machines that have left. The executor reports those that it does not have, and they become leftovers. That one rule covers removal, replacement, a wiped disk and a new address.

- A record that held a machine's whole set would be simpler, but a late copy of it would close an incident that stands. So records say what was opened and what has ended.
- Silence is not taken for an end: a dead machine's disk is still full.
- A member that is replacing another runs before it is enlisted, and would have been taken for one that had left. It notes nothing until then.
- Removing a machine that held no group woke no executor. A change to the list of machines now does.

It costs two records for each trouble, and the four repeated resolves that other incidents have.

**An incident of lost history stays open (3186).** No code can know of it. These two stories give `recover` the same backup:

1. After the backup, nothing happened until the disks were lost.
2. After the backup, a host failed, its incident was opened, the disks were lost, and the host healed.

PagerDuty's Events API resolves by exact key and lists nothing. The key holds the page's own key, which may name any target, and its number, so it cannot be guessed either. `recover` now lists these incidents among what may be lost, and says what to do.

`tests/executor/test_incidents_of_others.py` has the scenes in virtual time, and `tests/system/test_incidents_after_repairs.py` has a removal and a copy on real processes.

## Tests

`tests/executor/test_incidents.py` has the property test: delays of up to 280 s, refusals, lost answers, edits, and senders that die with their disks. On 0.9.0, 5 of its 12 seeds fail, and with the repeats taken out, 9. Now all pass, as did 100 further seeds.
`tests/executor/test_drills.py` and `tests/gate/test_shadows_page_nobody.py` have the other two rules'. Real processes run in `tests/stack/test_pages_of_two_clusters.py`, with Alertmanager, and in `tests/system/test_former_members.py`, `tests/formats/test_open_incidents.py` and `tests/executor/test_absent_members.py`.

## Cost

CPU time of `Pages` alone, with one PagerDuty receiver. Old and new alternately, three times, at a load of 100.

| | 0.9.0 | now |
|---|---|---|
| A source joins a page | 6 to 11 µs | 7 to 12 µs |
| A page of 20,000 sources is raised again (at most once in 10 s) | 23 to 25 ms | 47 to 54 ms |
| A page is raised and taken, and another resolved | 41 to 44 µs | 46 to 49 µs |
| A review while 4,000 resolves wait to be repeated | 0.1 ms | 0.6 ms |

Each incident costs four more events at PagerDuty, and five more records in the log. A real recovery onto new addresses needs one flag.

## What is left

`tests/known_bugs/test_incidents_left_wrong.py` has an expected failure and a control for each of 3185 to 3188.

- A trigger that is over an hour late stays open (3188). No wait is long enough for every delay.
- A trouble's incident stays open if its machine never reaches the log again after paging (the rest of 3185). The cluster sees the same as if the machine had died without paging.
- So does an incident that was opened in history which a recovery lost (3186).
- A machine that is copied to the same address resolves its original's troubles (the rest of 3187). It sees the same as after a restart. A copy that begins no generation, as from snapshots of whole machines, is in the same position with every incident.
- An upgraded cluster keeps 538 until its Alertmanager receiver chooses `per_page`, or its route groups by `key` and `number`.
- A drill tells its original's archive by the address as written. If it is given another path to the same folder, it writes there.
