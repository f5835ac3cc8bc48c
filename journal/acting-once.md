# Acting once: claims, and the three ways not to know

## The problem

An executor can die or pause between its claim and its call, or between the call and its result. Nobody else can
tell which. An action must run at most once in every case, and exactly once if the target can settle.

## Options

| option | why not |
|---|---|
| The leader executes | A deposed leader cannot know that it is, and a failover would have to hand over calls in flight. |
| A lease with a timeout, and then a retry | A paused holder wakes and calls anyway. That is the classic double action. |
| Retry with the same id, and let the target deduplicate | Needs every target to do so, and the contract promises never to send an attempt twice. |
| **A claim in the log, then settle with the target** | |

These were weighed on paper. Only the last can keep the promise, so there was no rival to measure.

## What the simple version got wrong

Each of these was found by walking through interleavings before the first run. `tests/gate/actions/test_actions.py` holds them.

- **A refusal can mean two things.** Executor A pauses, B has the attempt voided, A wakes and is refused. If A's
  `failed` reaches the log before B's `void`, an action that never ran ends as failed. Settling on every 4xx is no
  cure, because a target that really refuses says `void` for ever. So B first logs that it is taking over, and from
  then on A's refusal only counts if B learns nothing.
- **A refused connection is not a lost answer.** Nothing was sent, so `unknown` would page a person for nothing.
  Retrying under the same claim could execute a minute later on evidence that has turned. The claimant gives the
  claim back, the attempt keeps its number, and the next claim checks the premises again.
- **A claim can be given back and taken again** by the same process, so "my incarnation holds the claim" could
  license two calls. Each claim carries a ticket of its own.

## Turns

If every executor claims every action, the log carries one claim for each machine. They take turns by a hash of the
action, half a second apart, so a dead machine delays its share by half a second.
