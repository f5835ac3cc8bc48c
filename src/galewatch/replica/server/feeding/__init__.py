"""Cuts the log and the feed of a gate into portions for workers that have slices. No IO."""
