"""Ways from JSON Lines to columns, in ns an event, on the full fleet's events in batches of 8,000.

    pip install orjson pyarrow polars
    POLARS_MAX_THREADS=1 taskset -c 0 python experiments/json-in/rivals.py

Each is timed on whole bodies, and on pieces of 64 KiB. The libraries only decode: they look nothing up.
"""

import gc
import time

import msgspec
import numpy as np
import orjson
import polars
import pyarrow
import pyarrow.json
from cuckoo import HashTable
from galewatch.fleet.feed import Feed
from galewatch.fleet.script import Script
from galewatch.fleet.workload import Workload

from galewatch.evidence.event import Event
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.policy.catalog import Catalog
from galewatch.policy.inventory import Inventory
from galewatch.policy.parse import default_policy_text, parse_policy

script = Script(Workload(1, scale=1, duration_s=10))
feed = Feed(script, np.ones(len(script.fleet.names), np.bool_), 0)
takes = (feed.take(number * 8000 / feed.events_per_beat) for number in range(1, 21))
bodies = [feed.render(rows, endings, 1.8e9 + beats) for rows, endings, beats in takes]
inventory = msgspec.convert(msgspec.to_builtins(script.fleet.inventory()), Inventory)
catalog = Catalog().extended(parse_policy(default_policy_text()), inventory)
index, cuckoo = SeriesIndex(catalog, {}), HashTable(np.fromiter(map(hash, catalog.keys()), np.int64))
decode = msgspec.json.Decoder(Event).decode_lines
NUMBERS, WORDS = ("ts", "value"), ("signal", "service", "host", "tenant", "text")
ARROW = pyarrow.json.ParseOptions(
    pyarrow.schema(dict.fromkeys(NUMBERS, pyarrow.float64()) | dict.fromkeys(WORDS, pyarrow.string()))
)
POLARS = dict.fromkeys(NUMBERS, polars.Float64) | dict.fromkeys(WORDS, polars.String)


def comprehensions(body):
    """As released in 0.1.0, less its check of the line breaks."""
    events = decode(body)
    hashes = [hash((e.signal, e.service, e.host, e.tenant)) for e in events]
    return (
        cuckoo.find(np.fromiter(hashes, np.int64, len(events))),
        np.fromiter([e.ts for e in events], np.float64, len(events)),
        np.array([e.value for e in events], np.float64),
        [e for e in events if e.text is not None or e.labels is not None],
    )


def pieces(body, size):
    start = 0
    while start < len(body):
        stop = body.find(b"\n", start + size) + 1 or len(body)
        yield body[start:stop]
        start = stop


def ns_an_event(way, size):
    parts, times = [piece for body in bodies for piece in pieces(body, size)], []
    for _ in range(9):
        began = time.process_time()
        for part in parts:
            way(part)
        times.append(time.process_time() - began)
    return round(min(times) / sum(body.count(b"\n") for body in bodies) * 1e9)


gc.disable()
for name, way in {
    "msgspec, decoding only": decode,
    "orjson, as one array": lambda body: orjson.loads(b"[" + body[:-1].replace(b"\n", b",") + b"]"),
    "pyarrow": lambda body: pyarrow.json.read_json(
        pyarrow.BufferReader(body), pyarrow.json.ReadOptions(use_threads=False), ARROW
    ),
    "polars": lambda body: polars.read_ndjson(body, schema=POLARS),
    "msgspec, comprehensions and a cuckoo table": comprehensions,
    "msgspec and the kernel": lambda body: index.rows(decode(body)),
    "the same, with the check of the line breaks (always in pieces)": index.rows_of_lines,
}.items():
    print(f"{ns_an_event(way, 1 << 30):5} {ns_an_event(way, 64 << 10):5}  {name}")
