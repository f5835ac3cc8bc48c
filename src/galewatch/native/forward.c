// Look-ups for the rows whose series may have changed since a gateway numbered them: where their details lie, which
// slots their names have now, and which instances those stand for. `evidence/frames/resolver.py` has the rules.

#include "adjacency.h"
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

static int64_t slot_of(const SlotIndex *index, Text name) {
    return name.size ? index_find(index, name.start, name.size) : NOT_GIVEN;
}

// Reads the keys of these positions of one frame. It leaves alone the names of a row that has no key, or is unread,
// or is of none of the `signals`. `indexes` has those of services, hosts and tenants. Returns -1 if one is malformed.
int64_t read_keys(
    const uint8_t *details, const struct place *places, int64_t place_count, int64_t first_position,
    const int64_t *positions, int64_t count, const uint8_t *signals, int64_t signals_size,
    const SlotIndex *const *indexes, struct names *out
) {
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
        const Text service = read_text(&r), host = read_text(&r), tenant = read_text(&r);
        Text id = {NULL, 0};
        if (fields > INSTANCE_FIELD) skip_values(&r, INSTANCE_FIELD - KEY_FIELD - 1), id = read_text(&r);
        if (fields > IS_UNREAD_FIELD && big_endian(&r, 1) == TRUE) continue;
        if (r.has_failed) return -1;
        out[at] = (struct names){
            signal, slot_of(indexes[0], service), slot_of(indexes[1], host), slot_of(indexes[2], tenant), hash_text(id)
        };
    }
    return 0;
}

// Returns the service's only instance on the host, or NO_SLOT.
static int64_t only_one_there(const Placement *fleet, int64_t service, int64_t host) {
    if (host < 0 || service >= fleet->by_service->keys || host >= fleet->by_host->keys) return NO_SLOT;
    const bool is_by_service = fleet->by_service->counts[service] < fleet->by_host->counts[host];
    const Adjacency *lists = is_by_service ? fleet->by_service : fleet->by_host;
    const int64_t key = is_by_service ? service : host;
    const int32_t *items = lists->items + lists->starts[key];
    for (int64_t at = 0; at < lists->counts[key]; at++)
        if (fleet->services[items[at]] == service && fleet->hosts[items[at]] == host)
            return fleet->shares_host[items[at]] ? NO_SLOT : items[at];
    return NO_SLOT;
}

// For each row, it writes the live instance of its service that has its id, and the only one on its host.
int64_t find_instances(
    const Placement *fleet, const void *map, int64_t (*find_live)(const void *, int64_t, int64_t),
    const struct names *names, int64_t count, int64_t *with_id, int64_t *alone
) {
    for (int64_t at = 0; at < count; at++) {
        const struct names row = names[at];
        with_id[at] = row.service >= 0 && row.id ? find_live(map, row.service, row.id) : NO_SLOT;
        alone[at] = row.service >= 0 ? only_one_there(fleet, row.service, row.host) : NO_SLOT;
    }
    return 0;
}
