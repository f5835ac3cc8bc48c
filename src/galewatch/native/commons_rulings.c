// Rules on one exchange's asks by comparing counts with limits, and finds the waiters that may ask again.
//
// All waiters stand in one line, by ticket. Each exchange walks that line and tests the one rule that blocks
// each, unless its bed is asleep. So a commons that is rebuilt rules as one that never stopped.

#include <stdlib.h>
#include <string.h>

#include "commons_rules.h"

int64_t commons_set_barrier(Commons *commons, int64_t number, int64_t pool, int64_t state) {
    Barrier *barrier = ITEM(Barrier, commons->barriers[number], pool);
    if (state == OPEN) bed_at(commons, barrier->bed)->asleep_through = 0;
    return barrier->state = (int32_t)state;
}

// Asks

static bool needs_another(const AskRow *ask, int64_t budget) {
    for (int64_t at = 0; at < ask->another_count; at++)
        if (ask->another[at] == budget) return true;
    return false;
}

static bool is_spared(const Rule *rule, const AskRow *ask) {
    return rule->spares == SPARES_ALL || (rule->spares == SPARES_PEOPLE && ask->flags & BY_PERSON);
}

// Returns whether the rule of this number blocks the ask, and if so fills in the ruling.
static bool blocks(Commons *commons, const AskRow *ask, const Subject *subject, int64_t number, Ruling *ruling) {
    const Rule *rule = rule_of(commons, ask->kind, number);
    int32_t first = 0, second = 0, cause = FULL;
    if (is_spared(rule, ask)) return false;
    if (rule->type == BARRIER) {
        int32_t *state = &barrier_for(commons, rule, subject->slot)->state;
        if (*state == OPEN) return false;
        first = pool_of(commons, rule->grouping, subject->slot);
        if (*state == CLOSED_UNTIL_PRESSED) *state = CLOSED, *APPEND(Mention, commons->pressed) = (Mention){BARRIER, rule->operand, first, 0};
    } else if (rule->type == BUDGET) {
        Room room = room_in(commons, rule, subject, needs_another(ask, rule->operand));
        if ((first = room.used) < (second = room.limit)) return false;
    } else {
        if ((cause = search_reach(commons, rule, subject, ask->flags & BY_PERSON, &first)) == NONE) return false;
        first >>= 1;
    }
    *ruling = (Ruling){ask->kind, ask->slot, BLOCKED, number, cause, first, second};
    return true;
}

static Ruling judge(Commons *commons, const AskRow *ask, const Subject *subject) {
    Ruling ruling = {ask->kind, ask->slot, CLEAR, NONE, 0, 0, 0};
    int64_t count = commons->kinds[ask->kind].rule_count, number = 0;
    while (number < count && !blocks(commons, ask, subject, number, &ruling)) number++;
    for (number = 0; ruling.verdict == CLEAR && ask->flags & HAS_TURN && number < count; number++) {
        const Rule *rule = rule_of(commons, ask->kind, number);
        if (rule->type != BUDGET || is_spared(rule, ask)) continue;
        Room room = room_in(commons, rule, subject, needs_another(ask, rule->operand));
        if (room.used + room.queue->ahead >= room.limit)
            ruling = (Ruling){ask->kind, ask->slot, BLOCKED, number, OUT_OF_TURN, room.used, room.limit};
    }
    if (ruling.verdict == BLOCKED && ask->earlier_rule != NONE && ask->earlier_rule != ruling.rule)
        blocks(commons, ask, subject, ask->earlier_rule, &ruling);
    return ruling;
}

// Counts an action at once. Its decider's next proposal has the target's true share, which replaces this one.
static void grant(Commons *commons, const AskRow *ask, const Subject *subject) {
    const Kind *kind = &commons->kinds[ask->kind];
    const Share *former = subject->target ? subject->target->share : NULL;
    int32_t held = former ? former->budget_count : 0, is_real = !subject->with_shadows;
    int32_t memory[sizeof(Share) / 4 + (size_t)(held + kind->rule_count) * sizeof(Places) / 4];
    Share *share = memcpy(memory, former ? former : &(Share){(int32_t)kind->sort, subject->slot, NONE, {0, 0}, 0},
                          sizeof(Share) + (size_t)held * sizeof(Places));
    if (is_real) share->unfinished = (int32_t)kind->unfinished;
    if (kind->takes_out) share->takes_out[0] |= is_real, share->takes_out[1] = 1;
    for (int64_t number = 0; number < kind->rule_count; number++) {
        const Rule *rule = rule_of(commons, ask->kind, number);
        if (rule->type != BUDGET) continue;
        Places *places = places_in(share, rule->operand);
        if (!places) *(places = &share->budgets[share->budget_count++]) = (Places){(int32_t)rule->operand, {0, 0}};
        if (!places->places[subject->with_shadows] || needs_another(ask, rule->operand))
            places->places[0] += is_real, places->places[1]++;
    }
    commons_set_share(commons, share);
}

static void tell(Commons *commons, int32_t decider, Ruling ruling) {
    Reply *reply = ITEM(Reply, commons->replies, decider);
    const Rule *rule = ruling.verdict == BLOCKED ? rule_of(commons, ruling.kind, ruling.rule) : NULL;
    if (rule && rule->is_explained) {
        bool is_budget = rule->type == BUDGET;
        int64_t number = is_budget ? pool_of(commons, rule->grouping, (int32_t)ruling.slot) : ruling.first;
        Mention mention = {rule->type, rule->operand, number, is_budget ? ruling.first : 0};
        ruling.first = COUNT(Mention, reply->mentions), *APPEND(Mention, reply->mentions) = mention;
    }
    reply->grants += ruling.verdict == GRANTED;
    *APPEND(Ruling, reply->rulings) = ruling;
}

// Rules on an ask. Returns whether the needs behind it are to be called.
static bool answer(Commons *commons, const AskRow *ask, int32_t decider) {
    Subject subject = subject_of(commons, ask->kind, ask->slot, ask->flags);
    int64_t count = commons->kinds[ask->kind].rule_count;
    Ruling ruling;
    if (ask->want == NOTE) {
        for (int64_t number = 0; number < count && rule_of(commons, ask->kind, number)->type == BARRIER; number++)
            if (blocks(commons, ask, &subject, number, &ruling)) break;
        return false;
    }
    ruling = judge(commons, ask, &subject);
    if (ruling.verdict == CLEAR && ask->want == TAKE) {
        grant(commons, ask, &subject);
        ruling.verdict = GRANTED, ruling.first = commons->next_number++;
    }
    tell(commons, decider, ruling);
    if (ruling.verdict != CLEAR) return false;
    // One that has waited holds its room from now on, though its decider says so only in the next proposal.
    for (int64_t number = 0; number < count; number++) {
        const Rule *rule = rule_of(commons, ask->kind, number);
        if (rule->type != BUDGET || is_spared(rule, ask)) continue;
        Room room = room_in(commons, rule, &subject, needs_another(ask, rule->operand));
        room.queue->ahead += ask->flags & HAS_TURN && ask->ticket < INT64_MAX;
        if (ask->delay) {
            room.queue->delay |= (int32_t)ask->delay;
            for (int32_t first = beds_of_queue(commons, room), at = 0; at < QUEUE_BEDS; at++)
                bed_at(commons, first + at)->is_called_in = commons->exchange;
        }
    }
    return ask->delay;
}

// Waiters

// Returns its room in a budget in whose queue it stands. An open slot stands in all of its kind's.
static Room room_waited_for(Commons *commons, const Waiter *waiter, const Subject *subject, int64_t number) {
    const Rule *rule = rule_of(commons, waiter->kind, number);
    if (rule->type != BUDGET || rule->spares == SPARES_ALL || !(number == waiter->rule || waiter->flags & IS_OPEN)) return (Room){0, 0, NULL, NULL};
    return room_in(commons, rule, subject, number == waiter->rule && waiter->flags & NEEDS_ANOTHER);
}

// Takes the waiter's place in its queues. Returns whether it should ask again.
static bool line_up(Commons *commons, Waiter *waiter) {
    Subject subject = subject_of(commons, waiter->kind, waiter->slot, waiter->flags);
    if (waiter->flags & IS_OPEN) {
        for (int64_t number = 0; number < commons->kinds[waiter->kind].rule_count; number++) {
            Queue *queue = room_waited_for(commons, waiter, &subject, number).queue;
            if (queue) queue->ahead++, queue->called += (waiter->flags & IS_CALLED) != 0;
        }
        return false;
    }
    if (waiter->rule == NONE) return true;  // An edit has dropped the rule.
    const Rule *rule = rule_of(commons, waiter->kind, waiter->rule);
    int32_t *bed = bed_of(commons, waiter), witness = 0;
    if (rule->type == BARRIER) {
        Barrier *barrier = barrier_for(commons, rule, waiter->slot);
        if (barrier->state == OPEN) return true;
        if (!barrier->bed) barrier->bed = add_beds(commons, 1);
        bed_at(commons, *bed = barrier->bed)->asleep_through = INT64_MAX;
        return false;
    }
    if (rule->type == BUDGET) {
        Room room = room_waited_for(commons, waiter, &subject, waiter->rule);
        bool is_full = room.used >= room.limit, is_out_of_turn = waiter->flags & IS_OUT_OF_TURN;
        *bed = beds_of_queue(commons, room) + is_out_of_turn;
        if (room.used + room.queue->ahead < room.limit) return room.queue->ahead++, true;
        if (is_full && is_out_of_turn) return true;  // It pages for a budget that older needs have filled.
        bed_at(commons, *bed)->asleep_through = is_full ? INT64_MAX : commons->exchange;
        return false;
    }
    bool is_clear = search_reach(commons, rule, &subject, false, &witness) == NONE;
    bool has_stand_ins = !is_clear && rule->type == KEEP && commons->fleet->next_stand_in[witness >> 1] != NONE;
    *bed = is_clear || has_stand_ins ? AWAKE : -1 - (witness >> 1) % SERVICE_BEDS;
    return is_clear;
}

static void tell_waiter(Commons *commons, const Waiter *waiter, int verdict) {
    tell(commons, waiter->decider, (Ruling){waiter->kind, waiter->slot, verdict, NONE, 0, 0, 0});
}

// Walks a stretch of the line, and wakes those that should ask again.
static void walk_line(Commons *commons, int64_t at, int64_t end) {
    const int32_t *line = (int32_t *)commons->line.bytes, *beds = (int32_t *)commons->bed_of.bytes;
    for (int64_t exchange = commons->exchange; at < end; at++) {
        int32_t bed = beds[line[at]];
        // A service that changed in the last exchange may have done so after the walk had passed its waiters.
        if (bed < 0 ? commons->service_changed_in[-1 - bed] < exchange - 1 : bed_at(commons, bed)->asleep_through >= exchange)
            continue;
        Waiter *waiter = waiter_at(commons, line[at]);
        if (waiter->asked_in != exchange && line_up(commons, waiter) && waiter->asked_in != -exchange)
            tell_waiter(commons, waiter, WOKEN);
    }
}

// Calls the first waiters with no slot in each queue whose room is held by a need with late votes.
static void call_ahead(Commons *commons, int64_t called_max) {
    const int32_t *line = (int32_t *)commons->line.bytes, *beds = (int32_t *)commons->bed_of.bytes;
    for (int64_t at = 0; at < COUNT(int32_t, commons->line); at++) {
        int32_t bed = beds[line[at]];
        if (bed < 0 || (bed != AWAKE && bed_at(commons, bed)->is_called_in != commons->exchange)) continue;
        const Waiter *waiter = waiter_at(commons, line[at]);
        Subject subject = subject_of(commons, waiter->kind, waiter->slot, waiter->flags);
        for (int64_t number = 0; number < commons->kinds[waiter->kind].rule_count; number++) {
            Queue *queue = room_waited_for(commons, waiter, &subject, number).queue;
            if (!queue || !queue->delay) continue;
            bool is_wasted = queue->delay & WASTED;
            if (waiter->flags & IS_OPEN) {
                if (!(is_wasted && waiter->flags & IS_CALLED)) continue;
                tell_waiter(commons, waiter, OVERDUE);
                break;
            }
            if (queue->calls++ + (is_wasted ? 0 : queue->called) < called_max) tell_waiter(commons, waiter, is_wasted ? AHEAD : CALLED);
            else bed_at(commons, bed)->is_called_in = 0;
        }
    }
}

// One exchange

// In a large fleet nearly every read by slot misses the cache. Asking for a whole batch's at once overlaps them.
static void prefetch_columns(const Commons *commons, int64_t sort, int64_t slot) {
    const Columns *columns = &commons->fleet->sorts[sort];
    __builtin_prefetch(&columns->traits[slot]), __builtin_prefetch(&columns->names.spans[slot]);
    __builtin_prefetch((Target **)commons->targets[sort].bytes + slot);
    if (sort == SERVICE) __builtin_prefetch(service_at(commons, (int32_t)slot));
    else __builtin_prefetch(&columns->reaches.spans[slot]);
}

static void prefetch_records(const Commons *commons, int64_t sort, int64_t slot) {
    __builtin_prefetch(target_at(commons, sort, (int32_t)slot));
    if (sort != SERVICE) __builtin_prefetch(reach_in(&commons->fleet->sorts[sort].reaches, (int32_t)slot).entries);
}

static void prefetch_services(const Commons *commons, const AskRow *ask) {
    if (commons->kinds[ask->kind].sort != HOST) return;
    Reach reach = reach_in(&commons->fleet->sorts[HOST].reaches, (int32_t)ask->slot);
    for (int32_t at = 0; at < reach.count; at++) {
        __builtin_prefetch(service_at(commons, reach.entries[at] >> 1));
        __builtin_prefetch(&commons->fleet->serving_hosts[reach.entries[at] >> 1]);
    }
}

typedef struct { const Rank *rank; Ruling ruling; Share *share; } BlockedClaim;

static Ruling judge_claim(Commons *commons, const AskRow *ask) {
    Subject subject = subject_of(commons, ask->kind, ask->slot, ask->flags);
    return judge(commons, ask, &subject);
}

// Takes a target out of the counts, and returns a copy of the share that it had, or null.
static Share *withdraw_share(Commons *commons, const AskRow *ask) {
    const Target *target = subject_of(commons, ask->kind, ask->slot, ask->flags).target;
    if (!target || !target->share) return NULL;
    Share *share = commons_copy_share(target->share);
    commons_set_share(commons, &(Share){share->sort, share->slot, NONE, {0, 0}, 0});
    return share;
}

// Rules on the claims, which come first among the asks, and returns how many there are.
//
// A blocked claim cancels its action, which may make room for a later one. Only the decider knows how much it
// frees. So a later claim is blocked only if it would be with the earlier targets counting for nothing, and is
// otherwise deferred to the next exchange, which has their true shares.
static int64_t answer_claims(Commons *commons) {
    const Rank *ranks = (Rank *)commons->asks.bytes;
    int64_t count = 0, ask_count = COUNT(Rank, commons->asks);
    commons->blocked_claims.size = 0;
    for (; count < ask_count && ranks[count].ask->want == CLAIM; count++) {
        if (count + 2 < ask_count) prefetch_services(commons, ranks[count + 2].ask);
        Ruling ruling = judge_claim(commons, ranks[count].ask);
        if (ruling.verdict == CLEAR) tell(commons, ranks[count].index, ruling);
        else *APPEND(BlockedClaim, commons->blocked_claims) = (BlockedClaim){&ranks[count], ruling, NULL};
    }
    BlockedClaim *blocked = (BlockedClaim *)commons->blocked_claims.bytes;
    int64_t blocked_count = COUNT(BlockedClaim, commons->blocked_claims);
    for (int64_t at = 0; at < blocked_count; at++) {
        const Rank *rank = blocked[at].rank;
        if (at && judge_claim(commons, rank->ask).verdict == CLEAR) blocked[at].ruling.verdict = DEFERRED;
        tell(commons, rank->index, blocked[at].ruling);
        blocked[at].share = withdraw_share(commons, rank->ask);
    }
    for (int64_t at = 0; at < blocked_count; at++) {
        if (blocked[at].share) commons_set_share(commons, blocked[at].share);
        free(blocked[at].share);
    }
    return count;
}

static const Share *next_share(const Share *share) { return (const Share *)(share->budgets + share->budget_count); }

static const AskRow *next_ask(const AskRow *ask) { return (const AskRow *)(ask->another + ask->another_count); }

// A slot may pass from one decider's target to another's, so all that leave a slot go before any that take it.
static void hear_shares(Commons *commons, const char *rows, int64_t size) {
    const Share *first = (const Share *)rows, *end = (const Share *)(rows + size), *share;
    for (share = first; share < end; share = next_share(share)) prefetch_columns(commons, share->sort, share->slot);
    for (share = first; share < end; share = next_share(share)) prefetch_records(commons, share->sort, share->slot);
    for (int is_empty = 1; is_empty >= 0; is_empty--)
        for (share = first; share < end; share = next_share(share))
            if (is_empty == is_empty_share(share)) commons_set_share(commons, share);
}

static void hear_waiters(Commons *commons, const char *rows, const int64_t *ends, int32_t deciders) {
    for (int leaves = LEAVES; leaves >= 0; leaves -= LEAVES)
        for (int64_t decider = 0, at = 0; decider < deciders; decider++)
            for (; at < ends[decider]; at += (int64_t)sizeof(WaiterRow)) {
                const WaiterRow *row = (const WaiterRow *)(rows + at);
                if ((row->flags & LEAVES) != leaves) continue;
                if (leaves) leave(commons, find_waiter(commons, row->kind, row->slot));
                else join(commons, row, (int32_t)decider);
            }
    if (commons->has_gone) drop_gone(commons);
    merge_joining(commons);
}

static void hear_asks(Commons *commons, const char *rows, const int64_t *ends, int32_t deciders) {
    commons->asks.size = 0;
    for (const AskRow *ask = (const AskRow *)rows; (const char *)ask < rows + ends[deciders - 1]; ask = next_ask(ask))
        prefetch_columns(commons, commons->kinds[ask->kind].sort, ask->slot);
    for (int64_t decider = 0, at = 0; decider < deciders; decider++)
        while (at < ends[decider]) {
            const AskRow *ask = (const AskRow *)(rows + at);
            Rank *rank = APPEND(Rank, commons->asks);
            *rank = rank_of(commons, ask->want == CLAIM ? INT64_MIN : ask->ticket, ask->kind, ask->slot, (int32_t)decider);
            rank->ask = ask;
            __builtin_prefetch(rank->name), prefetch_records(commons, commons->kinds[ask->kind].sort, ask->slot);
            at = (const char *)next_ask(ask) - rows;
        }
    for (int64_t at = 0; at < COUNT(Rank, commons->asks); at++) {
        const Rank *rank = ITEM(Rank, commons->asks, at);
        Waiter *waiter = rank->ask->want == NOTE ? NULL : find_waiter(commons, rank->kind, rank->ask->slot);
        if (!waiter) continue;
        // An ask with the waiter's ticket takes its place in the line. Any other only keeps it from waking.
        waiter->asked_in = waiter->ticket == rank->ticket ? commons->exchange : -commons->exchange;
        *bed_of(commons, waiter) = AWAKE;
    }
    sort_ranks(&commons->asks);
}

// `ends` has where each decider's waiters end, and then where each one's asks do. Returns a reply for each.
const Reply *commons_rule(Commons *commons, const char *shares, int64_t shares_size, const char *waiters,
                          const char *asks, const int64_t *ends, int64_t deciders, int64_t first_number,
                          int64_t traits_in_use, int64_t called_max) {
    commons->exchange++, commons->next_number = first_number, commons->traits_in_use = traits_in_use;
    commons->pressed.size = 0;
    for (int64_t decider = 0; decider < deciders; decider++) {
        Reply *reply = ITEM(Reply, commons->replies, decider);
        reply->rulings.size = reply->mentions.size = reply->grants = 0;
    }
    commons_make_room(commons);
    hear_shares(commons, shares, shares_size);
    hear_waiters(commons, waiters, ends, (int32_t)deciders);
    hear_asks(commons, asks, ends + deciders, (int32_t)deciders);
    const Rank *ranks = (Rank *)commons->asks.bytes;
    int64_t waiting = COUNT(int32_t, commons->line), walked = 0;
    bool has_calls = false;
    for (int64_t at = answer_claims(commons); at < COUNT(Rank, commons->asks); at++) {
        if (at + 2 < COUNT(Rank, commons->asks)) prefetch_services(commons, ranks[at + 2].ask);
        int64_t place = place_in_line(commons, &ranks[at], waiting);
        walk_line(commons, walked, place);
        walked = place, has_calls |= answer(commons, ranks[at].ask, ranks[at].index);
    }
    walk_line(commons, walked, waiting);
    if (has_calls) call_ahead(commons, called_max);
    return (Reply *)commons->replies.bytes;
}

// Lists the barriers that the last exchange found `CLOSED_UNTIL_PRESSED`, each with its pool.
const Buffer *commons_pressed(const Commons *commons) { return &commons->pressed; }
