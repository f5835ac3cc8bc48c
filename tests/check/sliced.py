"""Turns a whole record into the form that a run too large to read back leaves."""

from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby
from unittest import mock
from zlib import crc32

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch_lab.check import sent
from galewatch_lab.check.judge import judge
from galewatch_lab.check.reading.history import acknowledgements
from galewatch_lab.check.record import Batch, Record, read_page, start_record

SETS = 3


def sliced(record, folder):
    """Divides the subjects among a few senders' sets, each of which keeps all its subjects' events."""
    entries = [msgspec.json.decode(line) for page in record.log for line in read_page(page).splitlines()]
    start_record(folder, run := replace(record.run, log="outline"))
    answers = (answer for batch in record.all(Batch) for answer in acknowledgements(batch))
    acknowledged = {at for answer in answers for at in range(answer.first, answer.first + answer.count)}
    outline, subjects, excerpts = [], defaultdict(set), defaultdict(list)
    for (is_event, time), alike in groupby(entries, lambda entry: (entry["type"] == "event", entry["time"])):
        alike = list(alike)
        summary = {"position": alike[0]["position"], "time": time, "type": "events", "count": len(alike)}
        outline += [summary] if is_event else alike
        for entry in (each for each in alike if each["position"] in acknowledged):
            subject = next(filter(None, map(entry["event"].get, ("service", "host", "tenant"))))
            subjects[name := f"set{crc32(subject.encode()) % SETS}"].add(subject)
            line = msgspec.json.encode(entry["event"]) + b"\n"
            excerpts[name].append(sent.Excerpt(np.array([entry["position"]]), line))
    # The record's own producers stand in the first set, with no excerpts.
    producers = {name: [name] for name in sorted(subjects)}
    producers[min(subjects)] += {batch.producer for batch in record.all(Batch)}
    for name, names in producers.items():
        sent.write_set(folder, sent.SentSet(name, sorted(subjects[name]), names))
        for producer in names:
            sent.write_excerpts(folder, producer, excerpts[producer])
            batches = [batch for batch in record.all(Batch) if producer == name]
            (folder / f"seen/{producer}.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(batches))
    return Record(run, record.seen, [msgspec.json.Encoder().encode_lines(outline)], folder=folder)


def judge_here(record):
    """Replays the slices in this process, which is quicker for small ones."""
    pool = ThreadPoolExecutor(1)
    with mock.patch("galewatch_lab.check.slices.replaying.ProcessPoolExecutor", return_value=pool):
        return judge(record)
