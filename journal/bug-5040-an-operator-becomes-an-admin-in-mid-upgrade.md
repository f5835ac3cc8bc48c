# Bugs 5040 and 3711: in an upgrade from 0.9.0, `token create --role operate` made an admin

**Found by** a model-run tester of 0.10.0, in an upgrade one machine at a time.

**How it showed.** With three members upgraded, ten of ten tokens that were asked for as `operate` could manage tokens, settings and machines. A gateway of 0.9.0 also had a refused order about a token listed as done (3711).

**Cause.** An upgraded gateway rightly answered 503, so the client tried the next machine. To a gateway of 0.9.0, `operate` is today's `admin`, and nothing in the request made it refuse.

**Fix.** There are two halves.

- 0.11.0 shares a log only with 0.10.0, which reads the word as we do. So no gateway of 0.9.0 can take an order in a cluster that this release has joined. That ends 3711 too.
- This release's command can still be pointed at a cluster that is wholly on 0.9.0. It now always sends `select`, even as null, which that release refuses as an unknown field. So it makes no token there, of any role. Sending the field only with `operate` would have spared the other roles, at the price of a special case for a release that is two back.

Tokens that the bug has already made stay admins, since nothing in the log tells them from those that were meant. The changelog tells users to look at `token list`.

**Tests.** In `tests/formats/test_sharing_a_log.py`, `test_either_release_gives_a_token_only_the_rights_that_were_asked_for` runs beside a real 0.10.0, and `test_a_cluster_of_0_9_0_is_not_asked_for_an_operator_whom_the_upgrade_would_make_an_admin` against a real 0.9.0. The tester's script upgrades 0.9.0 one machine at a time, which is now refused, so these stand in for it.
