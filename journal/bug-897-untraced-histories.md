# Bug 897: the checker objects to three more random histories, and is right about two

**Found by** a model-run engineer, who compared 115 histories before and after the fix of [bug 895](bug-895-firing-through-a-version.md). Times are seconds into the run.

| seed | whose | smallest history | the rule |
|---|---|---|---|
| 332 `labels holes` | The gate's: a wrong undrain | A host sends eight bad samples and four healthy ones. An edit asks for six, and the host is undrained with no further sample. A retracted sample passes for one of the four | Where four samples do not settle a changed condition, it is unknown until its next run |
| 354 `labels holes` | The gate's: a wrong rollback | v0 has three bad samples, of which the third is retracted, and then eight more. v1 fails, and is rolled back to v0 | A retraction reworks a condition without those samples, and no rollback goes to a version that was failing |
| 324 `instances` | The checker's, and no action | v0's last pod leaves at 90, with no whole run of its own, in the place of one that failed. The inventory names v0 again from 199.5 to 210, when no pod runs it. The gate later calls v0 "no better" | Patches may be two minutes late, and a pod with no whole run is judged by the one that it replaced |

**A wrong guess.** The first reading of 354 was that v0's last samples looked healthy. That is true only before v2. After v2's rollback, all of v0's were bad.

**Seed 324** is of [bug 622's kind](bug-620-gate-and-checker-disagree.md). The checker did try v0's last pods, but without those that they had replaced. It now tries those too, if the last left within two minutes of the inventory's change.
The manual could also be read to call v0 unknown there. Neither reading rolls back, so the checker allows both.

**Seed 332's fix.** A series that has recovered stays clear through an edit only if its healthy run meets the new terms. One that never fired is left alone, or an edit would make a whole fleet unknown.

**Seed 354's fix.** The smallest history above was a second wrong guess. It fails only with a retraction that has no log time, which the test sent and no gateway does.
With that time given, the seed showed a real fault: an instance whose samples were all retracted counted as well, and outweighed one that was failing. It now counts as silent, and too few bad samples that remain leave it in doubt.

**Tests.** `tests/check/test_random_policies.py` (seed 324), `tests/evidence/test_edits.py` and `tests/evidence/test_retraction.py`.
