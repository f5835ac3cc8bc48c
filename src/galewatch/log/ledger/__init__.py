"""The log's own replicated state: producers, tokens, marks and seals, folded from committed entries."""
