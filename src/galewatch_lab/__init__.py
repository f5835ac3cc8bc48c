"""The harness: a simulated fleet, and what drives, disturbs and judges a cluster. The product never imports
it."""
