# Bug 477: after a stop, older needs that take nothing hold a budget's room in turn

**Found by** a model-run tester, on real processes. It came with the fix of 449.

**How it showed.** During a stop, eight hosts failed in a rack that allows one drain. The reasoner gave no answer about the first seven, and
was for draining the eighth. That was drained 96 s after `resume`, with the budget unused until then. Before that fix it took 0.3 s. The seven paged as escalated.

**Cause.** A stop gave every need a ticket, and `Slots._out_of_turn` lets only as many open a slot as the budget has room for. One that ends with
no action hands the room to the next, whose 13 s begin only then. So the wait is one slot for each budget's worth of older needs, and not one slot in all.

It also paged falsely. After an outage during a stop, `resume` paged `rollback_budget` with none of it used, since waiting behind older needs pages as soon as a full budget does.

**Fix.** Opening a slot and committing are now separate questions, in a budget's own queue as after a stop. When a need that held room is escalated, the next 64 open their slots side by side, and still commit in turn.
Of those, one whose votes have never been enough holds no room, since the replicas have had a slot's time for it. One whose votes have only lapsed keeps its place.
Waiting behind older needs pages after the usual 60 s. The first in a queue looks again when the room has gone, so a full budget with `page` still pages at once.
Only in a budget's queue: at first an `exclusive` rule's looked too, for nothing, which `test_a_rollbacks_own_rollout_wakes_only_the_drains_whose_hosts_it_touches` caught.

Opening every waiting need's slot whenever there is room would be simpler. It was rejected, since each freed place in a storm would cost thousands of calls.

**Tests.** `test_older_needs_that_get_no_votes_delay_another_by_one_slot_at_most`, the seeded `test_among_needs_that_get_no_votes_room_goes_to_the_oldest_that_does`, and `test_a_budget_pages_at_once_when_it_is_full_*`.
On real processes the eighth host is drained after 12.8 s, and the outage brings no budget's page.

**Cost.** With 40 and 10,000 needs stopped, a `resume` takes 4 ms and 1.1 s of CPU before, and 5 ms and 0.9 s after. If then no slot gets a vote, their escalation takes 2 ms and 0.29 s before, and 4 ms and 0.66 s after,
and opens all 9,000 other slots (one run each, load average 41). A case has two more fields, with defaults.

## The second slot

A need whose votes had lapsed kept its place, and if it got no more it held the room for a second slot: 26 s in all. Even without one, the next need's call began only after the first 13 s, so a call of 8 s ended at 21 s.

| option | verdict |
|---|---|
| Lapsed votes keep no place | Not built: after each wasted slot the quickest call would win, and not the oldest need |
| They keep it for 2 s more | Not built: the same, with any reasoner that takes longer |
| Ask about the next needs while the first still has its slot | Chosen |

When a need that holds room has had its slot for 4 s, the next 64 are *called*: they open their slots, and keep their places. By its escalation the replicas have had 9 s for them.
Those that still lack votes lose their places, and the oldest of the rest commits at once.

**Test.** The seeded `test_room_is_used_within_15_s_by_the_oldest_need_that_a_slow_reasoner_backs`, with calls of 1 to 8 s. Before, 18 of its 20 seeds failed.

**Cost.** Up to 64 needs of a queue are reasoned about at a time, before their turns, whenever one call takes over 4 s. If the budget then fills, those calls were in vain.

**Not covered.** Behind more than 64 older needs that get no answer, a need still waits for a further slot. Needs that are dismissed within 4 s take their turns one by one.
