# Slices: what a shard or a worker holds of the fleet

Every process held the whole inventory and applied every patch, so 92% of eight shards' work was duplicated. A slice is an ordinary `World` of one
consumer's services. Figures are from `benchmarks/scale/slices.py`, on a hard storm tiled to ten times (6,000,000 rows and 1,811 patches a second,
8 consumers). Old and new took turns on one core, at load averages of 2 to 25. Nothing here ran on a cluster. The tiled log has today's number of
frames and its patches come ten at once, so a real fleet would pay more for calls than this one does.

## Choices

| question | chosen | instead of |
|---|---|---|
| A target's partition | A hash of sort and name | Its first rack or group, which changed when it returned, and needed a `World` |
| Slots of hosts and tenants, and numbers of groups | The fleet's own, in every slice. Deciders then come out the same by themselves | Dense slots, with deciders sent in each cut |
| When a slice frees a slot | When the fleet does, so late rows and returns read alike in every layout | Epochs of its own |
| A retired service, among workers | It is in every slice, since it may return in any group | Turning its facts into strays, which loses the mark of an ended series |
| Tables for routing and renumbering | By slot, behind a small directory of blocks. A policy leaves them alone, and a move is one write | By series, which is over twice the size |
| A host's action reads an instance's signal | Every slice holds everything | Rows to both owners. A service may move to any host, and its new reader would lack its deploys |
| An alias that a foreign instance claims | The cut tells the loser, and dictates `Touched.renamed` | Ignoring it, which changes whether a stay counts as lost |
| An opening | Picked from columns: 0.2 s to make and 0.3 s to load | Following the services as a patch: 2.1 to 2.9 s |

The rivals in the last column were reasoned about, and only the last was timed.

`tests/policy/test_slices.py` compares each slice with the whole world after random patches, policies, changes of shares and restores: its state, each `Touched`,
the numbers and the rows. It passed 90 more seeds once. It found that `shares_host` kept an old value when a listed instance's slot went to an entry of `hosts`,
so a restored world differed from a running one. That is fixed.

## Each gain by itself

| change | measure | before | after |
|---|---|---|---|
| `vet` plans nothing while there are blank slots enough | ms a second | 17 to 23 | 7 to 9 |
| `apply` skips unchanged fields, censuses and the count of wanted slots. The next two rows' changes were in the same race | ms a second | 203 to 255 | 137 to 169 |
| An adjacency appends changed items and repacks without sorting, instead of reindexing the whole topology | the longest ordinary patch, ms | 263 to 308 | 69 to 85 |
| Growth lengthens tables and indexes only new blocks | ms | 324 to 354 | 20 to 23 |
| A fold searches for one detail, and leaves a frame's texts undecoded | rows, ms a second | 415, 397 | 321, 315 |
| C gathers rows straight into the bytes that are sent | the same | 321, 315 | 306, 300 |
| C finds a stale frame's absent series | the same | 306, 300 | 280, 277 |

At today's size `apply` fell to 0.70, or about 100 µs a patch, and rows to 0.88. The leaner `apply` gave the same `Touched` and stored bytes as the old on 16,702 random patches,
but for the order of touched targets. Vetting, applying, cutting and dealing now take 0.39, 0.43 and 0.50 of a core.

## What failed, and what is left

- I expected the copying of rows to be the cost of dealing. A third was decoding 450,000 log lines a second to find a few deploys and strays among them.
  A frame that stored keyed details apart would save most of the 30 ms a second that skipping them still takes.
- The first search assumed that details are in order of row. Gateways list the keyed ones last, so it nearly always fell back, and cost 16% more.
- **An epoch still stops its process for 1.0 to 1.3 s,** every two or three minutes of such a storm. Freeing slots without looking up their names halved it at today's size, and did nothing
  at ten times. Flat lists of former names gave 0.80 to 1.08, and were dropped. The profile is flat: the closed catalog's JSON, former names, blanking, and the pairs of `Numbering.freed`.
  The cure is to free a bounded number of slots at a time, and to store only their names in place of a whole catalog. That changes the history's format and the gateways' stream.
- **The first inventory takes 14 to 15 s to apply,** about as before, and 4 s more to decode, check and cut. It is 35 µs of flat Python for each service, of which the collector is a tenth.
  A second, columnar way of adding services would be needed.
- A patch costs five gates 0.5 ms for `vet` and `apply` alone, and every further whole `World` adds 0.1 ms.
