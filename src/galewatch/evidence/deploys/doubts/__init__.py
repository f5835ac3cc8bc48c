"""The reasons to hold a rollback back, or to page, that no census and no verdict shows."""
