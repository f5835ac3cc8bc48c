# Beliefs across a change of threshold or inventory

## The problem

A rollback is wrong if the service was already failing when its deploy came. "Failing" depends on the policy, which can
change. The gate makes a series unknown when its condition is redefined. The replicas did not, and read old parts of the
log under whatever policy was newest.

[Audits](audit.md#missed-actions) had counted 20 to 50 missed rollbacks in each run with policy edits, and had put them down to
the replicas knowing better than the checker. That hid a worse case. A threshold is usually raised because some service sits
just above it. Such a service stayed "failing" in the replicas until its next deploy, however many days later, and a bad deploy
was then dismissed.

## Options

Each was judged on 300 s chaos runs with `--orders`.

| option | missed, a run | look-alikes acted on, a run | |
|---|---|---|---|
| Keep the old state | 22 to 40 | 2 | The case above has no bound in time |
| Reset a condition when a checkpoint from an earlier policy is loaded | 4 to 13 | 1 to 12 | Built, and replaced |
| The gate lists where each condition changed, and replicas read each sample by the conditions of its time | 0 to 2, none of them for this reason | 0 to 3 | **Kept** |
| Keep "failing" while every later sample also meets the new threshold | | | Not built. It is kinder to a service that really is failing, but it is a second definition of firing, which the gate would not share |

## What I got wrong

The second option reset the condition at the checkpoint's position, which differs from worker to worker. Their beliefs then
differed, and a dispute made each check its own belief against today's threshold, find it refuted, and drop it. So one
returning machine made all five forget, and wrong rollbacks tripled. Every run still passed, since the checker only counts
those. The auditor noticed the count, and showed that a wiped disk had always had the same effect.

The rule that I had missed is the gate's own: state must be a function of the log alone, whenever it is read. A test now
restarts a replica from every point of a random log, and compares its conditions with those of one that never stopped.

## The inventory, and names

The same fault had two more forms. "More than half of its instances" was counted by today's inventory, and a condition was known
by today's name.

| option | result |
|---|---|
| Leave out instances that joined the catalog after those that were failing | This was the rule. It missed those that left, or came back |
| A replica that reads an old deploy believes only what holds over every instance that the service ever had | Built, and replaced. Wrong in 60 of 294 enumerated cases, and it left a real run's wrong rollback in place |
| At each edit, the gate records the instances of every recent deploy whose service changes | **Kept.** Right in all 392 enumerated cases |

Twice I reached for a heuristic to spare the gate some state. The exact record is a few entries, since it needs only the services that
were both deployed in the last 15 minutes and edited.

For names, the wrong action was an undo: a new condition starts clear, which looked like a recovery. My first fix doubted conditions
that the old policy had not declared, and a rename in two edits got past it. The gate now doubts whatever an undo takes for clear and did
not rest on before the edit.

## What it costs

For one run of samples after a change, up to 30 s on a quiet series, a failing service is unknown. A deploy in that time
can be rolled back to a version that is no better. The audit's rough count was 10 to 39 such services in a run that changes
thresholds every 30 s. The checker calls those rollbacks right, so they are in no figure above.
