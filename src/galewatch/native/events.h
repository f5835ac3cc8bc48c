// What `events.c` and `lines.c` share: the hashes of names, and how an event's names lead to its series.
//
// Tables hold subjects, not series. A series' number follows from its subject's slot and its signal's blocks, so
// the tables stay as they are when the catalog grows.

#pragma once

#include <stdint.h>
#include <string.h>

typedef void *Object;

enum { SIGNAL, SERVICE, HOST, TENANT, INSTANCE, NAMES, TEXT = NAMES, TS, VALUE, LABELS, FIELDS };
enum { WORDED = 1, KEYED = 2 };
enum { NO_INSTANCE = 1, NO_HOST, UNLISTED_POD };
enum { DECLARED = 1, STATED = 2, ROUTED = 4, RATE = 8, UNREAD = 16, INTRICATE = 32 };
// The first tables are numbered as the fields are. The next two find listed instances by a part of their names,
// and the last has the services that have listed any.
enum { BY_HOST = NAMES, BY_ID, LISTING, TABLES };
// In place of a name's hash.
enum { NO_NAME, EMPTY_NAME };

typedef struct {
    Object (*list_item)(Object, intptr_t);
    int (*is_subtype)(Object, Object);
    const char *(*as_utf8)(Object, intptr_t *);
    double (*as_double)(Object);
    Object (*error_occurred)(void);
    void (*clear_error)(void);
    Object none, event_type;
    intptr_t word_of_type, word_of[FIELDS];
    uint64_t key[2];
} Python;

// The two halves of a keyed product, folded together.
static inline uint64_t mix(const Python *py, uint64_t a, uint64_t b) {
    __uint128_t product = (__uint128_t)(a ^ py->key[0]) * (b ^ py->key[1]);
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

// Takes a name in by words, the last of which may overlap the one before. Its length tells the cases apart.
static inline uint64_t hash_name(const Python *py, const char *name, intptr_t size) {
    if (!size) return EMPTY_NAME;
    uint64_t word = 0, hash = mix(py, 0, (uint64_t)size);
    if (size >= 8) {
        for (intptr_t at = 0; at + 8 < size; at += 8) {
            memcpy(&word, name + at, 8);
            hash = mix(py, hash, word);
        }
        memcpy(&word, name + size - 8, 8);
    } else if (size >= 4) {
        uint32_t first, last;
        memcpy(&first, name, 4);
        memcpy(&last, name + size - 4, 4);
        word = (uint64_t)last << 32 | first;
    } else {
        for (intptr_t at = 0; at < size; at++) word = word << 8 | (uint8_t)name[at];
    }
    return mix(py, hash, word) | 2;
}

static inline uint64_t subject_key(const Python *py, const uint64_t *names) {
    return mix(py, mix(py, names[SERVICE], names[HOST]), mix(py, names[TENANT], names[INSTANCE]));
}

// An open table with linear probing, never full. An empty cell has the number 0.
typedef struct __attribute__((packed)) {
    uint64_t key;
    uint32_t number;
} Cell;

typedef struct {
    Cell *cells;
    uint64_t size;
} Table;

static inline Cell *home_of(const Table *table, uint64_t key) {
    return table->cells + (uint64_t)((__uint128_t)key * table->size >> 64);
}

static inline Cell *cell_for(const Table *table, uint64_t key) {
    Cell *cell = home_of(table, key), *end = table->cells + table->size;
    while (cell->number && cell->key != key)
        if (++cell == end) cell = table->cells;
    return cell;
}

typedef struct {
    int64_t of, start, stop, first;
} Block;

typedef struct {
    int64_t of, flags, blocks_start, blocks_stop, copies_start, copies_stop;
    const char *name;
    int64_t name_size;
} Signal;

typedef struct {
    const Python *py;
    const Signal *signals;  // The first stands for any name that is no signal's.
    const Block *blocks;
    const int64_t *copies;
    const uint8_t *is_absent;  // For each series.
    Table tables[TABLES];  // A subject's number is one more than its slot. Those for parts of names may be lacking.
    const uint32_t *next[2];  // For those two, by number: another instance that shares that part.
} Finder;

// Which table has the subject with exactly these names, if any has.
static inline int table_for(const uint64_t *names) {
    return names[TENANT] ? TENANT : !names[SERVICE] ? HOST : names[HOST] ? INSTANCE : SERVICE;
}

// Returns the names' `subject_key`. Its cell is on its way to the cache while other events are read.
static inline uint64_t announce(const Finder *finder, const uint64_t *names) {
    uint64_t key = subject_key(finder->py, names);
    const Cell *home = home_of(&finder->tables[table_for(names)], key);
    __builtin_prefetch(home);
    __builtin_prefetch(home + 2);
    return key;
}

static inline const Signal *signal_called(const Finder *finder, uint64_t name) {
    return &finder->signals[cell_for(&finder->tables[SIGNAL], name)->number];
}

static inline int needs_name(const Signal *signal, int field) {
    return signal->of == field || (signal->of == INSTANCE && field != TENANT);
}

static inline int64_t series_of(const Finder *finder, const Signal *signal, int of, int64_t number) {
    for (int64_t at = signal->blocks_start; at < signal->blocks_stop; at++) {
        const Block *block = &finder->blocks[at];
        if (block->of == of && block->start < number && number <= block->stop)
            return block->first + number - 1 - block->start;
    }
    return 0;
}

static inline int64_t find_exactly(const Finder *finder, const Signal *signal, const uint64_t *names, uint64_t key) {
    int of = table_for(names);
    return series_of(finder, signal, of, cell_for(&finder->tables[of], key)->number);
}

typedef struct {
    int64_t series;  // Where no present series fits, an absent one may. Negative for a table that is lacking.
    int pod;
    int is_keyed;  // A frame could not give the event's names back from its series, its pod and its instance.
} Found;

Found find_loosely(const Finder *finder, const Signal *signal, const uint64_t *names);

// The step after `announce`, for a few dozen events at a time.
static inline int64_t look_up(const Finder *finder, const Signal *signal, const uint64_t *names, uint64_t key) {
    int64_t series = find_exactly(finder, signal, names, key);
    __builtin_prefetch(&finder->is_absent[series]);
    return series;
}

// The last step, with what `look_up` gave.
static inline Found find(const Finder *finder, const Signal *signal, const uint64_t *names, int64_t series) {
    return finder->is_absent[series] ? find_loosely(finder, signal, names) : (Found){series, 0, 0};
}
