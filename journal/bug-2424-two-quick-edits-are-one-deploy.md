# Bug 2424: two quick edits of a pod template are one deploy

**Found by** a model-run tester, on real processes. Missed action, with a page.

**Promise.** docs/discovery.md: any change to a pod template is a deploy. Only deploys while discovery was down are said to cost a rollback.

**How it showed.** A tool patched the image, and 20 ms later the environment. The version failed, and its rollback was refused: it "would skip revision 2, which may be sound". No pod of that revision had served well.

**Cause.** `discovery/kubernetes/source.py`, line 28, gathers changes for 0.1 s, and `Fleet.put` keeps only a workload's newest template. The first edit gets no notice, so it is never in `known_bad`.

**Runs.** One workload of three, and one of one in another run, on a real control plane. Edits 0.1 s or more apart, and two `kubectl` commands, were all rolled back. 0.8.0 has it too.

**Fix.** An edit that comes before the last one has been looked at waits, and each look takes one. A workload keeps up to 50.

**Test.** `tests/discovery/test_quick_edits.py`, with seeded edits and looks.

**Cost.** The last of several quick edits is logged 0.1 s later for each one before it. Its date is unchanged.
