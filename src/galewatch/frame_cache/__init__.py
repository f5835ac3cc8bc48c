"""Brings the log's frames to each machine once, and opens them once, for all its shards and workers.

    member's log ─▶ member's cache ─▶ two other caches ─▶ two more each ─▶ ...
                                          └─ shared memory ─▶ that machine's shards and workers

A committed entry is the same wherever it is read, so a cache holds nothing that matters. Whoever gets no
answer from one reads the log instead.
"""
