// The commons' counts and tables. `commons.py` describes the rows, and has the same constants.

#pragma once

#include <stdbool.h>
#include <stdint.h>

enum { HOST, TENANT, SERVICE, SORTS };
enum { PRESENT = 1, UNLISTED = 2, UNREADY = 4, UNCONFIRMED = 8, UNSURE = 16, REDUNDANT = 32 };
enum { NONE = -1, WHOLE_SORTS = SORTS };

// The fleet's columns, which Python owns. See `fleet_columns.py`.

typedef struct { uint32_t start, size; } Span;  // The start is in units of 8 bytes.
typedef struct { const char *bytes; const Span *spans; } Blobs;
typedef struct { int64_t slots; const uint8_t *traits; Blobs names, reaches; } Columns;
typedef struct { Columns sorts[SORTS]; const int32_t *serving_hosts, *next_stand_in; } Fleet;

// The rows of an exchange.

enum { CHECK, TAKE, CLAIM, NOTE };
enum { SLOW = 1, WASTED };
enum { CLEAR, GRANTED, DEFERRED, BLOCKED, WOKEN, CALLED, AHEAD, OVERDUE };
enum { FULL, OUT_OF_TURN, SHORT, NOT_CONFIRMED, NOT_SURE };
enum { IS_SHADOW = 1, BY_PERSON = 2, HAS_TURN = 4, NEEDS_ANOTHER = 8, IS_OUT_OF_TURN = 16, IS_OPEN = 32,
       IS_CALLED = 64, LEAVES = 128 };
enum { OPEN, CLOSED, CLOSED_UNTIL_PRESSED };

typedef struct { int64_t ticket, kind, slot, rule, flags; } WaiterRow;
typedef struct { int64_t ticket, kind, slot, want, flags, delay, earlier_rule, another_count, another[]; } AskRow;
typedef struct { int64_t kind, slot, verdict, rule, cause, first, second; } Ruling;
// A rule's type and operand, and the pool or the service that it is about. `used` is only for a budget.
typedef struct { int64_t type, operand, number, used; } Mention;

// The tables that Python compiles from a policy.

enum { BARRIER, BUDGET, EXCLUSIVE, KEEP };
typedef struct { int64_t sort, first_rule, rule_count, takes_out, unfinished; } Kind;
enum { SPARES_NOBODY, SPARES_PEOPLE, SPARES_ALL };  // An action that a budget spares still takes its place there.
typedef struct { int64_t type, operand, grouping, spares, is_explained; } Rule;
typedef struct { int64_t grouping, floor, at_least, divisor, numerator, denominator; } Budget;

typedef struct { char *bytes; int64_t size, capacity; } Buffer;

// Counts that are pairs leave out shadows in the first and include them in the second.

typedef struct { int32_t budget, places[2]; } Places;
typedef struct { int32_t sort, slot, unfinished, takes_out[2], budget_count; Places budgets[]; } Share;

static inline bool is_empty_share(const Share *share) {
    return !share->budget_count && !share->takes_out[1] && share->unfinished == NONE;
}

// A target that counts for something or has a waiter. All others have no record.
typedef struct {
    Share *share;
    int32_t *reach, reach_count;  // As it was counted, with each service once.
    int32_t unfinished, first_waiter;
    bool is_out[2], is_absent_and_taken_out[2], is_silent;
} Target;

typedef struct { int32_t present, absent_and_taken_out[2]; bool is_stirred; } Pool;
typedef struct { int64_t sort; Buffer pool_of, pools; } Grouping;

// A waiter that is known to be blocked lies in a *bed* with others of the same blocker, and the walk along the
// line passes over it while that bed is asleep. This only saves time: a commons with no beds rules the same.
// Bed 0 is never asleep. A negative bed is a service's, and sleeps unless the service has just changed.
enum { AWAKE = 0, GONE = 1, SERVICE_BEDS = 1 << 17 };
typedef struct { int64_t asleep_through, is_called_in; } Bed;  // Both are numbers of exchanges.

// The needs in one queue all have the same room. Those that were blocked out of turn have the second bed.
typedef struct { int32_t ahead, called, calls, delay; } Queue;
enum { QUEUES = 8, QUEUE_BEDS = 2 };

// One budget in one pool. The limit is kept for the last size that was asked about.
typedef struct { int64_t exchange; int32_t used[2], size, limit, first_bed; Queue queues[QUEUES]; } Allowance;

typedef struct { int32_t state, bed; } Barrier;

typedef struct { uint32_t visit; int32_t out[2], unfinished[]; } Service;

typedef struct {
    int64_t ticket, asked_in;
    int32_t kind, slot, rule, flags, decider, next;
} Waiter;

typedef struct { Buffer rulings, mentions; int64_t grants; } Reply;

typedef struct {
    const Fleet *fleet;
    const Kind *kinds;
    const Rule *rules;
    const Budget *budgets;
    int64_t budget_count, grouping_count, barrier_count, service_size;
    Buffer targets[SORTS], is_counted[SORTS], services, stirred;
    Grouping *groupings;
    Buffer *allowances, *barriers;
    uint32_t visit;
    int64_t *service_changed_in;
    Buffer beds, bed_of, waiters, line, joining, asks, replies, pressed, uses, blocked_claims;
    int32_t free_waiter;
    bool has_gone;
    int64_t exchange, next_number, traits_in_use;
} Commons;

// Returns an item of an array, which grows with zeros to include it.
void *buffer_grow(Buffer *buffer, int64_t index, int64_t size);

static inline void *buffer_item(Buffer *buffer, int64_t index, int64_t size) {
    return (index + 1) * size <= buffer->size ? buffer->bytes + index * size : buffer_grow(buffer, index, size);
}

#define ITEM(type, buffer, index) ((type *)buffer_item(&(buffer), (index), sizeof(type)))
#define COUNT(type, buffer) ((buffer).size / (int64_t)sizeof(type))
#define APPEND(type, buffer) ITEM(type, buffer, COUNT(type, buffer))

typedef struct { const int32_t *entries; int32_t count; } Reach;

static inline Reach reach_in(const Blobs *blobs, int32_t slot) {
    Span span = blobs->spans[slot];
    return (Reach){(const int32_t *)(blobs->bytes + 8 * (int64_t)span.start), (int32_t)(span.size / 4)};
}

static inline Service *service_at(const Commons *commons, int32_t slot) {
    return (Service *)(commons->services.bytes + slot * commons->service_size);
}

static inline Target *target_at(const Commons *commons, int64_t sort, int32_t slot) {
    return ((Target **)commons->targets[sort].bytes)[slot];
}

static inline int32_t pool_of(const Commons *commons, int64_t grouping, int32_t slot) {
    return grouping < WHOLE_SORTS ? 0 : ((int32_t *)commons->groupings[grouping].pool_of.bytes)[slot];
}

void commons_make_room(Commons *commons);
Target *commons_open_target(Commons *commons, int64_t sort, int32_t slot);
void commons_close_target(Commons *commons, int64_t sort, int32_t slot);
Share *commons_copy_share(const Share *share);
void commons_set_share(Commons *commons, const Share *share);
int32_t commons_limit(Commons *commons, int64_t budget, Allowance *allowance, int32_t size);
