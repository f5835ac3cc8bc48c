"""Opens what earlier releases stored. A folder serves its release and every earlier one."""
