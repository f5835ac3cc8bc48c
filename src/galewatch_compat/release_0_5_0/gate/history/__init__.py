"""Every decision ever made, and the files that seals name."""
