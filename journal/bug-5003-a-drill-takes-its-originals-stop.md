# Bug 5003: a drill at a healed member's address answered "Stopped"

**Found by** a model-run tester of the operator's tools. A healing needs no new `client.json`, so the old file still had the replaced member's address. A drill ran there, took a `galewatch stop`, and the original went on to drain a host.

**Cause.** A drill kept its original's authority and DIR's token, so nothing in a request or an answer told the two apart.

**Fix.** It has two halves, since there are two kinds of sender.

- The client says whom it means, in `Galewatch-Drill`: 0, or the number in a drill's `client.json`. Any other cluster answers 421 before it reads the request, and the client tries the next machine. So the stop reaches the original. A drill's `resume` cannot reach the original either.
- A drill replaces every token, unless it is told `--keep-tokens`. So `curl`, Prometheus and older clients get 401 there, and no acknowledgement.

| Option | Why not |
|---|---|
| Only replace the tokens | A stop would fail with 401 whenever it happened to pick that address, and signing in would give a token that works there |
| Name the machine in the request | A drill may use the same names |
| Mark the drill's answers | The order has been carried out by then |
| Refuse addresses that the original once had | A backup knows nothing of later ones, and a drill on another network may rightly use the same |

**What is left.** A plain copy at such an address has the original's tokens and calls itself no drill. To a client it is the same as the cluster after a move.

**Tests.** `tests/system/test_former_members.py::test_a_drill_at_an_address_in_the_originals_file_takes_none_of_its_orders`, and `tests/recovery/test_whose_history.py`.

**Cost.** One header in each of the client's requests, and one comparison in the gateway.
