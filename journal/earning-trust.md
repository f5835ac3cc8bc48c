# Earning trust: selectors, shadows that climb, and the report

**None of this is in the product.** It was built after 0.10.0, and 0.11.0 only fixes bugs, so it is kept as `experiments/earning-trust.patch`, with its tests and its page of the manual.

**The problem.** A model-run trial of 0.9.0 as an SRE ended with "I would run it in shadow on one cluster, and remove nothing yet". Shadow mode gave no way out of itself. A ladder stopped at its first shadow, nothing said whether a shadow's symptom went anyway, and a kind was live everywhere or nowhere.

**The invariant.** A shadow never causes a call, a page or a block of anything live.

## Selectors

A kind keeps its last order with no selector, and the orders with one since then. An order with none covers everything, so it can drop the rest. All of them are one switch: a late `live` for one selector could override a newer `shadow` that overlaps it, and nobody can tell in general whether two selectors overlap.

**The gate's view has no labels,** yet it tells a starting worker which kinds are shadows on a target. Giving it the inventory would undo the reason for its existence. It needs the answer only where there are shadows, so a decider copies the selected modes into those targets' rows.

**An undo's mode** could be read in two ways.

| The undo takes | What goes wrong |
|---|---|
| What a selector gives its action *now* | `mode drain shadow --select rack=r1`, or a relabel, strands each host that is really drained. A shadow undo pages nobody. |
| What a selector *gave* its action, at the commit (chosen) | An action that was decided under `approve` needs its undo approved, though the rack has since gone live. |

The shadow in which a kind starts by itself counts as nobody's order. Otherwise `init --shadow` and one `mode drain_host live --select` would drain hosts and never return them. But a renamed undo must start in shadow, so it inherits only from selectors that are newer than it is.

**Kinds of rollback** lend each other their standards for a bad version, and replicas are told that once for each kind. To tell them for each service would have meant selectors in every worker. So a kind that is a shadow on any service lends to none.

## Steps after a shadow

The first idea was "a step is a shadow if a shadow admitted it". That makes a mode depend on what shadows have left. Until its predecessor had been judged, the step would count as live, and five such hosts would open an incident.
The rule that was kept reads only modes and real actions: a step is a shadow if an earlier one is in shadow, and nothing from there on was really taken.

Until now a live kind had no shadows, because they were dropped when it went live. Reading for code that relied on that found these:

- A person's `act` would have become a shadow, or been `merged` with one, and made no call.
- The commons knows only modes, so an outage would have paged for a rollback that follows a shadow. An excuse now says so itself.
- A shadow's outcome check counted as a ladder's progress for real steps, and a real effect took its date from the shadow that it replaced.

### The test, and what it found

`tests/gate/trust/test_invariant.py` takes each seeded walk twice. The second gate finds no shadow admissible, and every real action, block, page, outcome and incident must be the same after each step. Four planted bugs were each caught within its six seeds.

| Seed | Difference | Cause | What was done |
|---|---|---|---|
| 7 | Other hosts got a budget's last places | A target has one ask in an exchange. A shadow took it, and the real need came an exchange late. | Real needs are considered first. |
| 15 | `no better` stood after the next step went live | Only targets with shadows were reviewed at a change of mode. | Those in a ladder are too. |
| 5 | A page came sooner | A need keeps its place in a queue, and the time that it has waited, when it goes live. | Kept: see below. |
| 1 | An action came a round sooner | Votes on a shadow still count once it is live. | Kept. They are about the same need. |
| 4, 20 | A budget's page came sooner or later | Any change of a target has its waiting needs looked at again, and they then see the real budgets as they are. | Kept. The second gate looks whenever the first did. |
| 117 | A real drain was judged sooner | A vote on a shadow of the same kind has the shard read the newest samples, which it otherwise does within about a minute. | Kept. The walk still fails on this seed, the only one of 100 to 129. |

For seed 5, a need's wait was at first ended when it left shadow. That changed which hosts a stored log really acts on, so it was taken back. By then the need is live, and has had its symptom longest. The walk lets waiting shadows recover before a mode may change, so it does not cover that moment.

Of the stored logs, one has a ladder in shadow. It gains eleven decisions about its second step, none of them an action, and later numbers move up. No other line differs.

## The report

| Count | From | Known before an upgrade |
|---|---|---|
| `ran`, `helped`, `shadowed` | The index of decisions, with one more byte for who acted. Times never fall, so `since` is a decision's number. | Yes |
| The rest | A new sequence of the history, `episodes`, which deciders write as symptoms go | No |

Other places for the rest were weighed and not built:

- **More columns of the index.** A blocked decision has no number until the commons has joined the round, and every member would keep the bytes for good, whether or not anybody reads a report.
- **A target's state.** Most blocked targets have none, and each one that does is sent to replicas. The episodes have a table of their own, which nothing that decides reads.
- **Counts by the hour.** They give no median, and no exact `since`.
- **Vetoes from actions' notes.** That would know them before an upgrade, but only by matching words, and not when the undo came later.

A shadow may repeat every 30 s for a week, so an episode keeps a count and the first time, and no list. That is why an episode which began before `since` is left out whole.

### Figures

A five-machine cluster on one host was started on a generated history: a million decisions over six days, a third each blocked, shadowed and done, with 1.33 million rows of episodes. The load average was 120 to 170 on 32 cores. Every count of `drain_host`, and its median with the action, matched the generator's.

| | Seconds |
|---|---|
| `GET /v1/report?since=7d`, a gate's first | 3.0 |
| The same, five more times | 0.06 to 0.14 |
| `galewatch report --since 7d`, five times | 0.77 to 0.96 |
| `galewatch outcomes`, as a control for the command's start | 0.63 to 0.78 |

Making the million for real was tried first, by failing 25,000 hosts again and again under a stop. On that host it gave about 500 decisions a second, and was ended at 280,000. Following episodes took 6 of 886 samples of a gate there, and modes took 1.
With those saturated gates a first report took 21 s and later ones 5 to 6 s. It then read one chunk at a time, and each wait lasts a pass of the fold, so it now reads 16 together. That was not measured again under saturation.
