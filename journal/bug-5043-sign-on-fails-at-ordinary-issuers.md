# Bug 5043: sign-on failed at ordinary issuers, and dropped a repeated key

**Found by** model-run testers of 0.10.0, with mock issuers that behave as other projects' bug reports say real ones do.

| how it showed | cause | fix |
|---|---|---|
| `galewatch login` failed where the client must use PKCE. | The device flow sent no challenge. | It always sends one. OAuth has an issuer ignore fields that it does not know. |
| One poll that timed out or got 502 ended the login. | Every failure was final. | It polls again, less often, until the code expires. |
| Nobody could sign in if a key was listed for several algorithms. | Exactly one key had to have the token's `kid`. | Each key with that name is tried. |
| Fifty teams did not fit in `oidc`. | Every setting was limited to 4,096 characters. | This one may have 50,000. |
| A repeated key in `oidc` or a site lost its first value. | Both were decoded plainly. | They go through `decode_written`, as receivers do. So does `reasoner`, which had the same mistake. |
| One slow `galewatch login` made two logins. | The client hedges, and each copy drew a random token. | The token follows from the ID token, the request's key and the setting. |

Refusing the second copy of a login would not have done, since the client may hear that one first.

**Tests.** They are in `tests/operations/test_sign_on.py`. Its mock issuer now requires PKCE in both flows, and fails one poll of each device flow.
The project's own tests still use no real issuer (3715).

**Cost.** A token without a `kid` is checked against each of the issuer's keys. Nothing was timed.
