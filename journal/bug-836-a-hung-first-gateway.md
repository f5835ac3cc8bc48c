# Bug 836: a first gateway that hangs is never restarted

**Found** while machines were given several gateways, and listed as a known issue.

**Cause.** The first gateway watches the others, and nothing watched it. Most machines have no other.

**Fix.** It tells its supervisor every 2 s that it is alive, and is killed after 60 s of silence. The supervisor counts its own sleeps, so a pause of the whole machine kills nothing.
The limit is four times the others', since the first also reads the founding inventory. The first gateway's `status` names any other that has been silent for 5 s.

**Tests.** `tests/system/test_supervisor.py` freezes a real one, and `tests/gateway/intake/test_siblings.py` has the status.

**Cost.** One call every 2 s. A machine is unready while a gateway is silent. A third gateway does not know that the second is.
