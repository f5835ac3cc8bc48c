"""Rules, actions and the one sequence of decisions. It knows the evidence only by partitions' statuses."""
