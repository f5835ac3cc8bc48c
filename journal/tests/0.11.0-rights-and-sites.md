# Testing the fixes of rights and sites for 0.11.0

A model-run tester read the fixes of 5030 to 5032, 5040 to 5043, 5045, 5202, 5220, 5225, 5227 and 5230, and tried them on real processes. It had four cores of a host whose load average was 60 to 180.

## Found

| Bug | What | Since |
|---|---|---|
| [5560](../bug-5560-a-pattern-sends-a-series-to-a-namesake.md) | Under a regex `match`, a site's series drains a namesake | Half is new with 5030's fix, and half was left by it |
| [5561](../bug-5561-an-external-label-empties-shared-sites.md) | Sites that share a Prometheus, and name its external label, list nothing | 5031's fix |
| [5562](../bug-5562-logins-keep-oidc-from-changing.md) | A stream of logins keeps `oidc` from being unset | 5041's fix |

The tester fixed all three, so nobody else has checked those fixes.

## What held

- **Tokens through an upgrade.** Five clients made tokens, signed in at a mock issuer, were revoked under other capitals and lost groups, while `oidc` changed every few seconds. 0.10.0 was upgraded one machine at a time, a gateway or the leader's log process was killed ten times, and the leader was paused. Every token was tried at every machine in the mixed cluster, at the end, and after all five were killed. In two runs, 638 tokens that should stand stood, 968 that had ended stayed ended through 39 changes of `oidc`, and no old ID token that was tried signed in. Changes of `oidc` and lost groups began once three machines were upgraded, since a new gateway has no gate before that. The second run had the fix of 5562.
- The original scripts of 5030, 5031, 5041, 5042, 5202, 5220, 5225, 5227 and 5230 pass, and so do five of 5043's.
- A site whose match is on the label `site` keeps its unlabelled targets, although its hosts are given that label.

The fixes of 5032, 5040 and 5045 were only read.

## Replaced tests and changed checks

| Change | Verdict |
|---|---|
| The test of 0.9.0's `operate` token runs on a real 0.9.0 and 0.10.0 | Sound. The old one required bug 5202. The new one asserts that the repeat gets the same secret and that the name stays unlisted. It no longer asserts that a new key then makes a token. |
| The expected failure of 3709 is replaced | Sound. It asked the fold to refuse every later login, for ever. Its successors check the promise by `iat`, on real processes too. |
| The expected failure of 5202 is folded in | Sound, and stricter: the second request must get no token. |
| The test of groups signs in with fewer groups first | Sound. The other order ends a login on purpose, and another test asserts that. |
| The checker notes a cluster for every labelled sample | Sound for JSON Lines, since it also requires the page. It has an older looseness, which now reaches lines too: it reads no `match`, never forgets a cluster, and takes one series with two spellings for two clusters. |
| The checker does not know `in_doubt` | Nothing was loosened, but nothing independent checks 5227's block. |
| The expected failures of 5220, 5225, 5227, 5229 and 5230 became tests | Sound. That of 5225 delivers the late copy by hand, and the original script covers the race. |

## Leads that were not followed

- Any order races with logins. Under 20 logins a second a hold took 11 s once on 0.10.0, and 1 to 2 s in both tries on this release. A stop took about 1 s in all.
- By reading, `match cluster=~.*` at the site with no name also fits every series with a `cluster` that is sent with `?site=`. That has signs of two, and is unmatched.
- By reading, discovery takes no hint from a second label, so a target with `cluster=ceph` and `k8s_cluster_name=east` can be listed at the site with no name.
- A held host that is listed under its old and its new name in one poll may not keep its id.
- A table of 20,000 logins, a real issuer, and an issuer whose clock is off.
