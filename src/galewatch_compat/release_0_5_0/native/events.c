// From decoded events to columns, in one pass while the events are still in the cache. No JSON is read here.
//
// This is the one kernel that looks at Python's objects. It does so only through the functions of the stable
// ABI that it is handed, and at field positions that the wrapper has found by looking. It holds the
// interpreter's lock, and takes no references.

#include <math.h>
#include <stdint.h>
#include <string.h>

typedef void *Object;

enum { TS, SIGNAL, SERVICE, HOST, TENANT, VALUE, TEXT, LABELS, FIELDS };
enum { WORDED = 1, ODD = 2 };

typedef struct {
    Object (*list_item)(Object, intptr_t);
    int (*is_instance)(Object, Object);
    const char *(*as_utf8)(Object, intptr_t *);
    double (*as_double)(Object);
    Object (*error_occurred)(void);
    void (*clear_error)(void);
    Object none, event_type;
    intptr_t word_of[FIELDS];
    uint64_t key[2];
} Python;

// An open table with linear probing, never full. An empty slot has the number 0.
typedef struct {
    uint64_t hash, number;
} Slot;

static Slot *slot_for(Slot *slots, uint64_t mask, uint64_t hash) {
    uint64_t at = hash & mask;
    while (slots[at].number && slots[at].hash != hash) at = (at + 1) & mask;
    return &slots[at];
}

// The two halves of a keyed product, folded together.
static uint64_t mix(const Python *py, uint64_t a, uint64_t b) {
    __uint128_t product = (__uint128_t)(a ^ py->key[0]) * (b ^ py->key[1]);
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

// Takes a name in by words, the last of which may overlap the one before. Its length tells the cases apart.
static uint64_t hash_name(const Python *py, uint64_t hash, const char *name, intptr_t size) {
    uint64_t word = 0;
    hash = mix(py, hash, (uint64_t)size);
    if (size >= 8) {
        for (intptr_t at = 0; at + 8 < size; at += 8) {
            memcpy(&word, name + at, 8);
            hash = mix(py, hash, word);
        }
        memcpy(&word, name + size - 8, 8);
    } else if (size >= 4) {
        memcpy(&word, name, 4);
        memcpy((char *)&word + 4, name + size - 4, 4);
    } else {
        for (intptr_t at = 0; at < size; at++) word = word << 8 | (uint8_t)name[at];
    }
    return mix(py, hash, word);
}

// Fetches one event's fields, and hashes its names. Returns 0 if it is not a whole event.
static int read_event(const Python *py, Object events, int64_t row, Object *fields, uint64_t *hash) {
    Object *words = py->list_item(events, row);
    if (!words || py->is_instance(words, py->event_type) != 1) return 0;
    for (int field = 0; field < FIELDS; field++)
        if (!(fields[field] = words[py->word_of[field]])) return 0;
    *hash = 0;
    for (int field = SIGNAL; field <= TENANT; field++) {
        intptr_t size = -1;
        const char *name = fields[field] == py->none ? "" : py->as_utf8(fields[field], &size);
        if (!name) return 0;
        *hash = hash_name(py, *hash, name, size);
    }
    return 1;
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
