# Bug 897: the checker objects to three more random histories, and it is not known who is right

**Found by** a model-run engineer, who compared 115 histories before and after the fix of [bug 895](bug-895-firing-through-a-version.md). All three occur with and without it.

| seed | the checker objects to | what is known |
|---|---|---|
| 324 `instances` | Two look-alikes, decisions 36 and 41 | Neither is an action |
| 332 `labels holes` | The undrain of h5, decision 18 | One series clears on three samples at 170 s. An edit at 171 s asks for six, and the undrain at 184 s follows the fourth. It may be a wrong action |
| 354 `labels holes` | The rollback of s2 from v3 to v0, decision 37, as "no better" | v0's last samples look healthy, which points to the checker. The inventory had named v3 from 83 s to 107 s, long before its notice at 203 s |

**Fix.** None yet.

**Test.** `tests/known_bugs/test_disagreements.py`, three expected failures.
