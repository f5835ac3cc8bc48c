# Review of the fault tests and promises that changed for a hundred times

This is a model-run review, by a model that wrote none of the changes. It asks of each whether it is as strict as before.
It ran tests in one process only. Its own change, to the roster, has had no second review and no run on real processes.

| Change | Verdict |
|---|---|
| Loading workers keep their groups | **Weaker.** Mended in part, and the rest is bugs 3701 and 3702 |
| The test of hangs runs for 110 s, not 85 | Stricter |
| Incidents' pages are at rest only once none is to be reworded | As strict |
| The expected failure of bug 705 is deleted | Rightly, but nothing in the tests now stands for the symptom |
| Admission's model replaces the window's | **Weaker** in a falter just after a pause (bug 3662), and one limit is looser by 0.15 s |
| The simulator counts a call only after its executor's last check | As strict for the executor |
| Three leniencies of the checker about approvals | Two are justified. One is wider than the gate's rule |

## Groups and loading workers

0.9.0 promised that groups which are silent in three zones are rebuilt after about 4 s, and that a machine which is heard for 60 s without catching up loses its groups. [Slow loading](../slow-loading.md) gave both exceptions.

**The first could make a decision later than 15 s while a majority was up.** A worker that had last been heard loading did not count as silent, even if its whole machine was dead. It kept its groups for 20 to 25 s, which is [bug 193](../bug-193-groups-move-late.md) again.
That is bug 3700. Three scenes on ten machines showed it, and are now in `tests/gate/test_missing_voters.py`:

- Four of the five reasoning machines die while they load. One zone is left, and cannot act alone.
- One dies while it loads, and two that were voting die too. Only two counted as silent, so nothing moved. Two zones can act, but cannot overrule a replica that names another cause, or a dismissal.
- After an outage only the members return. Each member's join marked the dead machines of its zone as starting, so no zone voted.

| Option | Why not, or what it costs |
|---|---|
| Drop the exception | A cluster at thirty times then took eight minutes to start |
| Spare a starting worker only while its machine is heard, at any size | After a restart of everything, a large fleet's machines come back seconds apart. Their groups would go to the members, which cannot bear them |
| Spare it only on a machine with several workers | At a first start every machine has one, until a gate has folded the founding and answered it |
| **While its machine is heard, or at any time above 200,000 services (built)** | The fleet's size is one more input of the roster |

The bound comes from the one measurement that there is: at 200,000 services a move's loading took 8 to 12 s, on a crowded host. With the 4 s before it, that is all of the 15 s. So above it a quick move could hardly keep a decision in time. On quiet machines it might, for somewhat larger fleets.
Above the bound nothing changes. Below it, machines that restart together may lose their groups and get them back, as in 0.9.0.

**What is still weaker than in 0.9.0:**

| Case | 0.9.0 | Now | Can a decision that was in time be late? |
|---|---|---|---|
| Over 200,000 services, and machines are lost in three zones while some start or load (3701) | 4 s | 20 to 25 s | Only if their groups would have loaded in under about 10 s |
| Workers are lost in three zones while some start or load, and others on their machines are heard (3701) | 4 s | 20 to 25 s | Yes. It takes several workers a machine, and supervisors that do not replace them first |
| A worker reaches the log, but no gate (3702) | It fell silent, so 4 or 20 s | It says that it is loading, so up to 660 s | Yes, if that befalls three or four zones. It takes a cut of some ports and not others |
| A worker is heard, and never finishes loading (3702) | 60 s | Up to 660 s | No, but one that was late is later |
| Half of a zone is stuck, on several machines (3702) | 60 s | Never | The same |
| A zone's move waits for another zone's loading | 60 s | 600 s | The same |

The second, third, fifth and last rows are from reading the code. [Slow loading](../slow-loading.md#slow-stuck-or-lost) has what became of them.

## The test of hangs

Two members take turns to hang twelve kinds of process, which is six turns of about 17 s. The duration is that of the load, and it neither cuts the turns short nor sets any limit. So at 85 s the last turn hung with no load, and the record could end before its page.
At 110 s all six turns are under load, and a page is required for one more kind. The 16 s of a hang, the 60 s for replacing it and the checker's 15 s are unchanged. The test has never timed those pages, and they now have longer to arrive. This is from reading, and the test was not run again.

## Incidents at rest

The check waits until the pages stop changing, for 20 s at most, and then requires each to be replaced exactly where it should be. Rewording a page can ask for it to be rerouted, a second later. So the old check could stop one step early, and fail a right gate.
The assertions and the 20 s are unchanged, and it still asserts when the time runs out. With that request for a reroute taken out of the gate, the old check and the new each failed five of the eight walks.

## Bug 705

The expected failure counted the rows that went through `Dealing`, by which the dealer sent every event. The dealer no longer sends plain events, so the test could not stay.
`tests/evidence/test_picking.py` holds what replaced it: consumers pick exactly the rows that routing would give them, a plan does not grow with plain rows, and a frame that lists its special rows is not opened.
Those show that the cause has gone. They do not show that a large burst is decided in time, which only a run can. One dealer still applies every patch and passes on every vote, and no expected failure says so.

## Admission

The test of twice the gates' capacity keeps its five cases and its limits of 1.8 s, 1.1 s and 90%. The expected failure of bug 1061 keeps its limits of lag, for one case of the five. The other four also miss those limits.
A storm that the gates can fold used not to wait at all, in a model with steps of 20 ms that let in a whole frame at a time. The new test allows 0.15 s. Its five cases wait for 0 to 42 ms.
The new controller first came without the tests of pauses, and [they were then restored](../a-delay-that-is-no-queue.md#promises-whose-tests-had-been-removed). But the old test of a falter had it come straight after the pause, and the restored one has it a second or three later. The old timing is now the expected failure of bug 3662, so that is a loss against 0.9.0.

## Calls after a disaster

The simulator used to count a call when an executor began it, even one that the last check then withheld. It now counts those that pass the check, so an executor that ignores a stop is still counted. A call that never asks for the check is missed by this count, and [now fails the run](../checking-teams-waits-and-incidents.md#a-review-of-three-earlier-changes-to-checks).

## The checker's leniencies about approvals

[That entry](../checking-teams-waits-and-incidents.md) lists them. These verdicts are from reading the code.

| Leniency | Verdict |
|---|---|
| A wait for approval needs no page if it ends within 12 s of its incident's last page | Justified: the manual says that an incident is not raised again within 10 s. A longer wait still owes its page |
| An incident's page may ask for the approval of a service's action in its rack | Justified, but wide where the record has no reads of the incident. Any service that has ever had a host in that rack will do. Rollbacks and tenants' kinds still owe their own pages |
| If the time for approvals changes while an action waits, either time will do | Wider than the gate's rule, which keeps the first. The checker takes the later end, so it passes a gate that wrongly takes a lengthened time, and it can raise a false alarm (bug 3567). It should follow the first |
