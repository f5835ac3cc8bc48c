# What the console may claim

Three faults had one shape: the page showed, or acted on, something other than what the person needed to know.

## A dialog lifted a newer stop

Resume read the log's head when Confirm was pressed and sent that as its prefix, so the gate's check for an
overtaken order could never fail.

- *Read the head when the dialog opens.* Rejected unbuilt. The page is up to a poll old, so a stop given in that
  second is under the head and was never shown.
- *Send the head that the overview was read at.* Rejected unbuilt. The overview's controls are the gateway's own copy,
  which may be older than that head.
- *Send the position of the very stop or hold that is shown.* Chosen. The gate already keeps it (`set_at`), and it
  travels with the record, so there is no race. The dialog also names that order's author and reason.

A restore reuses positions, so the page reloads when the generation changes. That path has no test.

Release also sent no `kind`. Once vetoes became holds, the button beside a veto would have lifted the hold on the
whole target.

## A hung log was green

Green meant that the gate heard the machine's worker, and a worker reports through any member. The worker's prefix
would tell in time, but 500 entries count as fresh, and the idle test cluster logs about 12 a second. So the overview
asks each member's log, gate and executor directly. It costs 15 small calls a poll, and an overview takes a second
while a process hangs.

## "act" was green

A decision never changes, and an action does. The feed now follows the actions of the rows that it shows, at most 20
reads a poll, and says "decided" in grey until it knows. Only `done` is green.

Looking at screenshots found what the tests had not: a badge that covered a kind's name, three budgets all called
"the fleet", and a passed `unless` check that read as if the look-alike were true.

## A flake that was the test's fault

One test twice waited 120 s for a drain. The helper that makes three samples read the clock three times, and in 904
of 10,000 calls two readings were equal. The fold rightly counts a repeated timestamp and value once.
