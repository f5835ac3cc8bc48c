# What senders mean

## Counters

An OTLP counter that rested at 11 was over a threshold of 10 for ever. The obvious fix is to turn it into a rate at the gateway. I did
not, for three reasons. Behind a load balancer each of five gateways would see the same jump once, so one reading would count five
times. The log would hold a number that nobody sent. And a threshold does not say whether it is for each second or each export. So a
total whose name is a declared signal is stored as `NAME:total`, which no condition reads, and a person is paged. Rates belong in the
fold, which sees every sample once.

## Alerts

My first version dated each alert at its arrival in the gateway, and added a second row at `startsAt`, so that an alert which began
before a deploy would not be blamed on it. The fold then took to dating alerts by log time itself. That is better: no gateway's clock
matters, and the log keeps the sender's own times.

## Real programs

Two Prometheus servers with replica labels showed that three true readings never fired, under the rule that a run must span its
scrapes. The test's samples come at uneven times, as after a missed scrape. A series with a replica label is one server, so it is now exempt.
The Collector 0.152 showed that it can be set to send snappy, which we refused with 415, and it dropped the batch. With gzip, zstd,
snappy and JSON it now delivers all of 8,192 records of 2 kB, among them a Latin-1 line and a deploy whose version is a number.

## The cost of telling series apart

Each sample now needs a hash of its other labels. These are CPU times to decode remote write, as the median ratio to 0.4.0 (4 to 5 µs a
sample), in requests of 2,000 over the fleet's 240,000 series. The two versions took turns on one core of a busy host.

| version | ratio |
|---|---|
| All of a request's labels as two flat lists, and a cache of hashes | 1.3 to 1.5 |
| A cache of decoded labels, and one of hashes | 1.43 |
| Each series' labels as two lists, and no cache | 1.14 |
| And fewer calls to name the subject | 1.11 |
| And one encoding of the labels for the hash | 1.01 |

The lists come from declaring `labels` a single message with repeated fields, which protobuf then merges. OTLP has no such trick, and
costs about 1.25 times what it did.

I guessed wrong twice. Timing the versions one after the other said "equal" when taking turns said 1.2. And a cache of hashes looked
twice as quick as hashing while I repeated one request, but over the whole fleet's series no cache paid for itself.
