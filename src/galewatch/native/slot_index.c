// A chained hash table from a column of names to their slots. See `slot_index.py`.

#include "texts.h"

enum { NO_SLOT = -1, AT_ONCE = 32 };

// A slot that is not in the table has NO_SLOT for its hash.
typedef struct { int32_t hash, next; } Link;

// `half` is the largest power of two that is no more than `buckets`.
struct SlotIndex {
    const void *names;
    int64_t (*read)(const void *names, int64_t slot, Text *name);
    int32_t *heads;
    Link *links;
    int64_t count, buckets, half, mask;
};

static int32_t hash_of(const SlotIndex *index, Text name) { return (int32_t)(hash_text(name) >> 33 & (uint64_t)index->mask); }

static int32_t *head_of(const SlotIndex *index, int32_t hash) {
    int64_t bucket = hash & (2 * index->half - 1);
    return &index->heads[bucket < index->buckets ? bucket : bucket - index->half];
}

static Text name_at(const SlotIndex *index, int32_t slot) {
    Text name;
    index->read(index->names, slot, &name);
    return name;
}

static void link_slot(SlotIndex *index, int32_t slot) {
    int32_t *head = head_of(index, index->links[slot].hash);
    index->links[slot].next = *head, *head = slot;
}

static void split_a_bucket(SlotIndex *index) {
    int32_t *head = &index->heads[index->buckets - index->half], slot = *head;
    *head = NO_SLOT;
    if (++index->buckets == 2 * index->half) index->half *= 2;
    for (int32_t following; slot != NO_SLOT; slot = following) following = index->links[slot].next, link_slot(index, slot);
}

int64_t index_find(const SlotIndex *index, const uint8_t *name, int64_t size) {
    const Text wanted = {name, size};
    int32_t hash = hash_of(index, wanted), slot = *head_of(index, hash);
    while (slot != NO_SLOT && !(index->links[slot].hash == hash && are_same(name_at(index, slot), wanted)))
        slot = index->links[slot].next;
    return slot;
}

// Asks for what finding these names will read, in stages, so that their cache misses overlap.
static void index_prefetch(const SlotIndex *index, const Text *names, int64_t count) {
    const int32_t *heads[AT_ONCE];
    for (int64_t at = 0; at < count; at++) __builtin_prefetch(heads[at] = head_of(index, hash_of(index, names[at])));
    for (int64_t at = 0; at < count; at++)
        if (*heads[at] != NO_SLOT) __builtin_prefetch(index->links + *heads[at]);
    for (int64_t at = 0; at < count; at++)
        if (*heads[at] != NO_SLOT) __builtin_prefetch(name_at(index, *heads[at]).start);
}

// Writes the slot of each name in an array of MessagePack, or NO_SLOT, unless `slots` is NULL.
// Returns how many of the names the table has.
int64_t index_find_all(const SlotIndex *index, const uint8_t *names, int64_t length, int64_t *slots) {
    struct reader r = {names, names + length, false};
    int64_t found = 0;
    for (int64_t left = (int64_t)read_array(&r), count; (count = left < AT_ONCE ? left : AT_ONCE); left -= count) {
        Text some[AT_ONCE];
        for (int64_t at = 0; at < count; at++) some[at] = read_text(&r);
        index_prefetch(index, some, count);
        for (int64_t at = 0; at < count; at++) {
            int64_t slot = index_find(index, some[at].start, some[at].size);
            found += slot != NO_SLOT;
            if (slots) *slots++ = slot;
        }
    }
    return found;
}

// The slot is not in the table, and already has its name.
int64_t index_add_one(SlotIndex *index, int64_t slot) {
    index->links[slot].hash = hash_of(index, name_at(index, (int32_t)slot));
    link_slot(index, (int32_t)slot);
    if (++index->count > index->buckets) split_a_bucket(index);
    return index->count;
}

int64_t index_add(SlotIndex *index, const int32_t *slots, int64_t count) {
    while (!index->count && index->buckets < count)  // Empty buckets need no splitting.
        if (++index->buckets == 2 * index->half) index->half *= 2;
    for (int64_t at = 0; at < count; at++) index_add_one(index, slots[at]);
    return index->count;
}

int64_t index_remove(SlotIndex *index, int64_t slot) {
    int32_t *link = head_of(index, index->links[slot].hash);
    while (*link != slot) link = &index->links[*link].next;
    *link = index->links[slot].next, index->links[slot].hash = NO_SLOT;
    return --index->count;
}
