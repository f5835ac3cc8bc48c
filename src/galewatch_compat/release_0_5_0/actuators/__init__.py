"""The ways out: actuators change the fleet, and pagers call a person."""
