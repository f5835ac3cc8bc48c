# Bug 786: a machine's gateways read one series differently

**Found** by the model that wrote the several gateways, on reading the code a few minutes later. No release had it.

**Cause.** A target's `up` settles labels that disagree, and tells scrapes from recording rules. Each gateway went by those that its own connections brought.

**Fix.** They share them through the first gateway: `gateway/backend/ups.py`. A new one is told them all before it takes connections.

**Test.** `tests/system/test_several_gateways.py` covers the labels. No test covers recording rules across gateways.

**Cost.** Each gateway keeps up to 100,000 targets' labels, and hears of each every 30 s. A machine with one gateway keeps none.
