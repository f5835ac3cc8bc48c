"""The harness: a simulated fleet, and what drives, disturbs and judges a cluster. Only `cli` imports it."""
