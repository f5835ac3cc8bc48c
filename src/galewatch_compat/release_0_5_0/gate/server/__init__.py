"""The gate as a process: it follows the log, keeps checkpoints, and serves what the fold has put out."""
