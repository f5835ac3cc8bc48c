// Compares counts with limits. Each test leaves out what the target itself counts for, so it reads the same
// after the commit. Only `commons_rulings.c` includes this.

#pragma once

#include "commons_line.h"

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
