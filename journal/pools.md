# Budgets and brakes for each site or label

## The problem

A budget was for the fleet or for each rack. Storage pools, availability zones and sites are neither, and one site's outage must hold up no other.

## The decision

`per` takes `site` and `{label: NAME}` too. To the commons a pool is only a number, so the C needed no change. The work was in three edges.

**A target that changes pool.** Until now a drained host took its place along to its new rack, so relabelling refunded the old one. It now counts in both. The target's state records each former pool with the places that it had there, and that number only falls.
The first idea was to let the former pool mirror all of the target's present places. But then a later action, which is judged only against the new pool, could overdraw the old one.
The former labels come from the inventory summary as it applies the patch. A cache in the decider would have had to survive a restart.

**A target that leaves.** Its timed places, and a drained host's hour, stay in the pool that it left. The labels are stored with those places, since the inventory no longer has them.

**Who counts a brake's subjects.** A brake needs each pool's total, and shards send their health in every step.

| option | why not, or where it is used |
|---|---|
| Shards send every pool's total | Used for the fleet, for sites, and for subjects other than hosts. With 10,000 racks it would be most of each round's news. |
| Shards send changes | Not built. A shard that restarts alone would count its subjects twice. |
| The commons counts totals, and shards send only the unwell | Used for hosts by rack or label. The commons knows nothing of instances, so it cannot serve everywhere. |

A brake now blocks a pool that has none of its subjects, since what is unknown must block. Racks keep their exemption below five hosts.
The implied caps are for each site. A test with two sites showed one site's false alarm filling the other's cap.

## Stored logs

Three of 373 changed.

- In two, a cap and a declared rule both blocked an action, and the declared rule is now named. One decision changed its rule, and two caps' pages are no longer raised, since the declared rules page later or not at all.
- In one, a host moved to another rack while it had a place in a timed budget. Its old rack is no longer refunded, so one action there is not taken, and what followed from that action is gone.

## Checks

The checker was taught these rules separately, and found no violation in 141 random rehearsals with pools. The simulator's scope `pools` relabels hosts under their actions and restores gates at random entries. It catches a planted refund at its third seed.

## Left

`wait_for` is not built. In the commons it would be a barrier by site and a count of unfinished actions by pool. It first needs signals that are about a site.
A brake by a label with very many values, on subjects other than hosts, makes each round's news grow with the number of pools.
