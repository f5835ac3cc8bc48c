// Rules on one exchange's asks by comparing counts with limits, and finds the waiters that may ask again.
//
// All waiters stand in one line, by ticket. Each exchange walks that line and tests the one rule that blocks
// each, unless its bed is asleep. So a commons that is rebuilt rules as one that never stopped.

#include <stdlib.h>
#include <string.h>

#include "commons.h"

enum { CHECK, TAKE, CLAIM, NOTE };
enum { SLOW = 1, WASTED };
enum { CLEAR, GRANTED, BLOCKED, WOKEN, CALLED, AHEAD, OVERDUE };
enum { FULL, OUT_OF_TURN, SHORT, NOT_CONFIRMED, NOT_SURE };
enum { IS_SHADOW = 1, BY_PERSON = 2, HAS_TURN = 4, NEEDS_ANOTHER = 8, IS_OUT_OF_TURN = 16, IS_OPEN = 32,
       IS_CALLED = 64, LEAVES = 128 };
enum { OPEN, CLOSED, CLOSED_UNTIL_PRESSED };

typedef struct { int64_t ticket, kind, slot, rule, flags; } WaiterRow;
typedef struct { int64_t ticket, kind, slot, want, flags, delay, earlier_rule, another_count, another[]; } AskRow;
typedef struct { int64_t kind, slot, verdict, rule, cause, first, second; } Ruling;
typedef struct { int64_t barrier, number; } Mention;  // A barrier and a pool, or NONE and a service.

// A need's place in the order that no layout changes. `index` is a waiter's, or the decider that sent an ask.
typedef struct {
    int64_t ticket;
    const char *name;
    const AskRow *ask;
    int32_t kind, name_size, index;
} Rank;

static Rank rank_of(const Commons *commons, int64_t ticket, int64_t kind, int64_t slot, int32_t index) {
    const Blobs *names = &commons->fleet->sorts[commons->kinds[kind].sort].names;
    Span span = names->spans[slot];
    return (Rank){ticket, names->bytes + 8 * (int64_t)span.start, NULL, (int32_t)kind, (int32_t)span.size, index};
}

static int by_rank(const void *left, const void *right) {
    const Rank *a = left, *b = right;
    if (a->ticket != b->ticket) return a->ticket < b->ticket ? -1 : 1;
    if (a->kind != b->kind) return a->kind - b->kind;
    int order = memcmp(a->name, b->name, (size_t)(a->name_size < b->name_size ? a->name_size : b->name_size));
    return order ? order : a->name_size - b->name_size;
}

static void sort_ranks(Buffer *ranks) {
    if (ranks->size) qsort(ranks->bytes, (size_t)COUNT(Rank, *ranks), sizeof(Rank), by_rank);
}

static Waiter *waiter_at(const Commons *commons, int32_t index) { return (Waiter *)commons->waiters.bytes + index; }

// Returns how many of the first `count` in the line come before this rank.
static int64_t place_in_line(const Commons *commons, const Rank *rank, int64_t count) {
    const int32_t *line = (int32_t *)commons->line.bytes;
    if (!count || rank->ticket == INT64_MIN) return 0;
    int64_t low = rank->ticket > waiter_at(commons, line[count - 1])->ticket ? count : 0;
    while (low < count) {
        int64_t middle = (low + count) / 2;
        const Waiter *waiter = waiter_at(commons, line[middle]);
        Rank other = {.ticket = waiter->ticket};
        if (waiter->ticket == rank->ticket) other = rank_of(commons, waiter->ticket, waiter->kind, waiter->slot, 0);
        if (by_rank(&other, rank) < 0) low = middle + 1;
        else count = middle;
    }
    return low;
}

static int32_t *bed_of(const Commons *commons, const Waiter *waiter) {
    return (int32_t *)commons->bed_of.bytes + (waiter - waiter_at(commons, 0));
}

static Bed *bed_at(const Commons *commons, int32_t number) { return (Bed *)commons->beds.bytes + number; }

static int32_t add_beds(Commons *commons, int32_t count) {
    int32_t first = (int32_t)COUNT(Bed, commons->beds);
    ITEM(Bed, commons->beds, first + count - 1);
    return first;
}

// The line of waiters

static Waiter *find_waiter(const Commons *commons, int64_t kind, int64_t slot) {
    const Target *target = target_at(commons, commons->kinds[kind].sort, (int32_t)slot);
    for (int32_t at = target ? target->first_waiter : NONE; at != NONE; at = waiter_at(commons, at)->next)
        if (waiter_at(commons, at)->kind == kind) return waiter_at(commons, at);
    return NULL;
}

// The waiter stays in the line, marked, until `drop_gone` frees it.
static void leave(Commons *commons, Waiter *waiter) {
    int64_t sort = commons->kinds[waiter->kind].sort;
    int32_t *link = &target_at(commons, sort, waiter->slot)->first_waiter;
    while (waiter_at(commons, *link) != waiter) link = &waiter_at(commons, *link)->next;
    *link = waiter->next, *bed_of(commons, waiter) = GONE, commons->has_gone = true;
    commons_close_target(commons, sort, waiter->slot);
}

static void join(Commons *commons, const WaiterRow *row, int32_t decider) {
    Waiter *waiter = find_waiter(commons, row->kind, row->slot);
    if (waiter && waiter->ticket != row->ticket) leave(commons, waiter), waiter = NULL;
    if (!waiter) {
        int32_t index = commons->free_waiter == NONE ? (int32_t)COUNT(Waiter, commons->waiters) : commons->free_waiter;
        waiter = ITEM(Waiter, commons->waiters, index);
        if (index == commons->free_waiter) commons->free_waiter = waiter->next;
        Target *target = commons_open_target(commons, commons->kinds[row->kind].sort, (int32_t)row->slot);
        *waiter = (Waiter){.ticket = row->ticket, .kind = (int32_t)row->kind, .slot = (int32_t)row->slot,
                           .decider = decider, .next = target->first_waiter};
        target->first_waiter = index;
        ITEM(int32_t, commons->bed_of, index);
        *APPEND(Rank, commons->joining) = rank_of(commons, row->ticket, row->kind, row->slot, index);
    }
    waiter->rule = (int32_t)row->rule, waiter->flags = (int32_t)row->flags, *bed_of(commons, waiter) = AWAKE;
}

static void drop_gone(Commons *commons) {
    int32_t *line = (int32_t *)commons->line.bytes, *beds = (int32_t *)commons->bed_of.bytes;
    int64_t count = COUNT(int32_t, commons->line), kept = 0;
    for (int64_t at = 0; at < count; at++)
        if (beds[line[at]] != GONE) line[kept++] = line[at];
        else waiter_at(commons, line[at])->next = commons->free_waiter, commons->free_waiter = line[at];
    commons->line.size = 4 * kept, commons->has_gone = false;
}

// Merges those that have joined into the line, from the back. Most are the newest, so little moves.
static void merge_joining(Commons *commons) {
    sort_ranks(&commons->joining);
    int64_t count = COUNT(int32_t, commons->line), left = COUNT(Rank, commons->joining);
    if (left) ITEM(int32_t, commons->line, count + left - 1);
    for (int32_t *line = (int32_t *)commons->line.bytes; left; left--) {
        const Rank *rank = ITEM(Rank, commons->joining, left - 1);
        int64_t place = place_in_line(commons, rank, count);
        memmove(line + place + left, line + place, 4 * (size_t)(count - place));
        line[place + left - 1] = rank->index, count = place;
    }
    commons->joining.size = 0;
}

// The rules. Each leaves out what the target itself counts for, so it reads the same after the commit.

// A need as the rules see it.
typedef struct { const Target *target; int64_t sort; int32_t slot; bool with_shadows; } Subject;

static Subject subject_of(const Commons *commons, int64_t kind, int64_t slot, int64_t flags) {
    int64_t sort = commons->kinds[kind].sort;
    return (Subject){target_at(commons, sort, (int32_t)slot), sort, (int32_t)slot, flags & IS_SHADOW};
}

static const Rule *rule_of(const Commons *commons, int64_t kind, int64_t number) {
    return &commons->rules[commons->kinds[kind].first_rule + number];
}

static Places *places_in(Share *share, int64_t budget) {
    for (int32_t at = 0; share && at < share->budget_count; at++)
        if (share->budgets[at].budget == budget) return &share->budgets[at];
    return NULL;
}

typedef struct { int32_t used, limit; Allowance *allowance; Queue *queue; } Room;

// The pool's size counts the targets that are listed and ready, the hosts that an action took out, and this one.
static Room room_in(Commons *commons, const Rule *rule, const Subject *subject, bool needs_another) {
    int32_t number = pool_of(commons, rule->grouping, subject->slot), with_shadows = subject->with_shadows;
    const Pool *pool = ITEM(Pool, commons->groupings[rule->grouping].pools, number);
    Allowance *allowance = ITEM(Allowance, commons->allowances[rule->operand], number);
    if (allowance->exchange != commons->exchange)
        allowance->exchange = commons->exchange, memset(allowance->queues, 0, sizeof allowance->queues);
    const Target *target = subject->target;
    const Places *places = target ? places_in(target->share, rule->operand) : NULL;
    bool is_counted = places && places->places[with_shadows];
    bool is_absent = commons->fleet->sorts[subject->sort].traits[subject->slot] & (UNREADY | UNLISTED);
    int32_t size = pool->present + pool->absent_and_taken_out[with_shadows];
    size += is_absent && !(target && target->is_absent_and_taken_out[with_shadows]);
    return (Room){allowance->used[with_shadows] - is_counted + needs_another,
                  commons_limit(commons, rule->operand, allowance, size), allowance,
                  &allowance->queues[is_absent + 2 * (is_counted && !needs_another) + 4 * with_shadows]};
}

// Returns the first of a queue's beds.
static int32_t beds_of_queue(Commons *commons, Room room) {
    if (!room.allowance->first_bed) room.allowance->first_bed = add_beds(commons, QUEUES * QUEUE_BEDS);
    return room.allowance->first_bed + QUEUE_BEDS * (int32_t)(room.queue - room.allowance->queues);
}

static bool is_excluded(const Commons *commons, const Rule *rule, const Subject *subject, int32_t entry) {
    bool is_own = subject->target && subject->target->unfinished == rule->operand;
    return service_at(commons, entry >> 1)->unfinished[rule->operand] > is_own;
}

static int32_t hosts_in_service(const Commons *commons, int32_t service, bool with_shadows) {
    return commons->fleet->serving_hosts[service] - service_at(commons, service)->out[with_shadows];
}

static bool serves_on(const Commons *commons, int32_t service, int32_t host) {
    Reach reach = reach_in(&commons->fleet->sorts[HOST].reaches, host);
    for (int32_t at = 0; at < reach.count; at++)
        if (reach.entries[at] == 2 * service + 1) return true;
    return false;
}

// Tells whether a service and those that stand in for it have ready instances on enough other hosts in service.
static bool is_kept_by_stand_ins(const Commons *commons, const Rule *rule, const Subject *subject, int32_t service) {
    const Fleet *fleet = commons->fleet;
    bool with_shadows = subject->with_shadows, is_out = subject->target && subject->target->is_out[with_shadows];
    int64_t sum = 0, found = 0;
    int32_t member = service;
    if (fleet->next_stand_in[service] == NONE) return false;
    do {
        int32_t left = hosts_in_service(commons, member, with_shadows);
        if ((left -= !is_out && serves_on(commons, member, subject->slot)) >= rule->operand) return true;
        sum += left;
    } while ((member = fleet->next_stand_in[member]) != service);
    // Members may share hosts, and only a search of the fleet tells.
    for (int32_t host = 0; sum >= rule->operand && host < fleet->sorts[HOST].slots; host++) {
        const Target *other = target_at(commons, HOST, host);
        if (host == subject->slot || (other && other->is_out[with_shadows])) continue;
        bool serves = false;
        do serves |= serves_on(commons, member, host);
        while ((member = fleet->next_stand_in[member]) != service);
        if ((found += serves) == rule->operand) return true;
    }
    return false;
}

// Returns why a `keep` rule holds the host for this entry of its reach, or NONE.
static int why_kept(const Commons *commons, const Rule *rule, const Subject *subject, int32_t entry, bool by_person) {
    int32_t service = entry >> 1, left = hosts_in_service(commons, service, subject->with_shadows);
    bool is_out = subject->target && subject->target->is_out[subject->with_shadows];
    bool is_short = entry & 1 && left - !is_out < rule->operand;
    if (!is_short && (by_person || !(commons->traits_in_use & (UNCONFIRMED | UNSURE)))) return NONE;
    int traits = commons->fleet->sorts[SERVICE].traits[service];
    if (traits & REDUNDANT) return NONE;
    if (is_short && !is_kept_by_stand_ins(commons, rule, subject, service)) return SHORT;
    if (by_person) return NONE;  // A person can see whether instances serve that answer no scrape.
    if (traits & UNCONFIRMED) return NOT_CONFIRMED;
    bool may_serve = traits & UNSURE && left < rule->operand && !serves_on(commons, service, subject->slot);
    return may_serve ? NOT_SURE : NONE;
}

static int why_blocked_by(const Commons *commons, const Rule *rule, const Subject *subject, int32_t entry, bool by_person) {
    if (rule->type == KEEP) return why_kept(commons, rule, subject, entry, by_person);
    return is_excluded(commons, rule, subject, entry) ? FULL : NONE;
}

// Returns the cause for which an `exclusive` or `keep` rule blocks the need, or NONE. Of several services it
// gives the entry with the first cause, and then the lowest slot.
static int search_reach(const Commons *commons, const Rule *rule, const Subject *subject, bool by_person, int32_t *witness) {
    const Columns *columns = &commons->fleet->sorts[subject->sort];
    if (rule->type == KEEP && columns->traits[subject->slot] & UNREADY) return NONE;
    int32_t own = 2 * subject->slot, cause = NONE;
    Reach reach = subject->sort == SERVICE ? (Reach){&own, 1} : reach_in(&columns->reaches, subject->slot);
    for (int32_t at = 0; at < reach.count; at++) {
        int32_t entry = reach.entries[at], found = why_blocked_by(commons, rule, subject, entry, by_person);
        if (found != NONE && (cause == NONE || found < cause || (found == cause && entry < *witness)))
            cause = found, *witness = entry;
    }
    return cause;
}

static Barrier *barrier_for(Commons *commons, const Rule *rule, int32_t slot) {
    return ITEM(Barrier, commons->barriers[rule->operand], pool_of(commons, rule->grouping, slot));
}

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

// Returns whether the rule of this number blocks the ask, and if so fills in the ruling.
static bool blocks(Commons *commons, const AskRow *ask, const Subject *subject, int64_t number, Ruling *ruling) {
    const Rule *rule = rule_of(commons, ask->kind, number);
    int32_t first = 0, second = 0, cause = FULL;
    if (rule->type == BARRIER) {
        int32_t *state = &barrier_for(commons, rule, subject->slot)->state;
        if (*state == OPEN || (rule->spares_people && ask->flags & BY_PERSON)) return false;
        first = pool_of(commons, rule->grouping, subject->slot);
        if (*state == CLOSED_UNTIL_PRESSED) *state = CLOSED, *APPEND(Mention, commons->pressed) = (Mention){rule->operand, first};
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
        if (rule->type != BUDGET) continue;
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
    if (rule && rule->type != BUDGET) {
        Mention mention = {rule->type == BARRIER ? rule->operand : NONE, ruling.first};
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
    if (ruling.verdict != CLEAR || ask->want == CLAIM) return false;
    // One that has waited holds its room from now on, though its decider says so only in the next proposal.
    for (int64_t number = 0; number < count; number++) {
        const Rule *rule = rule_of(commons, ask->kind, number);
        if (rule->type != BUDGET) continue;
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
    if (rule->type != BUDGET || !(number == waiter->rule || waiter->flags & IS_OPEN)) return (Room){0, 0, NULL, NULL};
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
    for (int64_t at = 0; at < COUNT(Rank, commons->asks); at++) {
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
