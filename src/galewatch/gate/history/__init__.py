"""Every decision ever made, on disk."""
