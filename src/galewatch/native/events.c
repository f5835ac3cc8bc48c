// From decoded events to columns and series, and the tables that this takes. No JSON is read here.
//
// These are the only kernels that look at Python's objects. They do so only through the functions of the stable
// ABI that they are handed, and at field positions that the wrapper has found by looking. They hold the
// interpreter's lock, and take no references.

#include "events.h"

#include <math.h>

enum { AHEAD = 16 };

// Returns 0 if the field is neither text nor None.
static int hash_field(const Python *py, Object field, uint64_t *hash) {
    intptr_t size;
    if (field == py->none) return *hash = NO_NAME, 1;
    const char *name = field ? py->as_utf8(field, &size) : 0;
    if (name) *hash = hash_name(py, name, size);
    return name != 0;
}

int64_t events_hash_names(const Python *py, Object names, int64_t count, uint64_t *hashes) {
    for (int64_t at = 0; at < count; at++)
        if (!hash_field(py, py->list_item(names, at), &hashes[at])) return -1;
    return 0;
}

// Fills in the hashes of each event's names, and three columns: time, value and marks.
// Returns -1 for something that is not a whole event.
int64_t events_read(const Python *py, Object events, int64_t count, uint64_t (*names)[NAMES], uint64_t *columns) {
    double *ts = (double *)columns, *value = ts + count;
    uint64_t *marks = columns + 2 * count;
    for (int64_t row = 0; row < count; row++) {
        Object fields[FIELDS], *words = py->list_item(events, row);
        if (!words || !py->is_subtype(words[py->word_of_type], py->event_type)) return -1;
        for (int field = 0; field < FIELDS; field++)
            if (!(fields[field] = words[py->word_of[field]])) return -1;
        for (int field = 0; field < NAMES; field++)
            if (!hash_field(py, fields[field], &names[row][field])) return -1;
        ts[row] = py->as_double(fields[TS]);
        if (ts[row] == -1 && py->error_occurred()) return -1;
        value[row] = fields[VALUE] == py->none ? NAN : py->as_double(fields[VALUE]);
        if (value[row] == -1 && py->error_occurred()) {
            py->clear_error();
            value[row] = INFINITY;
        }
        marks[row] = fields[TEXT] != py->none || fields[LABELS] != py->none ? WORDED : 0;
        if (fabs(value[row]) >= 0x1p53) marks[row] |= KEYED;
    }
    return 0;
}

int64_t events_subject_keys(const Python *py, const uint64_t (*names)[NAMES], int64_t count, uint64_t *keys) {
    for (int64_t row = 0; row < count; row++) keys[row] = subject_key(py, names[row]);
    return 0;
}

// Gives the number that each key had. With `numbers`, the key then has that one instead.
int64_t events_exchange(const Table *table, const uint64_t *keys, int64_t count, const int64_t *numbers, int64_t *had) {
    for (int64_t at = 0; at < count; at++) {
        if (at + AHEAD < count) __builtin_prefetch(home_of(table, keys[at + AHEAD]));
        Cell *cell = cell_for(table, keys[at]);
        had[at] = cell->number;
        if (numbers) *cell = (Cell){keys[at], (uint32_t)numbers[at]};
    }
    return 0;
}

// Puts a table's keys into an empty one: all, or those whose numbers are kept. Returns how many.
int64_t events_carry(const Table *old, const uint8_t *is_kept, const Table *table) {
    int64_t carried = 0;
    for (const Cell *cell = old->cells; cell < old->cells + old->size; cell++)
        if (cell->number && (!is_kept || is_kept[cell->number])) *cell_for(table, cell->key) = *cell, carried++;
    return carried;
}

// For each row: the greatest of the `values` at its places, which end before the first 0. Rows are `stride` bytes apart.
int64_t events_greatest(const int64_t *values, const char *rows, int64_t count, int64_t stride, int64_t width,
                        int64_t *greatest) {
    for (int64_t row = 0; row < count; row++) {
        const uint32_t *places = (const uint32_t *)(rows + row * stride);
        greatest[row] = 0;
        for (int64_t at = 0; at < width && places[at]; at++)
            greatest[row] = values[places[at]] > greatest[row] ? values[places[at]] : greatest[row];
    }
    return 0;
}

// The one present instance that has this part of its names, or 0. An instance that has left is still known by its
// id, since its late samples speak of its version.
static int64_t complete(const Finder *finder, const Signal *signal, int part, uint64_t key) {
    int64_t present = 0, absent = 0, absent_count = 0;
    uint32_t number = cell_for(&finder->tables[part], key)->number;
    for (; number; number = finder->next[part - BY_HOST][number]) {
        int64_t series = series_of(finder, signal, INSTANCE, number);
        if (finder->is_absent[series]) {
            absent = series, absent_count++;
        } else if (present) {
            return 0;
        } else {
            present = series;
        }
    }
    return !present && part == BY_ID && absent_count == 1 ? absent : present;
}

// For an event that names more than its signal needs, lacks an instance's host or id, or names an unlisted pod.
Found find_loosely(const Finder *finder, const Signal *signal, const uint64_t *given) {
    int of = (int)signal->of;
    uint64_t names[NAMES] = {NO_NAME};
    for (int field = SERVICE; field < NAMES; field++)
        if (needs_name(signal, field) && given[field] != EMPTY_NAME) names[field] = given[field];
    uint64_t key = subject_key(finder->py, names);
    Found found = {table_for(names) == of ? find_exactly(finder, signal, names, key) : 0, 0, 1};
    if (of != INSTANCE || !finder->is_absent[found.series] || !names[SERVICE] || !(names[HOST] | names[INSTANCE]))
        return found;
    int pod = !names[INSTANCE] ? NO_INSTANCE : names[HOST] ? UNLISTED_POD : NO_HOST;
    int64_t series;
    if (pod == UNLISTED_POD) {
        names[INSTANCE] = NO_NAME;
        series = find_exactly(finder, signal, names, subject_key(finder->py, names));
        if (finder->is_absent[series]) return found;
    } else {
        int part = pod == NO_HOST ? BY_ID : BY_HOST;
        names[HOST] = names[INSTANCE] = NO_NAME;
        if (!cell_for(&finder->tables[LISTING], subject_key(finder->py, names))->number) return found;
        if (!finder->tables[part].size) return (Found){-part, 0, 0};
        if (!(series = complete(finder, signal, part, key))) return found;
    }
    int has_more = given[TENANT] || given[HOST] == EMPTY_NAME || given[INSTANCE] == EMPTY_NAME;
    return (Found){series, pod, has_more || finder->is_absent[series]};
}

int64_t events_find_exactly(const Finder *finder, const uint64_t (*names)[NAMES], int64_t count, int64_t *series) {
    for (int64_t row = -AHEAD; row < count; row++) {
        if (row + AHEAD < count) series[row + AHEAD] = (int64_t)announce(finder, names[row + AHEAD]);
        if (row < 0) continue;
        series[row] = look_up(finder, signal_called(finder, names[row][SIGNAL]), names[row], (uint64_t)series[row]);
    }
    return 0;
}

// Fills three columns: series, pods, and `KEYED` for events that must carry their names. So must all whose signal
// has one of the `keyed_flags`. Returns a negative number for a table that is lacking.
int64_t events_find(const Finder *finder, const uint64_t (*names)[NAMES], int64_t count, int64_t keyed_flags,
                    int64_t *series) {
    int64_t *pods = series + count, *marks = pods + count;
    events_find_exactly(finder, names, count, series);
    for (int64_t row = 0; row < count; row++) {
        const Signal *signal = signal_called(finder, names[row][SIGNAL]);
        Found found = find(finder, signal, names[row], series[row]);
        if (found.series < 0) return found.series;
        series[row] = found.series, pods[row] = found.pod;
        marks[row] = found.is_keyed || signal->flags & keyed_flags ? KEYED : 0;
    }
    return 0;
}

// The lines from `start` to `stop`, or -1 unless each break but the last is between a `}` and a `{`.
int64_t events_count_lines(const char *body, int64_t start, int64_t stop) {
    const char *first = body + start, *last = body + stop - 1;
    int64_t lines = 1;
    for (const char *at = first; at < last && (at = memchr(at, '\n', (size_t)(last - at))); at++, lines++) {
        const char *end = at > first && at[-1] == '\r' ? at - 1 : at;
        if (end == first || end[-1] != '}' || at[1] != '{') return -1;
    }
    return lines;
}
