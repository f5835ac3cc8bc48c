# Bugs 5025 and 5042: `act` passed a hold, or a team's scope, by what it named

**Found by** two model-run testers, on real processes. A service listed only its hosts. `act` named a healthy pod of a held host, with another host's name, and the actuator was told to replace it. A team's token named another team's held instance under its own service, with the same result.

**Cause.** The dealer took any name for a pod that the inventory does not list. The decider then checked it, but knew only the pods that had a symptom.

**Options.** Refusing every pod that nothing places is the simplest rule. But a pod that has hung and sends nothing is the very one that a person wants to restart. Holding back whenever any of the service's hosts is held would also block pods whose samples show that they are elsewhere.

**Fix.** `gate/dealer/vouching.py` asks the shard where the pod's samples come from, healthy or not.

| the pod | the request |
|---|---|
| Has samples | Must name the host of the newest |
| Has none, and another service lists that name on the host | Is refused |
| Has none, and the token has a scope | Is refused, since it may be any team's |
| Has none otherwise | Is blocked by a hold on any of the service's hosts |

The decider's own check is deleted.

**Tests.** `tests/gate/orders/test_actions_on_instances.py`.

**Cost.** For such a request the dealer waits once for the shards, and one of them reads each of the service's series. In one process the whole request took 2 ms of processor time for a service on 3 hosts, and 17 to 29 ms on 3,000, at a load average of 63. No other request pays anything. A pod that nothing places is checked against its service's hosts only when the request is decided. After that, only a hold on the named host cancels or aborts it.
