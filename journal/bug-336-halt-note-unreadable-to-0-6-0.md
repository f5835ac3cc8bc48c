# 336. A local stop that was noted during an upgrade is unreadable to 0.6.0

Found by a model-run tester who tried the fix of [136](bug-136-local-stop-on-a-full-disk.md), which brought it in. After going back, 0.6.0 logged the note as it was, and its gates set it aside.

**Cause.** The note was padded with zeros to the size of its spare file.

**Fix.** It is cut to the record's length, which takes no room, and the spare is padded again when the note is erased.

**Test.** `tests/system/test_halt_note.py::test_the_note_is_the_record_alone_as_earlier_releases_read_it`. The script passes, and so does 136's.

**Cost.** Cutting the note can give one block back to a full disk. The spare then keeps the other, which holds any reason of under 4 kB.
