# Bodies in flight

## The problem

A gateway reserved room for an upload as soon as it read `Content-Length`. Seven uploads that announced 16 MiB and sent one byte shut
out every sender for a minute. In the other direction nothing was counted at all: each reader that asked for a page of the log and
stopped reading pinned two copies of it, and 200 of them took 5.4 GB. Separately, aiohttp's decompression handed us a gzip body that
lacked its end as if it were whole.

## Options

Only the last was built. The others fell on paper.

| option | why not |
|---|---|
| Charge an upload for the bytes that came, and refuse newcomers when full | Seven uploads that send 15 MiB and then stall shut everyone out as before |
| When full, cut off the largest | Twenty honest large uploads on slow links would cut each other off just before the end, and none would finish |
| Spool to disk, as nginx does | It moves the problem to the disk that the log needs |
| Stream the log's pages | A lost quorum in mid-page could no longer be a 503, and every other large answer would need the same change |
| **One pool for each direction. Cut off the stalled, then the newest large one** | The oldest always finishes, and a small request never gives way to a large one. One middleware covers every route |

"Stalled" is less than 64 KiB in half a second, so a trickle does not count as progress. It matters only when the pool is full.

| | after |
|---|---|
| 60 stalled readers of 100,000 positions | 73 MB to 195 MB in one run, and to 226 MB in another |
| 60 uploads that stall after 15 MiB each | 138 MB to 241 MB. A batch of 5,000 events was then stored in 27 ms |

Decompression is now one call into cramjam, on the whole body, into an anonymous mapping of the limit's size. It reads every gzip
member and zstd frame, and a test cuts a body at every byte.

## A mistake

The Collector's default batch of 8,192 records did not fit in 8 MiB, so I raised OTLP's limit to 32 MiB. Then I sent 30 MiB of empty
records, 2 bytes each. The parser took the gateway to **2.4 GB** before any count of ours could run. A limit on bytes does not bound a
parsed message. Parsing in pieces would, but needs a walk of the wire format for each of two encodings. Instead we count braces in
JSON, and bytes below 32 in protobuf, which every short record needs for its length and text seldom has. That allows about as many
records as 8 MiB did, and four times the text.
