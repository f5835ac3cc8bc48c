// Lossless packing of a column of numbers into as few bytes as its range needs.
//
// Telemetry is mostly short decimals, whose doubles look random. So a column is first tried as integers over
// a power of ten, with the few values that do not fit patched in afterwards. Then the smallest is subtracted,
// and bytes of equal weight are stored together, which is what lets the compressor find their pattern.

#include "msgpack.h"
#include "planes.h"

static const double SCALES[] = {1e3, 1e4, 1e6};

// Returns whether all patches lie within the piece.
static bool fill(const struct piece *piece, word *restrict rows) {
    const int64_t count = piece->count;
    const double scale = piece->scale;
    if (!piece->width && !piece->base) memset(rows, 0, count * sizeof *rows);
    else weave(piece, 0, count, rows);
    if (scale == RAW_BITS) return true;
    for (int64_t row = 0; row < count; row++) rows[row] = bits_of((int64_t)rows[row] / scale);
    for (int64_t patch = 0; patch < piece->patch_count; patch++) {
        uint32_t row;
        memcpy(&row, piece->patched_rows + 4 * patch, 4);
        if (row >= count) return false;
        memcpy(&rows[row], piece->patches + 8 * patch, 8);
    }
    return true;
}

// For each of `counts`, the content has a list with a `Packed` for each column. Returns -1 if it is malformed.
int64_t unpack(
    const uint8_t *content, int64_t size, const int64_t *counts, int64_t list_count, word *const *columns,
    uint64_t column_count
) {
    struct reader r = {content, content + size, false};
    struct piece piece;
    for (int64_t list = 0, row = 0; list < list_count; row += counts[list++]) {
        if (read_array(&r) != column_count) return -1;
        for (uint64_t column = 0; column < column_count; column++)
            if (!read_piece(&r, counts[list], &piece) || !fill(&piece, columns[column] + row)) return -1;
    }
    return -(r.at != r.end);
}

int64_t count_off(const int64_t *firsts, const int64_t *counts, int64_t run_count, int64_t *restrict out) {
    for (int64_t run = 0; run < run_count; out += counts[run++])
        for (int64_t row = 0; row < counts[run]; row++) out[row] = firsts[run] + row;
    return 0;
}

// Compilers do not find these vectors by themselves. Each target lowers them to what it has.
#define LANES 16
typedef uint8_t __attribute__((vector_size(LANES), aligned(1), may_alias)) bytes;
typedef uint32_t __attribute__((vector_size(4 * LANES))) halves;
typedef uint64_t __attribute__((vector_size(8 * LANES), aligned(8), may_alias)) words;
#define AS(type, vector) __builtin_convertvector(vector, type)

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

static void put_bytes(struct writer *w, const uint8_t *content, int64_t size) {
    put(w, 0xc6, size, 4);
    if (w->size + size <= w->room) memcpy(w->out + w->size, content, size);
    w->size += size;
}

// Writes a list with a `Packed` for each column, and returns its size. `doubles` has a bit for each column of
// doubles. `scratch` has room for 18 bytes a row, and 8 more.
int64_t pack(
    const word *const *columns, int64_t column_count, int64_t doubles, int64_t count, word *scratch, uint8_t *out,
    int64_t room
) {
    struct writer w = {out, room, 0};
    put_array(&w, column_count);
    for (int64_t column = 0; column < column_count; column++, doubles >>= 1) {
        struct piece piece = {.count = count, .patches = (uint8_t *)(scratch + count + 1)};
        piece.patched_rows = piece.patches + count / 8 * 8;
        bool scaled = false;
        for (size_t tried = 0; doubles & 1 && !scaled && tried < sizeof SCALES / sizeof *SCALES; tried++) {
            piece.scale = SCALES[tried];
            scaled = scale_up(&piece, (const double *)columns[column], scratch);
        }
        split(&piece, scaled ? scratch : columns[column], piece.patched_rows + count / 8 * 4);
        put_array(&w, 5);
        put_int(&w, piece.base);
        put_bytes(&w, piece.planes, piece.width * count);
        put_float(&w, scaled ? piece.scale : RAW_BITS);
        put_bytes(&w, piece.patched_rows, 4 * piece.patch_count);
        put_bytes(&w, piece.patches, 8 * piece.patch_count);
    }
    return w.size;
}
