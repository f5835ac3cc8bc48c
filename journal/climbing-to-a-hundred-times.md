# Climbing to a hundred times

## The first question

Ten times [holds ordinarily](where-the-time-goes-with-deciders.md) on 33 slow cores, and one host cannot carry thirty times beside its load while other work runs there.
What does each part cost at thirty times on the 25 machines that must carry a hundred, how much of that is fixed, and which thread fills first?
