// From decoded events to columns, in one pass while the events are still in the cache. No JSON is read here.
//
// This is the one kernel that looks at Python's objects. It does so only through the functions of the stable
// ABI that it is handed, and at field positions that the wrapper has found by looking. It holds the
// interpreter's lock, and takes no references.

#include "events.h"

#include <math.h>

// Returns 0 if the field is neither text nor None.
static int hash_field(const Python *py, Object field, uint64_t *hash) {
    intptr_t size = -1;
    const char *name = field == py->none ? "" : py->as_utf8(field, &size);
    if (name) *hash = hash_name(py, *hash, name, size);
    return name != 0;
}

// Fetches one event's fields, and hashes its names. Returns 0 if it is not a whole event.
static int read_event(const Python *py, Object events, int64_t row, Object *fields, uint64_t *hash) {
    Object *words = py->list_item(events, row);
    if (!words || !py->is_subtype(words[py->word_of_type], py->event_type)) return 0;
    for (int field = 0; field < FIELDS; field++)
        if (!(fields[field] = words[py->word_of[field]])) return 0;
    *hash = 0;
    for (int field = SIGNAL; field <= TENANT; field++)
        if (!hash_field(py, fields[field], hash)) return 0;
    return fields[INSTANCE] == py->none || hash_field(py, fields[INSTANCE], hash);
}

// Numbers the events' names as given. Returns how many came before a repeat, or -1 for something that is no event.
int64_t events_number(const Python *py, Object events, int64_t count, Slot *slots, uint64_t mask,
                      const int64_t *numbers) {
    for (int64_t row = 0; row < count; row++) {
        Object fields[FIELDS];
        uint64_t hash;
        if (!read_event(py, events, row, fields, &hash)) return -1;
        Slot *slot = slot_for(slots, mask, hash);
        if (slot->number) return row;
        *slot = (Slot){hash, (uint64_t)numbers[row]};
    }
    return count;
}

// Puts those of another table's names whose numbers are kept into an empty table with the same key. Returns how many.
int64_t events_carry(const Slot *old, uint64_t old_mask, const uint8_t *is_kept, Slot *slots, uint64_t mask) {
    int64_t carried = 0;
    for (uint64_t at = 0; at <= old_mask; at++)
        if (old[at].number && is_kept[old[at].number]) *slot_for(slots, mask, old[at].hash) = old[at], carried++;
    return carried;
}

// Fills four columns of `count` words: series, time, value and marks. Returns how many rows are marked, or -1.
int64_t events_to_columns(const Python *py, Object events, int64_t count, Slot *slots, uint64_t mask,
                          uint64_t *columns) {
    uint64_t *series = columns, *marks = columns + 3 * count;
    double *ts = (double *)(columns + count), *value = ts + count;
    for (int64_t row = 0; row < count; row++) {
        Object fields[FIELDS];
        if (!read_event(py, events, row, fields, &series[row])) return -1;
        __builtin_prefetch(&slots[series[row] & mask]);
        ts[row] = py->as_double(fields[TS]);
        if (ts[row] == -1 && py->error_occurred()) return -1;
        value[row] = fields[VALUE] == py->none ? NAN : py->as_double(fields[VALUE]);
        if (value[row] == -1 && py->error_occurred()) {
            py->clear_error();
            value[row] = INFINITY;
        }
        marks[row] = fields[TEXT] != py->none || fields[LABELS] != py->none ? WORDED : 0;
    }
    int64_t marked = 0;
    for (int64_t row = 0; row < count; row++) {
        series[row] = slot_for(slots, mask, series[row])->number;
        if (!series[row] || fabs(value[row]) >= 0x1p53) marks[row] = ODD;
        marked += marks[row] != 0;
    }
    return marked;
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
