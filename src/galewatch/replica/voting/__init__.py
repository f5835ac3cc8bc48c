"""When replicas call the reasoner, and which votes they report. It does no IO."""
