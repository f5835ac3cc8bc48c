# Bug 136: a local stop on a full disk was forgotten at a restart

Found by a model-run tester of backups, archives and disks.

## How it showed

`stop --local` said that it had halted the machine. After a restart there was no stop, and a host was drained.

## Cause

The note that holds the stop was a new file, and failing to write it was only logged.

## Fix

A spare file keeps the room from the start. The stop is written over it, synced, and renamed into place. If even that
fails, as it may on a copy-on-write file system, the command says not to restart the machine, and the write is tried
again until it holds.

## Test

`tests/system/test_halt_note.py`.

## Cost

8 KiB for each machine. 0.6.0's note is read as it is. Time was not measured.
