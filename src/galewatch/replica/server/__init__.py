"""The worker's process, and the feeder that deals events to workers on other machines."""
