// Keeps the lists of each service's and each host's instances, and what follows from where instances run.

#include "adjacency.h"

#include <stdlib.h>
#include <string.h>

enum { HAS_ONE = 1, HAS_TWO = 2, HAS_READY = 4 };

// A pair is a key in the upper half, and an item in the lower.
static int64_t key_of(uint64_t pair) { return (int64_t)(pair >> 32); }
static int64_t item_of(uint64_t pair) { return (uint32_t)pair; }

static int compare_pairs(const void *a, const void *b) {
    uint64_t left = *(const uint64_t *)a, right = *(const uint64_t *)b;
    return (left > right) - (left < right);
}

// Sorts the pairs, and finds whether `toggle_sorted` may be called. With `keys`, each item takes its key from there.
static int64_t prepare(Adjacency *table, uint64_t *pairs, int64_t count, const int64_t *keys) {
    for (int64_t at = 0; at < count; at++) {
        if (keys) pairs[at] = (uint64_t)keys[item_of(pairs[at])] << 32 | (uint64_t)item_of(pairs[at]);
        if (key_of(pairs[at]) >= table->keys) return OUT_OF_RANGE;
    }
    int64_t sorted = 1;
    while (sorted < count && pairs[sorted - 1] <= pairs[sorted]) sorted++;
    if (sorted < count) qsort(pairs, (size_t)count, sizeof *pairs, compare_pairs);
    table->wanted = 0;
    for (int64_t at = 0; at < count; at++)
        table->wanted += !at || key_of(pairs[at]) != key_of(pairs[at - 1]) ? 4 + 2 * table->counts[key_of(pairs[at])] : 2;
    return table->used + table->wanted > table->capacity ? NO_ROOM : DONE;
}

// Returns the logarithm of the size of a block for so many items. No items take no block.
static int size_class(int64_t count) { return count > 4 ? 64 - __builtin_clzll((uint64_t)count - 1) : count ? 2 : 0; }

// Gives a key the items that lie just after `used`.
static void store(Adjacency *table, int64_t key, int64_t count) {
    int64_t start = table->starts[key], former_start = start, scratch = table->used;
    int class = size_class(count), former_class = size_class(table->counts[key]);
    if (class != former_class && class && table->free[class]) {
        start = table->free[class] - 1;
        memcpy(table->free + class, table->items + start, sizeof *table->free);
    } else if (class != former_class && class) {
        start = scratch, table->used += (int64_t)1 << class;
    }
    memmove(table->items + start, table->items + scratch, (size_t)count * sizeof *table->items);
    if (class != former_class && former_class) {
        memcpy(table->items + former_start, table->free + former_class, sizeof *table->free);
        table->free[former_class] = former_start + 1;
    }
    table->starts[key] = start, table->counts[key] = count;
}

static void toggle_sorted(Adjacency *table, const uint64_t *pairs, int64_t count) {
    for (int64_t at = 0; at < count;) {
        int64_t key = key_of(pairs[at]);
        int32_t *first = table->items + table->used, *out = first;
        const int32_t *old = table->items + table->starts[key], *end = old + table->counts[key];
        for (; at < count && key_of(pairs[at]) == key; at++) {
            while (old < end && *old < item_of(pairs[at])) *out++ = *old++;
            if (old < end && *old == item_of(pairs[at]))
                old++;
            else
                *out++ = (int32_t)item_of(pairs[at]);
        }
        while (old < end) *out++ = *old++;
        store(table, key, out - first);
    }
}

// Gives each key of a new table a block for its count, and then makes that 0. Returns the room that they take.
int64_t adjacency_lay_out(Adjacency *table) {
    for (int64_t key = 0; key < table->keys; table->counts[key++] = 0) {
        table->starts[key] = table->used;
        if (table->counts[key]) table->used += (int64_t)1 << size_class(table->counts[key]);
    }
    return table->used;
}

// Puts rising items into the blocks that have been laid out for them.
int64_t adjacency_fill(Adjacency *table, const int64_t *items, const int64_t *keys, int64_t count) {
    for (int64_t at = 0; at < count; at++) table->items[table->starts[keys[at]] + table->counts[keys[at]]++] = (int32_t)items[at];
    return DONE;
}

// Removes the pairs that the table has, and adds the others. It changes nothing unless it returns DONE.
int64_t adjacency_toggle(Adjacency *table, uint64_t *pairs, int64_t count) {
    int64_t outcome = prepare(table, pairs, count, NULL);
    if (outcome == DONE) toggle_sorted(table, pairs, count);
    return outcome;
}

static void survey(const Placement *fleet, int64_t service) {
    const int32_t *its = fleet->by_service->items + fleet->by_service->starts[service];
    int64_t count = fleet->by_service->counts[service], serving = 0;
    for (int64_t at = 0; at < count; at++) {
        uint8_t *mark = fleet->marks + fleet->hosts[its[at]];
        *mark |= *mark ? HAS_TWO : HAS_ONE;
        if (fleet->ready[its[at]] == 1 && !(*mark & HAS_READY)) {
            *mark |= HAS_READY;
            serving++;
        }
    }
    for (int64_t at = 0; at < count; at++) fleet->shares_host[its[at]] = fleet->marks[fleet->hosts[its[at]]] & HAS_TWO;
    for (int64_t at = 0; at < count; at++) fleet->marks[fleet->hosts[its[at]]] = 0;
    fleet->serving_hosts[service] = serving;
}

int64_t placement_survey(const Placement *fleet) {
    for (int64_t service = 0; service < fleet->by_service->keys; service++) survey(fleet, service);
    return DONE;
}

// The first `moved` of the instances have joined or left. The others have another readiness.
// It changes only `slots` unless it returns DONE, and may then be called with them again.
int64_t placement_follow(const Placement *fleet, uint64_t *slots, int64_t moved, int64_t count) {
    for (int64_t at = 0; at < count; at++)
        if (item_of(slots[at]) >= fleet->instances || fleet->services[item_of(slots[at])] < 0) return OUT_OF_RANGE;
    int64_t outcome = prepare(fleet->by_service, slots, moved, fleet->services);
    if (outcome == DONE) outcome = prepare(fleet->by_host, slots, moved, fleet->hosts);
    if (outcome != DONE) return outcome;
    toggle_sorted(fleet->by_host, slots, moved);
    prepare(fleet->by_service, slots, moved, fleet->services);
    toggle_sorted(fleet->by_service, slots, moved);
    if (prepare(fleet->by_service, slots, count, fleet->services) == OUT_OF_RANGE) return OUT_OF_RANGE;
    for (int64_t at = 0; at < count; at++)
        if (!at || key_of(slots[at]) != key_of(slots[at - 1])) survey(fleet, key_of(slots[at]));
    return DONE;
}

// For each instance of each of these hosts in turn: twice its service's slot, and one more if it is ready.
int64_t placement_on_hosts(const Placement *fleet, const int64_t *hosts, int64_t count, int32_t *out) {
    const Adjacency *by_host = fleet->by_host;
    int32_t *first = out;
    for (int64_t at = 0; at < count; at++) {
        const int32_t *instances = by_host->items + by_host->starts[hosts[at]];
        for (int64_t place = 0; place < by_host->counts[hosts[at]]; place++) *out++ = instances[place];
    }
    // A loop of its own keeps many of these look-ups in flight at once.
    for (; first < out; first++) *first = (int32_t)(2 * fleet->services[*first] + fleet->ready[*first]);
    return DONE;
}
