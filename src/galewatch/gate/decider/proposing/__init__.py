"""A decider's side of the exchange: its targets' shares, its asks, and the words for the commons' rulings."""
