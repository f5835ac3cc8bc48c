"""Evidence and votes: a pure fold that knows nothing of actions, so it can be split by target."""
