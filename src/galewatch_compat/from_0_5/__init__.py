"""0.5.0 did not log what it decided, so a frozen copy of its gate folds its log."""
