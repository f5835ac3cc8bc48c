// Finds instances by their names, numbers them, and compares a service's instances with those that a patch gives.
//
// A name is three numbers: the slot of a service, the slot of a host, and the hash of an id, which is 0 for none.
// `policy/slots.py` says what blank, live and retired slots are.

#include "map.h"

#include <stdlib.h>
#include <string.h>

enum { AHEAD = 16 };  // How many slots ahead a long loop asks for what it will read.

// Instances of one service that share an id share a bucket, so an id is enough to find the live one.
static int32_t *bucket_of(const Map *map, int64_t service, int64_t host, int64_t id) {
    uint64_t key = ((uint64_t)service * 0x9e3779b97f4a7c15u + (uint64_t)(id ? id : host)) * 0xd6e8feb86659fd93u;
    return map->buckets + (key >> 32 & (uint64_t)map->bucket_mask);
}

static void link_slot(Map *map, int64_t slot) {
    int32_t *bucket = bucket_of(map, map->services[slot], map->hosts[slot], map->ids[slot]);
    int32_t *first = map->first_of_service + map->services[slot];
    map->next_in_bucket[slot] = *bucket;
    map->next_of_service[slot] = *first;
    *bucket = *first = (int32_t)slot + 1;
}

// Links every slot that has a name, and counts the others. The buckets and the services' lists must be empty.
int64_t map_index(Map *map) {
    map->blank_count = map->lowest_blank = 0;
    for (int64_t slot = 0; slot < map->slots; slot++) {
        int64_t ahead = slot + AHEAD < map->slots ? slot + AHEAD : slot;
        __builtin_prefetch(bucket_of(map, map->services[ahead], map->hosts[ahead], map->ids[ahead]));
        if (map->hosts[slot] == BLANK)
            map->blank_count++;
        else if (map->services[slot] < 0 || map->services[slot] >= map->service_slots)
            return BAD_REQUEST;
        else
            link_slot(map, slot);
    }
    return DONE;
}

// Returns the live or retired slot that has this name, or BLANK.
int64_t map_find(const Map *map, int64_t service, int64_t host, int64_t id) {
    int64_t slot = *bucket_of(map, service, host, id) - 1;
    while (slot != BLANK && (map->services[slot] != service || map->hosts[slot] != host || map->ids[slot] != id))
        slot = map->next_in_bucket[slot] - 1;
    return slot;
}

// Returns the service's live instance that has this id, or BLANK.
int64_t map_find_live(const Map *map, int64_t service, int64_t id) {
    int64_t slot = *bucket_of(map, service, 0, id) - 1;
    while (slot != BLANK && (map->services[slot] != service || map->ids[slot] != id || map->ranks[slot] < 0))
        slot = map->next_in_bucket[slot] - 1;
    return slot;
}

int64_t map_find_live_by_text(const Map *map, int64_t service, const uint8_t *id, int64_t size) {
    return map_find_live(map, service, (int64_t)hash_text((Text){id, size}));
}

// Gives a name to the `wanted` slot if that is blank, or else to the lowest blank one. Returns the slot.
int64_t map_name(Map *map, int64_t service, int64_t host, int64_t id, int64_t wanted) {
    if (!map->blank_count) return NO_BLANK_SLOT;
    if (service < 0 || service >= map->service_slots) return BAD_REQUEST;
    int64_t slot = wanted;
    if (slot < 0 || slot >= map->slots || map->hosts[slot] != BLANK) {
        while (map->hosts[map->lowest_blank] != BLANK) map->lowest_blank++;
        slot = map->lowest_blank;
    }
    undo_keep(map->undo, slot);
    map->services[slot] = service;
    map->hosts[slot] = host;
    map->ids[slot] = id;
    map->blank_count--;
    link_slot(map, slot);
    return slot;
}

// Names the lowest blank slots, one for each row of a service, a host and an id. No slot may have those names.
int64_t map_name_all(Map *map, const int64_t *names, int64_t count) {
    for (int64_t slot; count--; names += 3)
        if ((slot = map_name(map, names[0], names[1], names[2], BLANK)) < 0) return slot;
    return DONE;
}

// Makes retired slots blank. It changes nothing unless all of them are retired.
int64_t map_release(Map *map, const int64_t *slots, int64_t count) {
    for (int64_t at = 0; at < count; at++)
        if (slots[at] < 0 || slots[at] >= map->slots || !map->retired_at[slots[at]]) return BAD_REQUEST;
    for (int64_t at = 0; at < count; at++) {
        int64_t slot = slots[at], ahead = slots[at + AHEAD < count ? at + AHEAD : at];
        __builtin_prefetch(bucket_of(map, map->services[ahead], map->hosts[ahead], map->ids[ahead]));
        if (map->hosts[slot] == BLANK) continue;
        int32_t *link = bucket_of(map, map->services[slot], map->hosts[slot], map->ids[slot]);
        while (*link != slot + 1) link = map->next_in_bucket + *link - 1;
        *link = map->next_in_bucket[slot];
        map->hosts[slot] = BLANK;
        map->retired_at[slot] = 0;
        map->blank_count++;
        if (slot < map->lowest_blank) map->lowest_blank = slot;
    }
    // The first freed slot of a service takes all the others out of its list, so each list is walked once.
    for (int64_t at = 0; at < count; at++) {
        if (map->services[slots[at]] == BLANK) continue;
        for (int32_t *link = map->first_of_service + map->services[slots[at]]; *link;) {
            int64_t slot = *link - 1;
            if (map->hosts[slot] == BLANK) {
                map->services[slot] = BLANK;
                *link = map->next_of_service[slot];
            } else {
                link = map->next_of_service + slot;
            }
        }
    }
    return DONE;
}

// Writes a service's retired instances to `out`, in no order. Returns how many there are.
int64_t map_retired_of(const Map *map, int64_t service) {
    int64_t count = 0;
    if (service < 0 || service >= map->service_slots) return BAD_REQUEST;
    for (int64_t slot = map->first_of_service[service] - 1; slot != BLANK; slot = map->next_of_service[slot] - 1) {
        if (count == map->out_length) return OUT_IS_TOO_SHORT;
        if (map->retired_at[slot]) map->out[count++] = slot;
    }
    return count;
}

typedef struct {
    int64_t *items, count;
} List;

static void add(List *list, int64_t item) { list->items[list->count++] = item; }

static int64_t *append(int64_t *end, List list) {
    memmove(end, list.items, (size_t)list.count * sizeof *end);
    return end + list.count;
}

static int compare(const void *a, const void *b) {
    return (*(const int64_t *)a > *(const int64_t *)b) - (*(const int64_t *)a < *(const int64_t *)b);
}

static int64_t width_of(const int64_t *request) { return request[1] & HAS_ONLY_HOSTS ? 1 : 3; }

static const int64_t *after(const int64_t *request) {
    return request + HEAD + request[2] * width_of(request) + request[3];
}

// A rank goes in the upper half, so that those which leave can be put in their old order.
static void mark_unseen(Map *map, List *unseen, int64_t slot) {
    if (slot == BLANK) return;
    undo_keep(map->undo, slot);
    add(unseen, (int64_t)map->ranks[slot] << 32 | slot);
    map->ranks[slot] = UNSEEN;
}

// Gives one service its instances, or with IS_UPDATE changes only those that the request names.
//
//   request   service, flags, how many are given and removed, | host, id, is ready + 2 * (wanted slot + 1) |..., ids...
//   `out`     four counts, an outcome, left..., joined..., with another readiness..., newly named..., given...
//
// With HAS_ONLY_HOSTS each instance is just its host, and is ready. The outcome is that of
// `placement_follow`. It returns the length of `out`, or a negative number and has then changed nothing.
int64_t map_place(Map *map, const int64_t *request) {
    int64_t service = request[0], flags = request[1], count = request[2], width = width_of(request);
    const int64_t *given = request + HEAD, *removed = given + count * width, *end = after(request);
    const Adjacency *by_service = map->placement->by_service;
    if (service < 0 || service >= map->service_slots) return BAD_REQUEST;
    const int32_t *before = by_service->items + by_service->starts[service];
    const int64_t had = by_service->counts[service];
    if (OUT_HEAD + 2 * had + 6 * count > map->out_length) return OUT_IS_TOO_SHORT;
    int64_t lacking = count - map->blank_count;
    for (int64_t at = 0; at < count && lacking > 0; at++)
        lacking -= map_find(map, service, given[at * width], width == 1 ? 0 : given[at * width + 1]) != BLANK;
    if (lacking > 0) return NO_BLANK_SLOT;

    int64_t *lists = map->out + OUT_HEAD + had, last_rank = 0;
    List left = {map->out + OUT_HEAD, 0}, joined = {lists, 0}, readied = {lists + count, 0};
    List named = {lists + 2 * count, 0}, slots = {lists + 3 * count, 0};
    for (int64_t at = 0; at < had; at++) {
        if (map->ranks[before[at]] > last_rank) last_rank = map->ranks[before[at]];
        if (!(flags & IS_UPDATE)) mark_unseen(map, &left, before[at]);
    }
    for (; removed < end && left.count < had; removed++) mark_unseen(map, &left, map_find_live(map, service, *removed));

    for (int64_t at = 0; at < count; at++, given += width) {
        int64_t host = given[0], id = width == 1 ? 0 : given[1], more = width == 1 ? 1 : given[2];
        int64_t slot = map_find(map, service, host, id);
        if (slot == BLANK) add(&named, slot = map_name(map, service, host, id, more / 2 - 1));
        undo_keep(map->undo, slot);
        if (map->ranks[slot] == BLANK) {
            if (flags & IS_UPDATE && left.count < had) mark_unseen(map, &left, map_find_live(map, service, id));
            add(&joined, slot);
            map->retired_at[slot] = 0;
            map->ranks[slot] = (int32_t)++last_rank;
        } else if (map->ready[slot] != (more & 1)) {
            add(&readied, slot);
        }
        if (!(flags & IS_UPDATE)) map->ranks[slot] = (int32_t)at;
        map->ready[slot] = more & 1;
        add(&slots, slot);
    }

    int64_t unseen = left.count;
    left.count = 0;
    for (int64_t at = 0; at < unseen; at++)
        if (map->ranks[(uint32_t)left.items[at]] == UNSEEN) add(&left, left.items[at]);
    if (left.count > 1 && !(flags & IS_UPDATE)) qsort(left.items, (size_t)left.count, sizeof *left.items, compare);
    for (int64_t at = 0; at < left.count; at++) {
        int64_t slot = left.items[at] = (uint32_t)left.items[at];
        map->ranks[slot] = BLANK;
        map->retired_at[slot] = ++map->retirements;
    }

    int64_t *out_end = append(append(append(append(left.items + left.count, joined), readied), named), slots);
    int64_t moved = left.count + joined.count;
    append(out_end, (List){left.items, moved + readied.count});
    int64_t outcome = placement_follow(map->placement, (uint64_t *)out_end, moved, moved + readied.count);
    memcpy(map->out, (int64_t[]){left.count, joined.count, readied.count, named.count, outcome}, OUT_HEAD * sizeof outcome);
    return out_end - map->out;
}

// Asks for what `map_place` will read, stage by stage, so that the cache misses of each stage overlap.
void map_prefetch(const Map *map, const int64_t *request) {
    const Adjacency *by_service = map->placement->by_service, *by_host = map->placement->by_host;
    const int64_t service = request[0], width = width_of(request), count = request[2] < AHEAD ? request[2] : AHEAD;
    const int64_t *given = request + HEAD;
    const int32_t *buckets[AHEAD];
    __builtin_prefetch(map->first_of_service + service);
    __builtin_prefetch(map->placement->serving_hosts + service);
    for (int64_t at = 0; at < count; at++) {
        const int64_t host = given[at * width];
        __builtin_prefetch(buckets[at] = bucket_of(map, service, host, width == 1 ? 0 : given[at * width + 1]));
        __builtin_prefetch(by_host->starts + host), __builtin_prefetch(by_host->counts + host);
        __builtin_prefetch(map->placement->marks + host);
    }
    const int32_t *before = by_service->items + by_service->starts[service];
    const int64_t had = by_service->counts[service] < AHEAD ? by_service->counts[service] : AHEAD;
    __builtin_prefetch(before);
    for (int64_t at = 0; at < count; at++) {
        __builtin_prefetch(by_host->items + by_host->starts[given[at * width]]);
        if (*buckets[at]) __builtin_prefetch(map->services + *buckets[at] - 1), __builtin_prefetch(map->next_in_bucket + *buckets[at] - 1);
    }
    for (int64_t at = 0; at < had; at++) {
        const int64_t slot = before[at];
        const void *cells[] = {map->services + slot, map->hosts + slot, map->ids + slot,  map->retired_at + slot,
                               map->ranks + slot,    map->ready + slot, map->placement->shares_host + slot};
        for (size_t cell = 0; cell < sizeof cells / sizeof *cells; cell++) __builtin_prefetch(cells[cell]);
    }
    for (int64_t at = 0; at < had; at++)
        __builtin_prefetch(by_host->starts + map->hosts[before[at]]), __builtin_prefetch(by_host->counts + map->hosts[before[at]]);
}
