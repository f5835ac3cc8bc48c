"""Whatever is needed only to open the data of 0.4.0."""
