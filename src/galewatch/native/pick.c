// Picks rows out of frames whose columns are still packed. Only the series of the other rows are looked at.
//
// Rows are first listed, or marked in one byte for each position. Then those are gathered into columns.

#include "planes.h"

enum { SERIES, TS, VALUE, VARIANTS, PODS, KINSHIPS, TARGETS, COLUMNS };
enum { MALFORMED = -1, BEYOND_CATALOG = -2 };
enum { CHUNK = 256 };

// One frame within some content. There it is a list of its first three columns, and a list of the other four.
struct frame {
    int64_t first, count;
    double time;
    int64_t offset, size, optional_columns;
};

static bool read_frame(const uint8_t *content, const struct frame *frame, struct piece pieces[COLUMNS]) {
    struct reader r = {content + frame->offset, content + frame->offset + frame->size, false};
    for (int column = 0; column < COLUMNS; column++) {
        if (column == SERIES && read_array(&r) != VARIANTS) return false;
        if (column == VARIANTS && read_array(&r) != COLUMNS - VARIANTS) return false;
        if (!read_piece(&r, frame->count, &pieces[column])) return false;
    }
    return r.at == r.end && pieces[SERIES].scale == RAW_BITS;
}

static inline uint32_t patched_row(const struct piece *piece, int64_t patch) {
    uint32_t row;
    memcpy(&row, piece->patched_rows + 4 * patch, 4);
    return row;
}

// Refuses the frames that `unpack` would.
int64_t check_frames(const uint8_t *content, const struct frame *frames, int64_t frame_count) {
    struct piece pieces[COLUMNS];
    for (const struct frame *frame = frames; frame < frames + frame_count; frame++) {
        if (!read_frame(content, frame, pieces)) return MALFORMED;
        for (const struct piece *piece = pieces; piece < pieces + COLUMNS; piece++)
            for (int64_t patch = 0; piece->scale != RAW_BITS && patch < piece->patch_count; patch++)
                if (patched_row(piece, patch) >= frame->count) return MALFORMED;
    }
    return 0;
}

// Lists the positions of the rows whose series has its bit set, among `size` bits. Returns how many there are.
// `positions` has room for every row.
int64_t list_by_bit(
    const uint8_t *content, const struct frame *frames, int64_t frame_count, const uint64_t *bits, uint64_t size,
    int64_t *restrict positions
) {
    struct piece pieces[COLUMNS];
    word series[CHUNK];
    int64_t found = 0;
    for (const struct frame *frame = frames; frame < frames + frame_count; frame++) {
        if (!read_frame(content, frame, pieces)) return MALFORMED;
        for (int64_t start = 0; start < frame->count; start += CHUNK) {
            const int64_t count = frame->count - start < CHUNK ? frame->count - start : CHUNK;
            const int64_t first = frame->first + start;
            weave(&pieces[SERIES], start, start + count, series);
            // Wanted rows come at random, so this does not branch on them.
            for (int64_t row = 0; row < count; row++) {
                if (series[row] >= size) return BEYOND_CATALOG;
                positions[found] = first + row;
                found += bits[series[row] >> 6] >> (series[row] & 63) & 1;
            }
        }
    }
    return found;
}

// Sets each row's mark to the byte that `cells` has for every 2**shift series. `marks` begins at position `base`.
int64_t mark_by_cell(
    const uint8_t *content, const struct frame *frames, int64_t frame_count, const uint8_t *cells, uint64_t shift,
    uint64_t size, uint8_t *restrict marks, int64_t base
) {
    struct piece pieces[COLUMNS];
    word series[CHUNK];
    for (const struct frame *frame = frames; frame < frames + frame_count; frame++) {
        if (!read_frame(content, frame, pieces)) return MALFORMED;
        for (int64_t start = 0; start < frame->count; start += CHUNK) {
            const int64_t count = frame->count - start < CHUNK ? frame->count - start : CHUNK;
            uint8_t *restrict out = marks + frame->first - base + start;
            weave(&pieces[SERIES], start, start + count, series);
            for (int64_t row = 0; row < count; row++) {
                if (series[row] >= size) return BEYOND_CATALOG;
                out[row] = cells[series[row] >> shift];
            }
        }
    }
    return 0;
}

// Also marks the rows whose series has 0 in `present`, which has a byte for each of `size`.
int64_t mark_absent(
    const uint8_t *content, const struct frame *frames, int64_t frame_count, const uint8_t *present, uint64_t size,
    uint8_t *restrict marks, int64_t base
) {
    struct piece pieces[COLUMNS];
    word series[CHUNK];
    for (const struct frame *frame = frames; frame < frames + frame_count; frame++) {
        if (!read_frame(content, frame, pieces)) return MALFORMED;
        for (int64_t start = 0; start < frame->count; start += CHUNK) {
            const int64_t count = frame->count - start < CHUNK ? frame->count - start : CHUNK;
            uint8_t *restrict out = marks + frame->first - base + start;
            weave(&pieces[SERIES], start, start + count, series);
            // The table is too big for the cache, so this loop only asks for each row's place.
            for (int64_t row = 0; row < count; row++) {
                if (series[row] >= size) return BEYOND_CATALOG;
                __builtin_prefetch(&present[series[row]]);
            }
            for (int64_t row = 0; row < count; row++) out[row] |= !present[series[row]];
        }
    }
    return 0;
}

// Also marks the rows whose number in an optional column, less the bits outside `mask`, is `wanted`.
int64_t mark_matching(
    const uint8_t *content, const struct frame *frames, int64_t frame_count, int64_t column, uint64_t mask,
    uint64_t wanted, uint8_t *restrict marks, int64_t base
) {
    struct piece pieces[COLUMNS];
    word numbers[CHUNK];
    for (const struct frame *frame = frames; frame < frames + frame_count; frame++) {
        if (!(frame->optional_columns >> column & 1)) continue;
        if (!read_frame(content, frame, pieces)) return MALFORMED;
        for (int64_t start = 0; start < frame->count; start += CHUNK) {
            const int64_t count = frame->count - start < CHUNK ? frame->count - start : CHUNK;
            uint8_t *restrict out = marks + frame->first - base + start;
            weave(&pieces[VARIANTS + column], start, start + count, numbers);
            for (int64_t row = 0; row < count; row++) out[row] |= (numbers[row] & mask) == wanted;
        }
    }
    return 0;
}

// Returns the place of the first of these positions that is not before `position`.
static int64_t place_of(const int64_t *positions, int64_t count, int64_t position) {
    int64_t low = 0;
    while (low < count) {
        const int64_t middle = (low + count) / 2;
        if (positions[middle] < position) low = middle + 1;
        else count = middle;
    }
    return low;
}

// The piece's row 0 is at position `first`, and it has a row for each of the positions.
static void gather_piece(
    const struct piece *piece, int64_t first, const int64_t *positions, int64_t count, word *restrict out
) {
    memset(out, 0, count * sizeof *out);
    for (int64_t weight = 0; weight < piece->width; weight++) {
        const uint8_t *restrict plane = piece->planes + weight * piece->count;
        for (int64_t at = 0; at < count; at++) out[at] |= (uint64_t)plane[positions[at] - first] << 8 * weight;
    }
    const uint64_t base = piece->base;
    const double scale = piece->scale;
    for (int64_t at = 0; at < count; at++) out[at] += base;
    if (scale == RAW_BITS) return;
    for (int64_t at = 0; at < count; at++) out[at] = bits_of((int64_t)out[at] / scale);
    // A gateway lists its patches in order, so one walk finds them all. Any other order only takes longer.
    for (int64_t patch = 0, at = 0; patch < piece->patch_count; patch++) {
        const int64_t position = first + patched_row(piece, patch);
        if (at && positions[at - 1] >= position) at = place_of(positions, count, position);
        while (at < count && positions[at] < position) at++;
        if (at < count && positions[at] == position) memcpy(&out[at], piece->patches + 8 * patch, 8);
    }
}

// Fills in the rows at those of the ascending `positions` that lie in these frames. A column may be null.
int64_t gather_rows(
    const uint8_t *content, const struct frame *frames, int64_t frame_count, const int64_t *positions, int64_t count,
    word *const *columns
) {
    struct piece pieces[COLUMNS];
    for (const struct frame *frame = frames; frame < frames + frame_count; frame++) {
        const int64_t start = place_of(positions, count, frame->first);
        const int64_t rows = place_of(positions + start, count - start, frame->first + frame->count);
        if (rows && !read_frame(content, frame, pieces)) return MALFORMED;
        for (int column = 0; rows && column < COLUMNS; column++)
            if (columns[column]) gather_piece(&pieces[column], frame->first, positions + start, rows, columns[column] + start);
    }
    return 0;
}

// The bits of slots `start` to `stop` are kept from bit number `first` on.
struct range {
    int64_t start, stop, first;
};

// Copies one consumer's bit of each of `readers` to its slot's bit in each of the ranges that has that slot.
int64_t follow_readers(
    uint64_t *bits, const struct range *ranges, int64_t range_count, const uint32_t *slots, const uint64_t *readers,
    int64_t count, int64_t consumer
) {
    for (const struct range *range = ranges; range < ranges + range_count; range++)
        for (int64_t at = 0; at < count; at++) {
            if (slots[at] < range->start || slots[at] >= range->stop) continue;
            const int64_t bit = range->first + slots[at] - range->start;
            bits[bit >> 6] = (bits[bit >> 6] & ~(1ull << (bit & 63))) | (readers[at] >> consumer & 1) << (bit & 63);
        }
    return 0;
}
