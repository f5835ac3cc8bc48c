"""Where old segments go: a shared folder, or S3-compatible storage."""
