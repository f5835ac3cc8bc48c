# A moved exporter, or a second one

Bugs [363](bug-363-another-exporter-paid.md) and [359](bug-359-failed-scrape-drops-fact.md) left one history: exporter A stops, and B starts with the same labels but for its address. If B is A moved, the host must be undrained when B reads healthy.
If it is another exporter, that undrains a faulty host. One host's log is the same in both.

| option | why, or why not |
|---|---|
| Follow every move, as before | Wrong in any fleet that runs two such exporters on a host |
| Follow none | Every repaired host whose exporter is a pod goes to a person, against the promise. Kept as `follow_exporters: false` |
| Compare ports, or pods' name prefixes | Schedulers that hand out ports change them at each restart, and stored variants have only hashes |
| Stop following a family for ever once it has had two exporters | One slow replacement would end automatic undrains for good, with no way back |
| **Stop following a family while any host has two** | Chosen. A fleet that has second exporters nearly always shows them somewhere |

Two count as side by side after `unknown_after_s`, since a replaced pod is scraped beside its successor while it terminates. Only the elder row is marked, so the mark goes with it.
A newcomer that was refused stays refused. Signals of instances are left out: two pods of one service on a host are usual.

**Cost.** In such a family, a real move pages. Each table has 32 KiB of counts, which are worked out from the rows when it is loaded. A row takes the slow path only while it is young beside another.
Not timed. This is the one rule of the samples' fold by which one host's reading depends on another's. A replica that holds only some hosts may follow a move that the gate does not, and the gate decides.
Shards now share these counts by [surveys](pure-partitions.md), and each holds every host's facts.

**Tests.** `tests/evidence/facts/test_second_exporters.py`. Its last test is the limit that remains, which the manual states.
