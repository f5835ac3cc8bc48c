"""What operators see and do, against one real cluster."""
