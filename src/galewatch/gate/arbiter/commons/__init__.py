"""What targets share: budgets, conflicts and turns. The rest of the arbiter takes one target at a time."""
