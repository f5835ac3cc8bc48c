# Bug 310: an empty version label meant that a bad deploy was not rolled back

**Found by** the model-run tester of clients and connectors.

**How it showed.** A chart with no `appVersion` had the version `""`, and the page said that there was no earlier good version.

**Cause.** An empty label was taken for a name, and the evidence takes that name for no version.

**Fix.** An empty label is no label. A service that 0.6.0 left nameless gets its name with no deploy notice.

**Tests.** The two on empty and nameless versions in `tests/discovery/test_what_is_a_deploy.py`. The script passes on a real control plane.

**Cost.** None known. Nothing was timed.
