"""`galewatch test`: plays a story under a policy, with the production gate and no cluster."""
