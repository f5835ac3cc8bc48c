# Bug 131: a request of 4 kB blocked the decoding of every large one

**Found by** the model-run tester of clients and telemetry.

**How it showed.** 200,000 records of a declared signal shared an attribute of 3 MiB, which was hashed for each.

**Cause.** Labels were charged only after they had been read, and only if they were stored.

**The fix.** Series with over 2 KiB of names and labels share 256 MiB a request, charged before they are read. Ordinary
series are not charged, so such records crowd out no other.

**Tests.** `test_long_shared_labels_are_read_a_bounded_number_of_times_and_cost_no_other_record`. In the case the odd request
now takes 1.5 s and the ordinary one 0.1 s, at a load of 37.

**Cost.** Records past that limit are left out and counted. The times are in [bug
111](bug-111-one-record-costs-the-request.md).
