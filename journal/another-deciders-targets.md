# Reading another decider's targets

## The bug (3720)

A notice that repeats a service's version is a new deploy if a rollback came between the two. Shards know nothing of rollbacks, so they name the repeats, and the need's decider judges them.
For a host's or a tenant's need, that decider looked the service up among its own targets. A target that it lacks reads as untouched, so with several deciders the redeploy reset nothing, and an action could rest on older samples. [Three of 50 random lives](checking-teams-waits-and-incidents.md#deciders-that-disagree-about-a-redeploy) showed it.

## The rule

A decider reads only targets that have the name of the need at hand, since namesakes share a partition. Anything else comes in a message, at a point in the round that is the same in every layout.

| Option | For | Against |
|---|---|---|
| Every decider keeps a copy of all rollbacks, and changes ride on the exchange | No further message | Four places write rollbacks, and a service's departure does so between exchanges. The copy needs its own opening after a seal. Every decider pays for each of a storm's 20,000 rollbacks, under policies that never read them |
| Shards are told of rollbacks | The fold could reset by itself | A shard would no longer be a function of the dealer's messages, which its replay rests on |
| **Ask when it matters** | No state, so nothing to seal or to open. The answer is the one decider's by construction | One more exchange in a round that has such a status |

Each shard lists the services whose repeats bear on another name's need, and every decider and the commons get that list. If it is not empty, each decider sends the real rollbacks of those that it has, and the commons returns them all, before anyone hears the news.
A gate with one decider takes the same path, so every test runs it. A service that was not shared is a `KeyError`, and no longer reads as never rolled back. The default policy has no such kind, and so never has that exchange.

## The other reads

Every key that `gate/decider/` builds was traced to its name. All but three come from the need, the action or the order at hand.

| Read | Why it is right |
|---|---|
| Whether a rollback explains a series that fell silent while firing | The loss is sent to the decider of its subject's name |
| Whether an outage's culprit is being remedied | Every decider is asked, only the owner can say yes, and the commons joins the answers |
| Holds and labels of an instance's host | Every decider has all hosts, and all holds on whole hosts |

## The test

`tests/gate/layouts/test_rehearsed_lives.py` folds lives under random policies in one process, and in a gate that restarts from its seal in another layout six times. It compares marks and seals. Seeds 100, 203 and 205 and the short story fail without the fix. Sixty more lives at full length, with `GALEWATCH_LIFE_SEEDS=300-360`, found no other difference.
