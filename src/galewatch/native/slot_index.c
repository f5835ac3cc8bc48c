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

// These two go along a chain from this slot on.
static int32_t first_with_hash(const SlotIndex *index, int32_t slot, int32_t hash) {
    while (slot != NO_SLOT && index->links[slot].hash != hash) slot = index->links[slot].next;
    return slot;
}

static int32_t first_with_name(const SlotIndex *index, int32_t slot, int32_t hash, Text name) {
    while ((slot = first_with_hash(index, slot, hash)) != NO_SLOT && !are_same(name_at(index, slot), name))
        slot = index->links[slot].next;
    return slot;
}

int64_t index_find(const SlotIndex *index, const uint8_t *name, int64_t size) {
    int32_t hash = hash_of(index, (Text){name, size});
    return first_with_name(index, *head_of(index, hash), hash, (Text){name, size});
}

void index_search(const Search *searches, int64_t count) {
    for (const Search *some = searches; some < searches + count; some += AT_ONCE) {
        const int64_t size = searches + count - some < AT_ONCE ? searches + count - some : AT_ONCE;
        int32_t hashes[AT_ONCE], slots[AT_ONCE];
        for (int64_t at = 0; at < size; at++) __builtin_prefetch(head_of(some[at].index, hashes[at] = hash_of(some[at].index, some[at].name)));
        for (int64_t at = 0; at < size; at++)
            if ((slots[at] = *head_of(some[at].index, hashes[at])) != NO_SLOT) __builtin_prefetch(some[at].index->links + slots[at]);
        for (int64_t at = 0; at < size; at++) slots[at] = first_with_hash(some[at].index, slots[at], hashes[at]);
        for (int64_t at = 0; at < size; at++)
            if (slots[at] != NO_SLOT) __builtin_prefetch(name_at(some[at].index, slots[at]).start);
        for (int64_t at = 0; at < size; at++) *some[at].slot = first_with_name(some[at].index, slots[at], hashes[at], some[at].name);
    }
}

// Writes the slot of each name in an array of MessagePack, or NO_SLOT, unless `slots` is NULL.
// Returns how many of the names the table has.
int64_t index_find_all(const SlotIndex *index, const uint8_t *names, int64_t length, int64_t *slots) {
    struct reader r = {names, names + length, false};
    int64_t found = 0;
    for (int64_t left = (int64_t)read_array(&r), count; (count = left < AT_ONCE ? left : AT_ONCE); left -= count) {
        Search searches[AT_ONCE];
        int64_t some[AT_ONCE];
        for (int64_t at = 0; at < count; at++) searches[at] = (Search){index, read_text(&r), some + at};
        index_search(searches, count);
        for (int64_t at = 0; at < count; at++) {
            found += some[at] != NO_SLOT;
            if (slots) *slots++ = some[at];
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
