// A chained hash table from a column of names to their slots. See `slot_index.py`.

#include <string.h>

#include "commons.h"

// `half` is the largest power of two that is no more than `buckets`. A free slot has NONE for its hash.
typedef struct { const Blobs *names; int32_t *heads, *hashes, *next; int64_t count, buckets, half, mask; } Index;

static int32_t hash_of(const Index *index, const char *name, int64_t size) {
    uint64_t hash = 0xcbf29ce484222325u;  // FNV-1a, and then its high bits are mixed down.
    for (int64_t at = 0; at < size; at++) hash = (hash ^ (uint8_t)name[at]) * 0x100000001b3u;
    return (int32_t)((hash ^ hash >> 32) * 0x9e3779b97f4a7c15u >> 33 & (uint64_t)index->mask);
}

static int32_t *head_of(const Index *index, int32_t hash) {
    int64_t bucket = hash & (2 * index->half - 1);
    return &index->heads[bucket < index->buckets ? bucket : bucket - index->half];
}

static const char *name_at(const Index *index, int32_t slot) {
    return index->names->bytes + 8 * (int64_t)index->names->spans[slot].start;
}

static void link_slot(Index *index, int32_t slot) {
    int32_t *head = head_of(index, index->hashes[slot]);
    index->next[slot] = *head, *head = slot;
}

static void split_a_bucket(Index *index) {
    int32_t *head = &index->heads[index->buckets - index->half], slot = *head;
    *head = NONE;
    if (++index->buckets == 2 * index->half) index->half *= 2;
    for (int32_t following; slot != NONE; slot = following) following = index->next[slot], link_slot(index, slot);
}

int64_t index_find(const Index *index, const char *name, int64_t size) {
    int32_t hash = hash_of(index, name, size), slot = *head_of(index, hash);
    for (; slot != NONE; slot = index->next[slot])
        if (index->hashes[slot] == hash && index->names->spans[slot].size == size && !memcmp(name_at(index, slot), name, (size_t)size))
            break;
    return slot;
}

// The slots are free, and already have their names.
int64_t index_add(Index *index, const int32_t *slots, int64_t count) {
    for (int64_t at = 0; at < count; at++) {
        int32_t slot = slots[at];
        index->hashes[slot] = hash_of(index, name_at(index, slot), index->names->spans[slot].size);
        link_slot(index, slot);
        if (++index->count > index->buckets) split_a_bucket(index);
    }
    return index->count;
}

int64_t index_remove(Index *index, int64_t slot) {
    int32_t *link = head_of(index, index->hashes[slot]);
    while (*link != slot) link = &index->next[*link];
    *link = index->next[slot], index->hashes[slot] = NONE;
    return --index->count;
}
