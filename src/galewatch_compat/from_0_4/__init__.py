"""0.4.0 kept its settings in each machine's folder, and not in the log."""
