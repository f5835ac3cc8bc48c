// Look-ups for the rows whose series may have changed since a gateway numbered them: where their details lie, which
// slots their names have now, and which instances those stand for. `evidence/frames/resolver.py` has the rules.

#include "map.h"
#include "msgpack.h"
#include "texts.h"

// Where a row's `Detail` lies among its frame's. Both are 0 if it has none.
struct place {
    uint32_t start, end;
};

// `firsts` has each batch's first row, or -1 if the log skipped it. Returns -1 if the details are malformed.
int64_t locate_details(
    const uint8_t *details, int64_t size, const int64_t *firsts, uint64_t batches, uint64_t rows, struct place *places
) {
    struct reader r = {details, details + size, size > UINT32_MAX};
    memset(places, 0, rows * sizeof *places);
    if (read_array(&r) < batches) return -1;
    for (uint64_t batch = 0; batch < batches; batch++)
        for (uint64_t left = read_array(&r); left && !r.has_failed; left--) {
            const uint32_t start = r.at - details;
            const uint64_t fields = read_array(&r), row = firsts[batch] + (uint64_t)read_integer(&r);
            if (!fields) return -1;
            skip_values(&r, fields - 1);
            if (firsts[batch] >= 0 && row < rows) places[row] = (struct place){start, r.at - details};
        }
    return -r.has_failed;
}

// Lists the rows whose series has 0 in a table of `size` bytes. Returns how many, or -1 at a series beyond it.
int64_t list_absent(const uint64_t *series, int64_t count, const uint8_t *table, uint64_t size, int64_t *restrict rows) {
    enum { AHEAD = 64 };
    int64_t found = 0;
    for (int64_t row = 0; row < count; row++) {
        if (series[row] >= size) return -1;
        if (row + AHEAD < count && series[row + AHEAD] < size) __builtin_prefetch(&table[series[row + AHEAD]]);
        if (__builtin_expect(!table[series[row]], 0)) rows[found++] = row;
    }
    return found;
}

// A row's names as numbers. `signal` counts from 1, and `id` is a hash. Each is 0 if the row has none.
struct names {
    int64_t signal, service, host, tenant, id;
};

enum { NO_SLOT = -1, NOT_GIVEN = -2 };
enum { KEY_FIELD = 3, INSTANCE_FIELD = 5, IS_UNREAD_FIELD = 6, TRUE = 0xc3 };

static int64_t number_of(Text signal, const uint8_t *signals, int64_t size) {
    struct reader r = {signals, signals + size, false};
    for (uint64_t count = read_array(&r), number = 1; number <= count; number++)
        if (are_same(read_text(&r), signal)) return number;
    return 0;
}

// Reads the keys of these positions of one frame. It leaves alone the names of a row that has no key, or is unread,
// or is of none of the `signals`. `indexes` has those of services, hosts and tenants. Returns -1 if one is malformed.
int64_t read_keys(
    const uint8_t *details, const struct place *places, int64_t place_count, int64_t first_position,
    const int64_t *positions, int64_t count, const uint8_t *signals, int64_t signals_size,
    const SlotIndex *const *indexes, struct names *out
) {
    enum { SEARCHES_MAX = 96 };
    Search searches[SEARCHES_MAX];
    int64_t waiting = 0;
    for (int64_t at = 0; at < count; at++) {
        const uint64_t row = positions[at] - first_position;
        if (row >= (uint64_t)place_count || !places[row].end) continue;
        struct reader r = {details + places[row].start, details + places[row].end, false};
        const uint64_t fields = read_array(&r);
        if (fields <= KEY_FIELD) continue;
        skip_values(&r, KEY_FIELD);
        if (is_nil(&r)) continue;
        if (read_array(&r) != 4) return -1;
        const int64_t signal = number_of(read_text(&r), signals, signals_size);
        if (!signal) continue;
        Text targets[3], id = {NULL, 0};
        for (int sort = 0; sort < 3; sort++) targets[sort] = read_text(&r);
        if (fields > INSTANCE_FIELD) skip_values(&r, INSTANCE_FIELD - KEY_FIELD - 1), id = read_text(&r);
        if (fields > IS_UNREAD_FIELD && big_endian(&r, 1) == TRUE) continue;
        if (r.has_failed) return -1;
        out[at] = (struct names){signal, NOT_GIVEN, NOT_GIVEN, NOT_GIVEN, hash_text(id)};
        int64_t *slots[] = {&out[at].service, &out[at].host, &out[at].tenant};
        for (int sort = 0; sort < 3; sort++)
            if (targets[sort].size) searches[waiting++] = (Search){indexes[sort], targets[sort], slots[sort]};
        if (waiting + 3 > SEARCHES_MAX) index_search(searches, waiting), waiting = 0;
    }
    index_search(searches, waiting);
    return 0;
}

// A row's key and its instance's id, as they are encoded among its frame's details.
struct written_names {
    const uint8_t *key, *key_end, *id, *id_end;
};

// Finds them for these positions of one frame. Returns -1 if a row has no such fields.
int64_t find_names(
    const uint8_t *details, const struct place *places, int64_t place_count, int64_t first_position,
    const int64_t *positions, int64_t count, struct written_names *out
) {
    for (int64_t at = 0; at < count; at++) {
        const uint64_t row = positions[at] - first_position;
        if (row >= (uint64_t)place_count) return -1;
        struct reader r = {details + places[row].start, details + places[row].end, false};
        if (read_array(&r) <= INSTANCE_FIELD) return -1;
        skip_values(&r, KEY_FIELD), out[at].key = r.at;
        skip_values(&r, 1), out[at].key_end = r.at;
        skip_values(&r, INSTANCE_FIELD - KEY_FIELD - 1), out[at].id = r.at;
        skip_values(&r, 1), out[at].id_end = r.at;
        if (r.has_failed) return -1;
    }
    return 0;
}

// Writes a list with the position, the key and the id of each row that has this reader's bit. Returns its size.
int64_t write_names(
    const struct written_names *names, const int64_t *positions, const uint64_t *readers, int64_t count, int64_t reader,
    uint8_t *out, int64_t room
) {
    struct writer w = {out, room, 0};
    int64_t own = 0;
    for (int64_t at = 0; at < count; at++) own += readers[at] >> reader & 1;
    put_array(&w, own);
    for (int64_t at = 0; at < count; at++) {
        if (!(readers[at] >> reader & 1)) continue;
        put_array(&w, 3), put_int(&w, positions[at]);
        put_raw(&w, names[at].key, names[at].key_end - names[at].key);
        put_raw(&w, names[at].id, names[at].id_end - names[at].id);
    }
    return w.size;
}

int64_t map_find_live(const Map *map, int64_t service, int64_t id);

enum { ROWS_AT_ONCE = 32, NARROW = 8 };

// Looks through one list of instances, and writes what it finds of the two that `find_instances` describes.
static void look_through(const Map *map, const Adjacency *lists, int64_t key, struct names row, int64_t found[2]) {
    const int32_t *items = lists->items + lists->starts[key];
    for (int64_t at = 0; at < lists->counts[key]; at++) {
        const int64_t slot = items[at];
        if (lists == map->placement->by_host && map->services[slot] != row.service) continue;
        if (row.id && map->ids[slot] == row.id) found[0] = slot;
        if (map->hosts[slot] == row.host && !map->placement->shares_host[slot]) found[1] = slot;
    }
}

// For each row, it writes the live instance of its service that has its id, and the only one on its host.
int64_t find_instances(const Map *map, const struct names *names, int64_t count, int64_t (*found)[2]) {
    const Adjacency *by_service = map->placement->by_service, *by_host = map->placement->by_host;
    for (; count > 0; names += ROWS_AT_ONCE, found += ROWS_AT_ONCE, count -= ROWS_AT_ONCE) {
        // The tables are too big for the cache, so the first three loops only ask for what the last will read.
        int64_t known[ROWS_AT_ONCE], size = 0;
        for (int64_t at = 0; at < count && at < ROWS_AT_ONCE; at++) {
            found[at][0] = found[at][1] = NO_SLOT;
            if (names[at].service < 0 || names[at].service >= by_service->keys) continue;
            known[size++] = at;
            __builtin_prefetch(by_service->starts + names[at].service);
            __builtin_prefetch(by_service->counts + names[at].service);
        }
        for (int64_t at = 0; at < size; at++) __builtin_prefetch(by_service->items + by_service->starts[names[known[at]].service]);
        for (int64_t at = 0; at < size; at++) {
            const int64_t service = names[known[at]].service;
            const int32_t *items = by_service->items + by_service->starts[service];
            for (int64_t item = 0; item < by_service->counts[service] && item < NARROW; item++) {
                __builtin_prefetch(map->hosts + items[item]), __builtin_prefetch(map->ids + items[item]);
                __builtin_prefetch(map->placement->shares_host + items[item]);
            }
        }
        for (int64_t at = 0; at < size; at++) {
            const struct names row = names[known[at]];
            const int64_t width = by_service->counts[row.service];
            const bool has_host = row.host >= 0 && row.host < by_host->keys;
            if (width <= NARROW || (has_host && width < by_host->counts[row.host])) {
                look_through(map, by_service, row.service, row, found[known[at]]);
                continue;
            }
            if (has_host) look_through(map, by_host, row.host, row, found[known[at]]);
            if (row.id) found[known[at]][0] = map_find_live(map, row.service, row.id);
        }
    }
    return 0;
}
