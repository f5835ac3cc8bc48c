// Lossless packing of a column of numbers into as few bytes as its range needs.
//
// Telemetry is mostly short decimals, whose doubles look random. So a column is first tried as integers over
// a power of ten, with the few values that do not fit patched in afterwards. Then the smallest is subtracted,
// and bytes of equal weight are stored together, which is what lets the compressor find their pattern.

#include <stdbool.h>
#include <stdint.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "Patches are stored little-endian, and copied as they are."
#endif

#define RAW_BITS 0.0
static const double SCALES[] = {1e3, 1e4, 1e6};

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

static word bits_of(double number) {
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

static void weave(const struct piece *piece, word *restrict rows) {
    const uint8_t *restrict planes = piece->planes;
    const int64_t count = piece->count, width = piece->width;
    const uint64_t base = piece->base;
    int64_t row = 0;
    for (; width <= 4 && row + LANES <= count; row += LANES) {
        halves above = {0};
        for (int64_t weight = width; weight--;)
            above = above << 8 | AS(halves, *(bytes *)&planes[weight * count + row]);
        *(words *)&rows[row] = base + AS(words, above);
    }
    for (; row < count; row++) {
        uint64_t above = 0;
        for (int64_t weight = width; weight--;) above = above << 8 | planes[weight * count + row];
        rows[row] = base + above;
    }
}

// Returns -1 if a patch lies outside its piece.
int64_t unpack(const struct piece *pieces, int64_t piece_count, word *rows) {
    for (const struct piece *piece = pieces; piece < pieces + piece_count; rows += piece++->count) {
        const int64_t count = piece->count;
        const double scale = piece->scale;
        weave(piece, rows);
        if (scale == RAW_BITS) continue;
        for (int64_t row = 0; row < count; row++) rows[row] = bits_of((int64_t)rows[row] / scale);
        for (int64_t patch = 0; patch < piece->patch_count; patch++) {
            uint32_t row;
            memcpy(&row, piece->patched_rows + 4 * patch, 4);
            if (row >= count) return -1;
            memcpy(&rows[row], piece->patches + 8 * patch, 8);
        }
    }
    return 0;
}

// Writes the piece's planes at `out`, and returns their end.
static uint8_t *split(struct piece *piece, const word *restrict rows, uint8_t *restrict out) {
    const int64_t count = piece->count;
    int64_t least = count ? rows[0] : 0, most = least;
    for (int64_t row = 0; row < count; row++) {
        const int64_t number = rows[row];
        least = number < least ? number : least;
        most = number > most ? number : most;
    }
    int64_t width = 0, row = 0;
    for (uint64_t range = (uint64_t)most - least; range; range >>= 8) width++;
    for (; width <= 4 && row + LANES <= count; row += LANES) {
        halves above = AS(halves, *(words *)&rows[row]) - (uint32_t)least;
        for (int64_t weight = 0; weight < width; weight++, above >>= 8)
            *(bytes *)&out[weight * count + row] = AS(bytes, above);
    }
    for (; row < count; row++)
        for (int64_t weight = 0; weight < width; weight++)
            out[weight * count + row] = (rows[row] - least) >> 8 * weight;
    piece->base = least, piece->width = width, piece->planes = out;
    return out + width * count;
}

// Whether at least seven rows in eight are integers over the piece's scale. The rest become patches.
static bool scale_up(struct piece *piece, const double *restrict rows, word *restrict scaled) {
    const int64_t count = piece->count;
    const double scale = piece->scale;
    int64_t patch_count = 0, first_fit = 0;
    for (int64_t row = 0; row < count; row++) {
        const double product = rows[row] * scale;
        const int64_t nearest = __builtin_fabs(product) < 0x1p63 ? __builtin_llrint(product) : 0;
        scaled[row] = nearest;
        if (nearest / scale == rows[row]) continue;
        if (patch_count == count / 8) return false;
        if (first_fit == row) first_fit++;
        memcpy(piece->patched_rows + 4 * patch_count, &(uint32_t){row}, 4);
        memcpy(piece->patches + 8 * patch_count++, &rows[row], 8);
    }
    piece->patch_count = patch_count;
    // A patched row must not widen the range.
    for (int64_t patch = 0; patch < patch_count; patch++) {
        uint32_t row;
        memcpy(&row, piece->patched_rows + 4 * patch, 4);
        scaled[row] = scaled[first_fit];
    }
    return true;
}

// Fills in pieces that have only their counts. `out` has room for 10 bytes a row.
// A column of doubles comes with `scratch` for its longest piece, and one of integers with none.
int64_t pack(struct piece *pieces, int64_t piece_count, const word *rows, word *scratch, uint8_t *out) {
    for (struct piece *piece = pieces; piece < pieces + piece_count; rows += piece++->count) {
        piece->patched_rows = out;
        piece->patches = out += piece->count / 8 * 4;
        out += piece->count / 8 * 8;
        bool scaled = false;
        for (size_t tried = 0; scratch && !scaled && tried < sizeof SCALES / sizeof *SCALES; tried++) {
            piece->scale = SCALES[tried];
            scaled = scale_up(piece, (const double *)rows, scratch);
        }
        if (!scaled) piece->scale = RAW_BITS;
        out = split(piece, scaled ? scratch : rows, out);
    }
    return 0;
}
