"""The gate: a deterministic fold from committed entries to decisions, and the process that runs it."""
