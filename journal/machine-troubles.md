# Paging for a machine's own troubles

## The problem

In 0.4.0 every page came from the gate, through the log. So the troubles that most need a person could not page: a
full disk, a lost quorum, an actuator that no machine reaches (that one took 15 minutes). The executor has to page
for its own machine, without the log. But the common causes are shared. A target that is down is down for all five, or for all
two hundred, and that must not be two hundred pages.

## Options

| option | result |
|---|---|
| Every machine pages under one key, and the receiver merges | Not built. Alertmanager merges, but a plain webhook gets one page a machine. And the first machine to recover resolves everyone's alert |
| Through the log when there is a quorum, directly when not | Not built. Two paths, and the rare one is the one that matters. A full disk has a quorum and takes no record |
| Executors ask one another, and take turns | Built: `executor/troubles.py` |

A troubled executor asks the others each second what they have, and for whom they have delivered a page. It waits 10 s, plus 5 s
for each machine before it by name that shares the trouble. Its page names them all. A healthy cluster sends nothing.

In a five-machine cluster with the target's port closed, one page arrived, naming n1 to n5 (`tests/executor/test_cluster.py`).

## What the first version got wrong

Both were found by working through the timings, not by a run.

- A machine learns that a webhook is down only by trying. An action that came back unsent waited twice as long before each new
  claim, so the fourth and fifth machines would try only after the first had paged, and page again. Now a returned claim goes round
  all five zones before the wait grows, and the grace went from 5 s to 10, which also covers the 6 s before another machine takes over
  a settle.
- In a large cluster, machines meet the dead target one by one, over minutes. So once three are named for a key, the rest
  stay quiet. The price: a fourth full disk does not page while three pages about full disks stand.

A trouble for "the pager takes no page" was written and removed. With one page refused for good, it would page successfully, clear
itself, and come back.

## Pages from the gate

0.4.0 sent pages in order and stopped at the first refusal. Now each has its own schedule (`executor/deliveries.py`). Every zone repeats every
standing page to Alertmanager once a minute, at its own phase, as a pair of Prometheus servers would. That needs no owner and no takeover.
The danger is a machine that is cut off, which would revive for ever an alert that the others have resolved. So a repeat is timed by
the clock of the last listing that was checked against the log's head, and that clock stops when the machine is cut off.

The page's number is a label. With only the key, a second failure changes nothing but annotations, and Alertmanager does not notify. With
the label, a real Alertmanager notified twice, and sent "resolved" for the first alone (`tests/actuators/test_pager.py`).
