"""From parsed requests to log entries, at a pace that the gates can follow."""
