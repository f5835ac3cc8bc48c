# Bug 630: a 202 with a garbled body got further attempts

**Found by** a model-run tester, on real processes. A target that had lost its record started the work five times in 16 s.

**Cause.** [Bug 495](bug-495-body-that-hangs.md) counts the status once aiohttp hands it over. aiohttp drops the headers too if anything in the same read is malformed:
a bad chunk, a `Content-Length` that is too small, or an encoding that it lacks.

**Fix.** Calls to `execute` parse the headers apart from the body, and ask for no compression. Taking every unreadable answer for a start was simpler, but would
make a proxy's broken 502 `unknown`. A first version left the body waiting for its 5 minutes after the parser had failed, so the failure is now passed on to it.

**Test.** `test_a_202_stands_though_a_garbled_body_arrives_with_its_headers` in `tests/actuators/test_webhook.py`.

**Cost.** It sets a private attribute of aiohttp's connector, which that test guards. A target that compresses unasked has its refusals quoted as bytes.
