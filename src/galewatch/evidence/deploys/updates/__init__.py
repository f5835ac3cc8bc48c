"""Takes notices, patches, late samples and retractions to the services' timelines and ledgers."""
