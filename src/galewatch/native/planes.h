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

// Compilers do not find these vectors by themselves. Each target lowers them to what it has.
#define LANES 16
typedef uint8_t __attribute__((vector_size(LANES), aligned(1), may_alias)) bytes;
typedef uint32_t __attribute__((vector_size(4 * LANES))) halves;
typedef uint64_t __attribute__((vector_size(8 * LANES), aligned(8), may_alias)) words;
#define AS(type, vector) __builtin_convertvector(vector, type)

// Writes the integers of the piece's rows from `start` to `stop`.
static inline void weave(const struct piece *piece, int64_t start, int64_t stop, word *restrict rows) {
    const uint8_t *restrict planes = piece->planes + start;
    const int64_t count = piece->count, width = piece->width;
    const uint64_t base = piece->base;
    int64_t row = 0;
    for (; width <= 4 && row + LANES <= stop - start; row += LANES) {
        halves above = {0};
        for (int64_t weight = width; weight--;)
            above = above << 8 | AS(halves, *(bytes *)&planes[weight * count + row]);
        *(words *)&rows[row] = base + AS(words, above);
    }
    for (; row < stop - start; row++) {
        uint64_t above = 0;
        for (int64_t weight = width; weight--;) above = above << 8 | planes[weight * count + row];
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
