# Patches' answers, as runs

## The problem

At ten times the fleet, a patch's answer took 1.4 s at p99, and the goal at a hundred times is 0.5 s. An answer needs two marks, so that no answered patch is ever set aside, and that stays.
The gate also made an object for each answer in three processes, and a gateway that had waited 70 ms went on to ask all five gates. Each of those calls that took 0.25 s brought a call for the gate's whole status.

## The change

| option | verdict |
|---|---|
| Send only refusals and repeats, and take silence for acceptance | Not built. Any way to lose a refusal would acknowledge a patch that never applied |
| Send *runs* of positions that were accepted | Chosen. A round's patches are joined, so they make few runs, and silence still means no answer |

A gateway names the first and the last position that it awaits. The gate waits until the first is confirmed, and returns a slice of its list of runs (`gate/state/recent_answers.py`), with no work for each patch.
A second gate is asked only after one and a half times the usual wait, which is at most 0.375 s. A gate's liveness is asked by the cheapest call that it has.

## Where it waits

Stamps were added to a copy of the gateway and the gate, for 5,991 patches of `galewatch bench ordinary` at the brief's size. The host's load average was 81, and a second cluster shared the six cores.

| ms | p50 | p90 | p99 |
|---|---|---|---|
| Until the log has it | 41 | 66 | 101 |
| Then until two gates have folded it | 14 | 60 | 310 |
| Then until it is confirmed and answered | 39 | 100 | 288 |
| **A request in all** | 101 | 203 | 537 |
| What the benchmark reports | | | 1,091 |

The benchmark counts from when a change was due, and each of its lanes awaits one answer before it sends the next patch. So half of its p99 is the queue behind one slow answer.
The slowest 2% all came in the run's first second, or within four seconds near its end. That points to a pause of the gates, such as a seal, and not to the answers' way. It was not traced.

At this size the change gains nothing: beside the old code the benchmark's p99 was 1,199 against 843 ms, and then 1,091 against 1,081. It has not been timed at ten times, where the calls that it saves matter.
