"""Each service's versions: what ran when, and whether it was well."""
