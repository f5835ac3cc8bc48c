# Bug 510: a bucket that refuses overwrites lost the archive's sightings in silence

**Found by** a model-run tester, who read Google's retention policies beside the source, and staged it with a mock bucket.

**Cause.** The leader replaced one object each minute, and swallowed any failure. So the guard against snapshots that are put back stayed at its first sighting.

**Fix.** The leader replaces the newest sighting and reads it back. If that fails, it writes the next number. A reader finds the last number by doubling and
bisecting, since the archive's keys need not allow a listing. If a sighting can be neither written nor read for 10 s, `archive_failing` pages.

Always taking a new number is simpler, but would leave 525,000 files a year in every shared folder. The other objects are named for their content, and are never replaced unless damaged.

**Tests.** `tests/log/archive/test_refused_sighting.py`.

**Cost.** About eight small calls a minute where there was one. After a year on write-once storage, a search takes about 40 more.
