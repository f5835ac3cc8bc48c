"""The commons: the rules that span targets, the orders that bind the fleet, pages, and the one sequence."""
