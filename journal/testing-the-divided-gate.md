# Testing the divided gate

A model-run tester, which wrote none of the code, tried to break deciders, the commons, shards on other machines, joined entries and runs of patches.
