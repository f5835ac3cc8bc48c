# Bug 412: OTLP scopes were one series

**Found by** a model-run tester of the clients and connectors. One meter's healthy gauge undrained a host that another's had drained.

**Cause.** The decoder ignored the scope.

**Fix.** A metric's scope counts by its name and attributes. Its version does not, or each upgrade of a sender would strand a debt. Nor does a log record's, which only names the logger.

| Option | Result |
|---|---|
| Make the scope one more label | A series that fired under 0.6.0 could never recover: its hash has changed, and the labels are not stored |
| Make it a scraper's label, like `instance` | A healthy scope would succeed a silent one |
| Mix 13 bits of it into both of the variant's hashes | Chosen. The two differences from the old variant are equal, so the fold knows which row a scope came from |

The upgrade marks the rows and facts that 0.6.0 kept, and the first scope to speak takes each over, as in [372](bug-372-labels-after-an-upgrade.md).

**Tests.** `tests/evidence/facts/test_scopes.py`.

**Cost.** Two scopes of one series share a hash once in 8,191 times. A sender whose series fired under 0.6.0, and whose first sample after the upgrade has a new `process.pid`
or the like, is not recognised: the subject stays unknown and a person is paged. A scope that cannot be parsed now costs its points.
