"""What both deciders and the commons read: the inventory, the holds, and the policy as tables."""
