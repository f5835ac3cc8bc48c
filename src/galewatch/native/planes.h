// The layout of a packed column, which planes.c describes, and how to read it.

#include "msgpack_reader.h"

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "Patches are stored little-endian, and copied as they are."
#endif

#define RAW_BITS 0.0

// A row of a column: an integer, or the bits of a double.
typedef uint64_t __attribute__((may_alias)) word;

// Consecutive rows of a column, packed together.
struct piece {
    int64_t count, base, width;
    double scale;
    int64_t patch_count;
    uint8_t *planes;  // `width` planes of `count` bytes, lightest first
    uint8_t *patched_rows;  // uint32
    uint8_t *patches;  // double
};

static inline word bits_of(double number) {
    uint64_t bits;
    memcpy(&bits, &number, sizeof bits);
    return bits;
}

// Compilers use vectors for this only if they know the width.
__attribute__((always_inline)) static inline void weave_narrow(
    const uint8_t *restrict planes, int64_t plane_size, int width, uint64_t base, int64_t count, word *restrict rows
) {
    for (int64_t row = 0; row < count; row++) {
        uint32_t above = 0;
        for (int weight = 0; weight < width; weight++) above |= (uint32_t)planes[weight * plane_size + row] << 8 * weight;
        rows[row] = base + above;
    }
}

// Writes the integers of the piece's rows from `start` to `stop`.
static inline void weave(const struct piece *piece, int64_t start, int64_t stop, word *restrict rows) {
    const uint8_t *restrict planes = piece->planes + start;
    const int64_t size = piece->count, count = stop - start;
    const uint64_t base = piece->base;
    switch (piece->width) {
    case 0: weave_narrow(planes, size, 0, base, count, rows); return;
    case 1: weave_narrow(planes, size, 1, base, count, rows); return;
    case 2: weave_narrow(planes, size, 2, base, count, rows); return;
    case 3: weave_narrow(planes, size, 3, base, count, rows); return;
    case 4: weave_narrow(planes, size, 4, base, count, rows); return;
    }
    for (int64_t row = 0; row < count; row++) {
        uint64_t above = 0;
        for (int64_t weight = piece->width; weight--;) above = above << 8 | planes[weight * size + row];
        rows[row] = base + above;
    }
}

// Reads a `Packed` of so many rows. Returns whether its parts have the right sizes.
static inline bool read_piece(struct reader *r, int64_t count, struct piece *piece) {
    if (read_array(r) != 5) return false;
    piece->count = count, piece->base = read_integer(r);
    const int64_t size = read_bytes(r);
    piece->planes = (uint8_t *)r->at - size, piece->width = count ? size / count : 0;
    piece->scale = read_double(r);
    const int64_t rows_size = read_bytes(r);
    piece->patched_rows = (uint8_t *)r->at - rows_size;
    const int64_t patches_size = read_bytes(r);
    piece->patches = (uint8_t *)r->at - patches_size, piece->patch_count = patches_size / 8;
    return !r->has_failed && piece->width <= 8 && size == piece->width * count && rows_size == 4 * piece->patch_count;
}
