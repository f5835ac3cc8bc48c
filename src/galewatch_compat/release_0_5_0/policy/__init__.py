"""What the user declares (policy and inventory), and the `World` compiled from the two."""
