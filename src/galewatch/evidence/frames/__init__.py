"""Events as the log stores them: numbered series in columns."""
