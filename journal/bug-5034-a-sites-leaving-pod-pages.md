# Bug 5034: a named site's terminating pod pages, and two Mimir tenants are refused

**Found by** two model-run testers, on real processes, just after 0.10.0. It has two halves.

**A terminating pod paged as `instance 'east/'`. Fixed.** A series with no subject kept its site by having the prefix written over its pod's name. So nothing knew that the pod had just left, and all such pods shared one timer. The name now follows the prefix. Alerts keep the bare prefix, since the gate reads that as speaking for the whole site. The test is `test_a_sites_pod_that_has_just_left_is_known_by_its_name`.

**Two tenants of one Mimir are refused as one store. Open.** The header that names a tenant is among the URL's credentials, which the log does not have, so the gate cannot tell the two apart. A fix must log a digest of that header. None was tried. `test_5034_*` in `tests/known_bugs/test_sites.py` is expected to fail.
