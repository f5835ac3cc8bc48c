"""One machine: a supervisor, and the five processes that it keeps running."""
