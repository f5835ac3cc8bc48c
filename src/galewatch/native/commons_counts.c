// Keeps the commons' counts in step with the targets' shares and the fleet's columns.

#define _DEFAULT_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#include "commons.h"

static void *checked(void *memory) {
    if (!memory) abort();  // The gate starts again from its seal.
    return memory;
}

// A column that is read at random would otherwise miss the TLB on each read. The kernel may decline.
static void ask_for_huge_pages(const Buffer *buffer) {
#ifdef MADV_HUGEPAGE
    enum { PAGE = 4096, BYTES_MIN = 1 << 22 };
    size_t offset = (uintptr_t)buffer->bytes % PAGE;
    if (buffer->capacity >= BYTES_MIN)
        madvise((void *)((uintptr_t)buffer->bytes - offset), (size_t)buffer->capacity + offset, MADV_HUGEPAGE);
#endif
}

void *buffer_grow(Buffer *buffer, int64_t index, int64_t size) {
    int64_t needed = (index + 1) * size;
    if (needed > buffer->capacity) {
        buffer->capacity = needed + needed / 4;
        buffer->bytes = checked(realloc(buffer->bytes, (size_t)buffer->capacity));
        ask_for_huge_pages(buffer);
    }
    memset(buffer->bytes + buffer->size, 0, (size_t)(needed - buffer->size));
    buffer->size = needed;
    return buffer->bytes + index * size;
}

// The caller keeps the fleet and the tables alive. `sizes` counts the budgets, groupings, barriers and the
// kinds that exclude others.
Commons *commons_open(const Fleet *fleet, const Kind *kinds, const Rule *rules, const Budget *budgets,
                      const int64_t *grouping_sorts, const int64_t *sizes) {
    Commons *commons = checked(calloc(1, sizeof *commons));
    *commons = (Commons){
        .fleet = fleet, .kinds = kinds, .rules = rules, .budgets = budgets,
        .budget_count = sizes[0], .grouping_count = sizes[1], .barrier_count = sizes[2],
        .service_size = (int64_t)sizeof(Service) + 4 * sizes[3], .free_waiter = NONE,
        .allowances = checked(calloc((size_t)sizes[0] + 1, sizeof(Buffer))),
        .groupings = checked(calloc((size_t)sizes[1], sizeof(Grouping))),
        .barriers = checked(calloc((size_t)sizes[2] + 1, sizeof(Buffer))),
        .service_changed_in = checked(calloc(SERVICE_BEDS, sizeof(int64_t))),
    };
    ITEM(Bed, commons->beds, GONE)->asleep_through = INT64_MAX;
    for (int64_t at = 0; at < sizes[1]; at++) commons->groupings[at].sort = grouping_sorts[at];
    return commons;
}

int64_t commons_close(Commons *commons) {
    for (int sort = 0; sort < SORTS; sort++) {
        for (int32_t slot = 0; slot < COUNT(Target *, commons->targets[sort]); slot++) {
            Target *target = target_at(commons, sort, slot);
            if (target) free(target->share), free(target->reach), free(target);
        }
        free(commons->targets[sort].bytes), free(commons->is_counted[sort].bytes);
    }
    for (int64_t at = 0; at < commons->budget_count; at++) free(commons->allowances[at].bytes);
    for (int64_t at = 0; at < commons->barrier_count; at++) free(commons->barriers[at].bytes);
    for (int64_t at = 0; at < commons->grouping_count; at++)
        free(commons->groupings[at].pool_of.bytes), free(commons->groupings[at].pools.bytes);
    for (int64_t at = 0; at < COUNT(Reply, commons->replies); at++)
        free(ITEM(Reply, commons->replies, at)->rulings.bytes), free(ITEM(Reply, commons->replies, at)->mentions.bytes);
    Buffer buffers[] = {commons->services, commons->stirred, commons->beds, commons->bed_of,  commons->waiters, commons->line,
                        commons->joining,  commons->asks,    commons->uses, commons->replies, commons->pressed,
                        commons->blocked_claims};
    for (size_t at = 0; at < sizeof buffers / sizeof *buffers; at++) free(buffers[at].bytes);
    free(commons->allowances), free(commons->barriers), free(commons->groupings);
    free(commons->service_changed_in), free(commons);
    return 0;
}

// Extends the columns that go by slot, as far as the fleet's.
void commons_make_room(Commons *commons) {
    const Columns *sorts = commons->fleet->sorts;
    for (int sort = 0; sort < SORTS; sort++) {
        ITEM(Target *, commons->targets[sort], sorts[sort].slots);
        ITEM(bool, commons->is_counted[sort], sorts[sort].slots);
    }
    for (int64_t at = WHOLE_SORTS; at < commons->grouping_count; at++)
        ITEM(int32_t, commons->groupings[at].pool_of, sorts[commons->groupings[at].sort].slots);
    buffer_item(&commons->services, sorts[SERVICE].slots, commons->service_size);
}

Target *commons_open_target(Commons *commons, int64_t sort, int32_t slot) {
    Target **target = ITEM(Target *, commons->targets[sort], slot);
    if (!*target) {
        *target = checked(malloc(sizeof(Target)));
        **target = (Target){.unfinished = NONE, .first_waiter = NONE};
    }
    return *target;
}

// Frees a target's record if nothing is left in it.
void commons_close_target(Commons *commons, int64_t sort, int32_t slot) {
    Target *target = target_at(commons, sort, slot);
    if (target->share || target->is_out[1] || target->is_silent || target->first_waiter != NONE) return;
    free(target->reach), free(target);
    *ITEM(Target *, commons->targets[sort], slot) = NULL;
}

static void rouse_waiters(Commons *commons, const Target *target) {
    for (int32_t at = target->first_waiter; at != NONE; at = ITEM(Waiter, commons->waiters, at)->next)
        *ITEM(int32_t, commons->bed_of, at) = AWAKE;
}

static void rouse_allowance(Commons *commons, const Allowance *allowance) {
    for (int at = 0; allowance->first_bed && at < QUEUES * QUEUE_BEDS; at++)
        ITEM(Bed, commons->beds, allowance->first_bed + at)->asleep_through = 0;
}

static void rouse_service(Commons *commons, int32_t service) {
    commons->service_changed_in[service % SERVICE_BEDS] = commons->exchange;
}

// Returns a pool that is about to change, and notes it for `commons_take_uses`.
static Pool *stir(Commons *commons, int64_t grouping, int32_t number) {
    Pool *pool = ITEM(Pool, commons->groupings[grouping].pools, number);
    if (!pool->is_stirred) {
        pool->is_stirred = true;
        *APPEND(int64_t, commons->stirred) = grouping << 32 | number;
    }
    return pool;
}

int64_t commons_add_places(Commons *commons, int64_t budget, int64_t pool, int64_t with_shadows, int64_t change) {
    stir(commons, commons->budgets[budget].grouping, (int32_t)pool);
    Allowance *allowance = ITEM(Allowance, commons->allowances[budget], pool);
    rouse_allowance(commons, allowance);
    return allowance->used[with_shadows] += (int32_t)change;
}

static void count_places(Commons *commons, const Share *share, int sign) {
    for (int32_t at = 0; share && at < share->budget_count; at++) {
        const Places *places = &share->budgets[at];
        int32_t pool = pool_of(commons, commons->budgets[places->budget].grouping, share->slot);
        for (int with_shadows = 0; with_shadows < 2; with_shadows++)
            commons_add_places(commons, places->budget, pool, with_shadows, sign * places->places[with_shadows]);
    }
}

// Adds to the sizes of all the pools that a target is in.
static void count_in_pools(Commons *commons, int64_t sort, int32_t slot, int present, const int taken_out[2]) {
    if (!(present || taken_out[0] || taken_out[1])) return;
    for (int64_t at = 0; at < commons->grouping_count; at++) {
        if (commons->groupings[at].sort != sort) continue;
        int32_t number = pool_of(commons, at, slot);
        for (int64_t budget = 0; budget < commons->budget_count; budget++)
            if (commons->budgets[budget].grouping == at)
                rouse_allowance(commons, ITEM(Allowance, commons->allowances[budget], number));
        Pool *pool = stir(commons, at, number);
        pool->present += present;
        pool->absent_and_taken_out[0] += taken_out[0], pool->absent_and_taken_out[1] += taken_out[1];
    }
}

// Copies the services that a target bears on, so that they can be taken out of the counts after it has changed.
static void copy_reach(Commons *commons, Target *target, int64_t sort, int32_t slot) {
    int32_t own = 2 * slot;
    Reach reach = sort == SERVICE ? (Reach){&own, 1} : reach_in(&commons->fleet->sorts[sort].reaches, slot);
    target->reach = checked(malloc(4 * (size_t)reach.count + 4)), target->reach_count = 0;
    for (int32_t at = 0; at < reach.count; at++) __builtin_prefetch(service_at(commons, reach.entries[at] >> 1));
    if (++commons->visit == 0) {
        for (int32_t at = 0; at < commons->fleet->sorts[SERVICE].slots; at++) service_at(commons, at)->visit = 0;
        commons->visit = 1;
    }
    for (int is_ready = 1; is_ready >= 0; is_ready--)  // A service is ready here if any of its instances is.
        for (int32_t at = 0; at < reach.count; at++) {
            Service *service = service_at(commons, reach.entries[at] >> 1);
            if ((reach.entries[at] & 1) != is_ready || service->visit == commons->visit) continue;
            service->visit = commons->visit, target->reach[target->reach_count++] = reach.entries[at];
        }
}

// Brings what a target adds to its services' counts and its pools' sizes in line with these traits.
static void count_effects(Commons *commons, Target *target, int64_t sort, int32_t slot, int traits) {
    const Share *share = traits & PRESENT ? target->share : NULL;
    bool is_down = sort == HOST && traits & PRESENT && (traits & (UNREADY | UNSURE) || target->is_silent);
    int32_t was_unfinished = target->unfinished, unfinished = share ? share->unfinished : NONE;
    int out[2], taken_out[2];
    for (int with_shadows = 0; with_shadows < 2; with_shadows++) {
        bool takes_out = share && share->takes_out[with_shadows];
        bool is_absent = takes_out && traits & (UNREADY | UNLISTED);
        out[with_shadows] = (takes_out || is_down) - target->is_out[with_shadows];
        taken_out[with_shadows] = is_absent - target->is_absent_and_taken_out[with_shadows];
        target->is_out[with_shadows] = takes_out || is_down;
        target->is_absent_and_taken_out[with_shadows] = is_absent;
    }
    target->unfinished = unfinished;
    count_in_pools(commons, sort, slot, 0, taken_out);
    if (!(out[0] || out[1] || unfinished != was_unfinished)) return;
    if (!target->reach) copy_reach(commons, target, sort, slot);
    for (int32_t at = 0; at < target->reach_count; at++) {
        Service *service = service_at(commons, target->reach[at] >> 1);
        rouse_service(commons, target->reach[at] >> 1);
        if (target->reach[at] & 1) service->out[0] += out[0], service->out[1] += out[1];
        if (was_unfinished != NONE) service->unfinished[was_unfinished]--;
        if (unfinished != NONE) service->unfinished[unfinished]++;
    }
}

Share *commons_copy_share(const Share *share) {
    size_t size = sizeof(Share) + (size_t)share->budget_count * sizeof(Places);
    return memcpy(checked(malloc(size)), share, size);
}

void commons_set_share(Commons *commons, const Share *share) {
    int32_t sort = share->sort, slot = share->slot;
    Target *target = commons_open_target(commons, sort, slot);
    rouse_waiters(commons, target);
    count_places(commons, target->share, -1);
    free(target->share), target->share = is_empty_share(share) ? NULL : commons_copy_share(share);
    count_places(commons, target->share, 1);
    count_effects(commons, target, sort, slot, commons->fleet->sorts[sort].traits[slot]);
    commons_close_target(commons, sort, slot);
}

// Counts these targets again, as the fleet's columns now have them. `pools` has a column of new pools for
// each of the sort's groupings by label, and `silent` has a byte for each target. Either may be null, for
// no change.
int64_t commons_follow(Commons *commons, int64_t sort, const int32_t *slots, int64_t count, const int32_t *pools,
                       const bool *silent) {
    commons_make_room(commons);
    const int nothing[2] = {0, 0};
    for (int64_t row = 0; row < count; row++) {
        int32_t slot = slots[row];
        int traits = commons->fleet->sorts[sort].traits[slot];
        if (sort == SERVICE) rouse_service(commons, slot);
        bool is_down = sort == HOST && (traits & (UNREADY | UNSURE) || (silent && silent[row]));
        Target *target = is_down ? commons_open_target(commons, sort, slot) : target_at(commons, sort, slot);
        if (target) {
            count_effects(commons, target, sort, slot, 0);
            count_places(commons, target->share, -1);
            free(target->reach), target->reach = NULL;
        }
        bool *is_counted = ITEM(bool, commons->is_counted[sort], slot);
        bool counts = (traits & (PRESENT | UNREADY | UNLISTED)) == PRESENT;
        if (pools || counts != *is_counted) {
            count_in_pools(commons, sort, slot, -*is_counted, nothing);
            for (int64_t at = WHOLE_SORTS, column = 0; pools && at < commons->grouping_count; at++)
                if (commons->groupings[at].sort == sort)
                    *ITEM(int32_t, commons->groupings[at].pool_of, slot) = pools[column++ * count + row];
            count_in_pools(commons, sort, slot, *is_counted = counts, nothing);
        }
        if (!target) continue;
        if (silent) target->is_silent = silent[row];
        count_places(commons, target->share, 1);
        count_effects(commons, target, sort, slot, traits);
        rouse_waiters(commons, target);
        commons_close_target(commons, sort, slot);
    }
    return 0;
}

int32_t commons_limit(Commons *commons, int64_t budget, Allowance *allowance, int32_t size) {
    if (allowance->size != size + 1) {  // A new allowance has 0 here.
        const Budget *row = &commons->budgets[budget];
        int64_t share = (int64_t)((__int128)size * row->numerator / row->denominator), least = row->at_least;
        if (row->divisor && size / row->divisor < least) least = size / row->divisor;
        if (least < row->floor) least = row->floor;
        allowance->size = size + 1, allowance->limit = (int32_t)(share > least ? share : least);
    }
    return allowance->limit;
}

typedef struct { int64_t budget, pool, used, limit; } Use;

// Lists each budget's use, with shadows, in the pools that may have changed since the last call.
const Buffer *commons_take_uses(Commons *commons) {
    commons->uses.size = 0;
    for (int64_t at = 0; at < COUNT(int64_t, commons->stirred); at++) {
        int64_t stirred = *ITEM(int64_t, commons->stirred, at), grouping = stirred >> 32, number = (int32_t)stirred;
        Pool *pool = ITEM(Pool, commons->groupings[grouping].pools, number);
        pool->is_stirred = false;
        for (int64_t budget = 0; budget < commons->budget_count; budget++) {
            if (commons->budgets[budget].grouping != grouping) continue;
            Allowance *allowance = ITEM(Allowance, commons->allowances[budget], number);
            int32_t limit = commons_limit(commons, budget, allowance, pool->present + pool->absent_and_taken_out[1]);
            *APPEND(Use, commons->uses) = (Use){budget, number, allowance->used[1], limit};
        }
    }
    commons->stirred.size = 0;
    return &commons->uses;
}
