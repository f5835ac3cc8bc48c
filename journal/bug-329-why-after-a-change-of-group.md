# Bug 329: `why` answered 500 if a service changed group while its slot was open

**Found by** the model-run tester of the record.

**Cause.** It took the owner's group from the slot's name, which was given before the change, and so found no proposal of the new owner.

**Fix.** A voter's proposal is the one that names its group as a second, or else the owner's.

**Test.** The last in `tests/operations/test_why.py`. The tester's script passes. **Cost:** none known. Not timed.
