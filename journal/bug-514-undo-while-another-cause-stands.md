# Bug 514: an undo returns a host to service while another cause still fires

**Found by** a model-run tester who wrote an SRE's runbooks as policies. `when` has no "or", so heat and ECC errors took two kinds of drain.

**Cause.** An undo read only its own premises. `undrain_hot` ran while the ECC errors went on, and `drain_ecc` stayed "in force".

**Fix.** The host's partition puts the other drains whose symptoms stand into the undo's level (`partition/drain_causes.py`). A symptom stands if it fires, owes a healthy run,
or is a resolved alert that is still unproven. The arbiter adds people's drains and the modes, and blocks the agent's undo with the rule `other_cause`, at the commit and at the claim.

**Options.**

- The other kind's `has_gone` was the first guess. It is also false for a healthy series that fell silent, but only while something happens to watch that need, so the answer depended on history.
- Leaving the undo inadmissible would have needed no decision, but nothing would have said why the host stays out.
- A kind in shadow mode holds back no real undo, because no real action may wait for a shadow.
- A person's undo does not wait. Two people's drains would otherwise hold each other for ever.

**Tests.** `tests/gate/actions/test_several_drains.py`.

**Cost.** None with one kind of drain. With more, each change to one of a host's drains reads all their undos again.

**Between the two undos** the host serves while the second drain is still in force. If that symptom comes back then, `back in service KIND` pages, and a person's request for the drain is not merged.
Having the agent drain again was the other option. But an actuator may keep a separate mark for each kind, and would then get the same effect twice.
