// Copies strings of bytes into an arena, one for each slot. See `Blobs` in `fleet_columns.py`.

#include <string.h>

#include "commons.h"
#include "texts.h"

enum { WORD = 8, SIZE_CLASSES = 256 };

// Freed room is in a list for its size, linked through its first word. A link is one more than a start.
typedef struct { char *bytes; Span *spans; int64_t words, words_used, free[SIZE_CLASSES]; } Arena;

int64_t blobs_reader(const void *column, int64_t slot, Text *text) {
    const Arena *arena = column;
    *text = (Text){(const uint8_t *)arena->bytes + WORD * (int64_t)arena->spans[slot].start, arena->spans[slot].size};
    return 0;
}

// Rounds up to one of eight sizes for each power of two, so that freed room is likely to fit again.
static int size_class(int64_t size, int64_t *words) {
    int shift = 0;
    for (*words = (size + WORD - 1) / WORD; *words > 16; shift++) *words = (*words + 1) / 2;
    int number = 8 * shift + (int)*words;
    *words <<= shift;
    return number;
}

// Returns how many more words the arena needs first, or else 0.
int64_t blobs_put(Arena *arena, int64_t slot, const char *blob, int64_t size) {
    Span *span = &arena->spans[slot];
    int64_t words, former_words, start = span->start;
    int class = size_class(size, &words), former_class = size_class(span->size, &former_words);
    if (class != former_class) {
        if (arena->free[class]) {
            start = arena->free[class] - 1;
            memcpy(&arena->free[class], arena->bytes + WORD * start, WORD);
        } else if (arena->words_used + words > arena->words) {
            return words;
        } else {
            start = arena->words_used, arena->words_used += words;
        }
        if (former_words) {
            memcpy(arena->bytes + WORD * (int64_t)span->start, &arena->free[former_class], WORD);
            arena->free[former_class] = (int64_t)span->start + 1;
        }
    }
    *span = (Span){(uint32_t)start, (uint32_t)size};
    memcpy(arena->bytes + WORD * start, blob, (size_t)size);
    return 0;
}

// As `blobs_put`, for blobs that lie end to end in `size` bytes. Their lengths are in units of so many bytes. It may
// be called again from the start. Returns -1, with nothing changed, unless they fit those bytes and the arena's slots.
int64_t blobs_put_all(Arena *arena, int64_t slot_count, const uint32_t *slots, const uint32_t *lengths, int64_t count,
                      int64_t unit, const char *blobs, int64_t size) {
    for (int64_t at = 0; at < count; at++)
        if (slots[at] >= slot_count || (size -= unit * lengths[at]) < 0) return -1;
    if (size) return -1;
    for (int64_t at = 0, missing; at < count; blobs += unit * lengths[at++])
        if ((missing = blobs_put(arena, slots[at], blobs, unit * lengths[at]))) return missing;
    return 0;
}
