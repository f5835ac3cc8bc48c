"""What the history knows of the present, and what it tells workers, executors and people of that."""
