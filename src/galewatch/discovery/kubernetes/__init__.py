"""Kubernetes as a source. Its names are the Kubernetes actuator's."""
