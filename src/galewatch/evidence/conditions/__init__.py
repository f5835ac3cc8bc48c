"""What each series' samples say of the policy's conditions."""
