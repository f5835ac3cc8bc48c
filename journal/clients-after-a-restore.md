# Clients after a restore

## The problem

A restore takes the log back. A follower at decision 900 then waited while the cluster made new decisions 701 to 900, and never saw
them. A producer at batch 50 got `gap` for ever.

## Following

| option | verdict |
|---|---|
| Notice that the cursor is above the total | Misses a history that has already grown past the cursor |
| Compare the generation in each answer | A gateway learns the generation a moment after its gate does, and it does not say where the histories part |
| **Read the last decision again after each page** | Exact, and needs nothing from the server. It costs one small read a page |

The check comes after the page is read, so a restore between the two cannot slip a page through. Where the histories part is found by
bisection on `time`: whatever was decided after a restore is later than what was lost in it. `follow()` raises and does not just go
on, because a consumer that keys its own records by number would overwrite them. A cursor kept as a bare number cannot be checked
once the new history has passed it, so `follow()` also takes the decision itself.

## Producing

With one batch in flight, `gap` can only mean that the log has lost the producer. Going back to the number that the log expects could
meet a delayed copy of an old batch under that number. A random new name would store a batch twice if the program then crashed and
resumed from its saved name and number. So the new name is a hash of those two.

## Whose error is it?

`send()` used to raise for whichever batch failed first, so a caller who sent its own again stored it twice. Now each queued batch has
its own outcome, and rejections that nobody awaits are kept for `flush()`, with their bytes. `add()` runs the gateway's own parser on
the event, so a wrong one never joins a batch.
