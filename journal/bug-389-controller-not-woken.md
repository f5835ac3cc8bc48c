# Bug 389: a controller that changed while room was lent was not woken

Found by CI, where a test failed once.

## How it showed

A ReplicaSet did not get its annotation, so it would have waited out its backoff beside the room.

## Cause

The annotation was written on an object that had been read before the loan, and a conflict was taken to mean that the controller had woken anyway. It had, but before the room was there.

## Fix

The controllers are read again once the quota is enforced. Every loan wakes, also one that needs no higher limit, so the annotation `contested` is gone.

A first test tried to drive the controller's backoff to 1,000 s and wait for the pod. It passed without the fix, 30 s late, so it was dropped.

## Test

`test_a_controller_is_woken_though_it_changed_while_room_was_lent` in `tests/actuators/kubernetes/test_throttles.py` forces the conflict. It replaces the test that met it by chance.

## Cost

Three more lists and one write for each loan. Bug 348 has the times, which did not grow.
