# Testing the fixes of repeated effects and late orders

A model-run tester who wrote none of the product tried to break the fixes of bugs 109, 134, 138, 226, 227, 495, 506 to 508, 510, 515, 516, 520, 523 and 536.
It used five or six real machines on one host, 0.7.0's own build for upgrades, and a webhook written to 0.7.0's manual that keeps its numbers as doubles.
It read the manual and then the source before the first run, so most scenes aimed at a guess. Each ran once, and those that broke ran again after the fix,
but for 635 and 636, which have only their tests.

## What broke

| bug | scene | now |
|---|---|---|
| [630](../bug-630-garbled-202.md) | A 202 arrives in one read with a malformed body | Fixed |
| [631](../bug-631-409-for-a-second-copy.md) | A proxy sends `execute` twice | Fixed |
| [632](../bug-632-snapshots-from-before-an-upgrade.md) | Snapshots of 0.7.0 are put back after an upgrade | Fixed |
| [633](../bug-633-late-orders-after-a-recovery.md) | A late `resume` meets a second stop, or a recovery by 0.7.0. A grant names another generation | Fixed |
| [634](../bug-634-going-back-doubts-disks.md) | Two members go back to 0.7.0 | Fixed |
| [635](../bug-635-accept-across-an-upgrade.md) | A loss grows during an upgrade | Fixed |
| [636](../bug-636-accept-applies-twice.md) | A late copy of an acceptance meets a new follower | Fixed |
| [637](../bug-637-removed-worker-takes-requests.md) | A worker is removed, and has no successor | Open |
| [638](../bug-638-empty-object-as-a-decision.md) | A proxy answers `{}` to an action | Fixed |

Four of the seven fixes concern an upgrade: a new rule rested on something that 0.7.0 had never noted, or wrote what it could not read.

One regression stays, by design. A webhook of 0.7.0's manual may answer 409 for its own reasons. That now stops the cluster once after the upgrade, and once after each full restart.
No question to the target tells that 409 from a fence's, so the stop's reason names both causes.

## What held

| mechanism | tried |
|---|---|
| Keys | Twenty orders sent under 0.7.0 and again after the upgrade changed nothing, and got their first answers. A stop's answer has its new field |
| Orders | 0.7.0's command line works against 0.8.0. A bare lift of a switch that 0.7.0 had just lifted gets 409, and passes under the same key with the `prefix` from that answer. A client that outlives a recovery can still replace the inventory |
| Fences | They rose across an upgrade, a plain restart and two recoveries, as doubles too. A restart began no generation |
| Upgrades in mid-action | An action that was being turned away with 429, and one whose 202 hung, each ran once |
| `recover` | An action that ran at a later attempt, or was approved after the backup, was `done`. One that never ran was `cancelled`. That held for a recovery by 0.7.0 with an upgrade before the `resume` |
| Answers of a webhook | A 202 that hangs in chunks, follows a 103, has bad gzip or 20 MB, and a 200 that streams, each started once |
| Answers to the client | With 217 answers cut or replaced, 150 batches were stored once and in order, and four actions ran once |
| Stops | A call that was held up on its way was listed, voided and refused while a machine was paused. The action was `cancelled`, and no generation began |
| The archive | The old one was wiped at the first `archive_moving: false`: after an upgrade in mid-move, after two moves with a machine paused, after the leader was killed, and after a move and back. Every sampled batch was still read. With the archive unset, it stays true |
| Producers | After 66,000 newer ones, those from 0.7.0 kept their numbers, through a restart, a wiped disk and a recovery |
| Workers | One was moved three times, from a removal under 0.7.0, with the old ones running or paused, and a full restart between. Only the listed one was ready |
| Disks | Three members had a quorum after `chmod`, `chgrp` and `chown` while stopped, and after `chmod` while running and then a kill |

## Not reached

Kubernetes's labels, a bucket that refuses overwrites (510), real mount points (226), `rsync`, and a webhook in a real JavaScript runtime. Nothing ran under load.
A scene that put a folder back over itself could not tell whether the member had noticed, so only `tests/log/test_brands.py` speaks for that.
The stop's scene paused a machine without confirming that it was the claimant. By reading only: a move copies segments to a new archive on the root file system, which new segments are kept back from.

## Review of the checks that were changed

Each was read against its history since `e8d01a3`.

| check | verdict |
|---|---|
| Bug 109's expected failure, removed | Sound. It never passed, and the refusal and the page `away` each have a test on real processes |
| Bug 495's expected failure, replaced | Sound. One test has the start told while the body is open, and another allows no second attempt. Garbled bodies were missing, and are added |
| A copy's fence, no longer higher | Sound, under the new K5. The lower fence and the higher one after a generation are both asserted |
| One void no longer cancels after a generation | Stricter |
| The clock in the test of a stop between claim and call | Sound. The assertions are the same, and a paused claimant has its own test |
| The fixtures' mock target | Sound. It no longer says `done` of an attempt that it never got |
| The lab's target refuses with 422 | Sound, since the manual now asks for that. No fault run meets a webhook's own 409 any more: `test_fences.py` has its effect |
| The harnesses of `test_paging.py` and `test_cancelling.py` | Sound. No assertion changed |
| `archive_moving` in `test_status.py` | Stricter. Each old case remains, and the one that changed now errs on the safe side |
| Real positions in the archive's tests | Sound. A stale change is still sent, and still loses |
| Pushed-out producers, and bug 227's expected failure | Stricter |
| Bug 226's mount point, removed | Sound as a stated limit. It never passed |
| Bug 226's `cp`, removed | **Left a gap.** Nothing then ran copies that have a hole. A new test asserts that every member reports it |
| Bug 236's two, removed | Sound as stated limits. Neither guarded anything that held |
| `serving` in `test_identity.py` | Sound. It is only a wait |
| `test_late_lifts.py`, rewritten | Stricter, but it **dropped one case**: a bare `live` after a `shadow` that tightened another person's `approve`. That is restored, and passes |
| Bugs 138 and 480, moved | Sound. Both now pass, and assert more |
| Resumes with a `prefix` in `test_faulty_gates.py` and the simulator | Sound, as bug 138's fix requires. Bare lifts have their own tests |
| A yes that is taken back, in `test_first_seconds.py` | Sound under bug 231's rule. It asserts both the wait and the yes after it |
| A finding that is never reused, in `test_causes.py` | Sound. It forbids eight wrong rollbacks that it used to expect. Distinct calls are now asserted over two rollbacks, not eight |
| Bug 231's expected failure, removed | Sound as a stated limit. Both sides of the limit have a test |
