"""What the whole gate remembers, which both its shards and its arbiter read."""
