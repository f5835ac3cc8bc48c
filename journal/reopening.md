# Reopening: a release never needs the last one's rules

## The problem

In 0.5.0 a mark held only digests. So whatever was decided since the newest seal, up to 30 s of a storm, existed only as a
function of that release's code. Its plan for upgrades was that two old gates would fold to a fence and hand over a snapshot.
A model-run trial raised the rules' version by one, and found four faults in that plan:

- A cluster that was stopped or killed had no old gates, and answered 503 for ever.
- Three members voted for a snapshot that they had not loaded. If they could not decode it, going back did not help.
- Before the first seal nothing named the rules, so the new ones silently folded the log again, and decided otherwise.
- The converter for 0.4.0 imported 20 live modules, so any change to the evidence layer changed what old data meant.

A fifth fault had the same root: a gate that loaded a seal was not always the gate that had written it. A budget's window was counted from the
clock at the restore, and from the clock at the last step otherwise. If it ended between the two, all five gates disagreed with their own marks for ever.

## What to log

The first four rows are from a model of the protocol that was run before this work, 20,000 runs each, and were not run again.

| option | result |
|---|---|
| Log only decisions, and work out the rest again | 1,336 failures: an action can stop being in force with no decision |
| Log rows after they have been released | 4,923 failures |
| Let marks count after the fence | 3,963 |
| Trust rows that were not confirmed | 753 |
| A snapshot of the lasting state before any output | Sound, but 47 kB each in a storm at half of Northgale, and it grows with what is in force |
| Keep every release's fold | Sound, and needed this once for [0.4.0 and 0.5.0](frozen-release.md). Each release would add ten thousand lines |
| **Marks carry the changed rows, and the digest covers them** | Chosen |

## How rows are found

| option | verdict |
|---|---|
| Each place that changes lasting state also emits a row | Not built. There are dozens, and the evidence layer and the arbiter were being rewritten at the same time. One that forgot would lose data only at an upgrade, a year later |
| Compare the state before and after a step | Not built: it costs the size of the state at every step |
| **Dictionaries that remember which keys were written** | Chosen. `Watch` walks the structs, and takes every field unless it is listed as working state. So a new field is logged by default, and a list or a set is refused at the start |

That default paid off within the hour: receipts, budget windows, departures and the source's heartbeat all arrived in other changes, and none needed a line here.

A row is addressed as in the checkpoint, and is applied to the *old* release's checkpoint as plain data, before the upgrader runs. So a later release writes one
upgrader, for the snapshot, and none for rows. A log's first step carries a blank checkpoint for the same reason: an upgrader never meets half a state.

## What it costs

`experiments/marked_rows`, on `galewatch bench storm --scale 0.5 --duration 50 --spikes 0`, with 50 changes a second. One run each, on a busy host.

| | bytes a decision | more log | copies of each step |
|---|---|---|---|
| Every mark carries all the steps that it covers | 2,462 | 10.9% | 2.2 |
| **A mark leaves out what a standing mark has** | 1,961 | 9.0% | 1.5 |

Finding, encoding and hashing the rows is 3.9% of the fold's CPU. Uncompressed, one copy is 980 bytes of decision, 980 of target (a whole row at the commit, the claim,
the result and each timer), 300 of ended action and 270 for the patches. Marks are small, so zstd gains only 2.6 times. A shared dictionary, or rows for single fields of a
target, would roughly halve it. Neither was tried.

With one copy, a gate whose memory fails between hashing a row and packing it could leave a step with no sound copy. The digest then refuses the upgrade, which changes nothing,
and the next seal ends the matter. That is the price of the second row.

Steps that nobody waits for (a patch, a page that was delivered) change the digest but hold nothing back. Otherwise a stream of patches would keep every read waiting for marks.

## Where the rules change

The first plan was the fence's entry, as in 0.5.0: fold the unconfirmed tail in a special mode, and seal there. **Sealing at the last confirmed entry is simpler.**

- The ledger's test is one comparison, `seal.index == confirmed`. That alone is safe. The fence only keeps `confirmed` still for long enough.
- 0.5.0's frozen fold stops exactly where its digest can be checked, and never meets an entry that its gates had failed on.
- The tail is ordinary log for the new gates, with set-asides and all. They only ignore old votes and decide nothing, or a long tail would escalate every open need.

Going back had a trap. If the fence changed the ledger's epoch, then a 0.5.0 process, which cannot read the new statement, would disagree with a member whose ledger
snapshot the new release had written. So `Waiting` changes no field that 0.5.0 knows until the third vote, and is forgotten at each new term. Going back always brings one.

Each member converts for itself, and three results must be equal. Copying the first offer would let one faulty member choose the state. 0.4.0 is the exception,
because its state comes from each member's own checkpoint.

## What went wrong

- **An integer in a float's place.** `Moment(0, 0)` encodes as `[0, 0]`, and as `[0.0, 0.0]` once it has been restored. Every restarted gate disagreed with its peers. It came in
  from another change ten minutes before, and was first taken for a fault of the rows. The simulator now names the field that differs.
- **Sorted rows lost the tables' order,** which decides what is forgotten first. Nothing failed but one comparison: the simulator reopens from the log's start, and members from
  their newest seal. Real members that had fetched different seals would have offered different snapshots. Updates are now sorted, and new keys keep their order.
- **The refold left watches behind,** with the same effect. It now hands over the evidence alone.
- The first figure was 4,136 bytes a decision, and sent us looking for a leak. Two fifths of it was the founding inventory's series numbers, logged four times.

## Checks

- `galewatch simulate restores`: gates restored at random entries under random policies must save the same bytes and reach the same state. Reopenings from any earlier
  checkpoint must equal an upgrade of the state itself.
- `galewatch simulate upgrades`: a made-up release with other rules and another layout takes over under faults, and the checker judges one history across both.
- `tests/gate/server/test_later_release.py` does the same with real processes.

## Changing the rules

A release that decides differently raises `RULES` in `gate/records.py`. Workers do not check that, so it also raises `VERSION` in `wire/frames.py`.
It leaves `LOG_VERSION` alone if it can, so that [both releases share the log](two-releases-one-log.md), and [shuts out the release before those](one-release-back.md).
If the snapshot's layout changes, it raises `FORMAT` in `gate/checkpoint.py`, and adds a step to `galewatch_compat/steps.py`.
It must decode every earlier frame and record, and write none in a new format before it has taken over. An acknowledged stop or patch stands, even if the new rules would refuse it.
`gate/server/handover.py` has the steps of taking over.
