"""What a gate deals out to other processes: workers' events and edits, and gateways' names."""
