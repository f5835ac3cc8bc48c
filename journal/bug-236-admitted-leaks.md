# Bug 236: an actuator URL's path was logged, a revoked token reads metrics in a minority, and an unknown name was taken at its word

The manual and the journal admitted them. A model-run tester added the plugin's complaints.

| part | fix | test |
|---|---|---|
| The path | It goes into `secrets/` with the password. The setting has 32 bits of its hash, so the gate still tells two actuators apart, and matches one that 0.6.0 logged. Quoted answers lose it too | `tests/actuators/test_secret_paths.py` |
| A plugin's standard error | It goes only to the machine's own output. No filter could know what in it is secret | `test_a_credential_plugin_is_run_and_its_failure_is_not_final` |
| A pager's answer | Already hidden, for listed peers too | `test_secret_paths.py` |
| An unknown name | Its address comes from the log's members, or from the other members' rosters. | `tests/wire/test_identity.py` |

**Two limits stay, since each promise rules out another.** The manual states both.

- A machine that is cut off has the same state whether or not a token was revoked meanwhile. It [must give metrics](bug-214-metrics-need-quorum.md) to a good token, so it gives them to that one too, until it is back.
- A log member that no list in reach names is still believed. Let n1 sleep while n6 and n7 replace n2 and n3, and let n4 and n5 then fail. n1, n6 and n7 are a connected majority,
  and nobody whom n1 knows can vouch for the other two. So is a worker: refusing it [lost a stop](bug-416-snapshots-older-than-a-worker.md), which is worse.

Neither has a fix. For the token, the two histories differ only in messages that the machine did not get, so it answers alike in both. A lease would refuse good tokens during the very outage that metrics are for.
Making the revocation wait for every machine would let one dead machine keep a stolen token good on all. The machine already pages `no_quorum`, and gives that token nothing but metrics and its status.

For the name, a copy has every file and key, so only the address tells it from the original. Swap the two: in one history the log listed the first address, and in the other the second. Nobody in reach has that entry,
so both look the same to the machine that is called, and in one the caller must be admitted. A page would come at every such lawful call, and admit the caller all the same.

So each is made as harmless as it can be. `token revoke` asks every machine, and names those that have not confirmed, which takes up to 3 s (`tests/operations/test_orders.py`).
And with TLS, which every cluster off loopback has, the dial back checks the certificate's host. So a copy needs the original's host, or the authority's key (`tests/wire/test_identity.py`).

**Cost.** An actuator with a path needs its file in `secrets/`, in backups too. A guess at a short path can be checked against the hash. A path that an earlier release logged stays in the log.
An unknown name waits up to a second for a frozen member. That is a bound from the code, and was not timed.
