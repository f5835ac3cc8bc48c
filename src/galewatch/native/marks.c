// Merges changes into sets of marks. A mark is a number, and a set lists its marks in rising order.
// See `marks.py`.

#include <stdint.h>

// A change is twice its mark, and one more if the mark is now in the set. The changes are in rising order, and `out`
// has room for them and the set together. `counts` follows each mark below `limit` that enters or leaves.
// Returns the size of the new set.
int64_t marks_merge(
    const uint32_t *set, int64_t size, const uint32_t *changes, int64_t change_count, uint32_t *out, uint8_t *counts,
    int64_t limit
) {
    const uint32_t *const end = set + size, *const start = out;
    for (int64_t at = 0; at < change_count; at++) {
        const uint32_t mark = changes[at] >> 1;
        while (set < end && *set < mark) *out++ = *set++;
        const int was_in = set < end && *set == mark, is_in = changes[at] & 1;
        set += was_in;
        if (is_in) *out++ = mark;
        if (mark < limit) counts[mark] += (uint8_t)(is_in - was_in);
    }
    while (set < end) *out++ = *set++;
    return out - start;
}

// Lists the changes that lead from one set to another. `out` has room for both. Returns how many there are.
int64_t marks_compare(const uint32_t *old, int64_t old_size, const uint32_t *new, int64_t new_size, uint32_t *out) {
    const uint32_t *const old_end = old + old_size, *const new_end = new + new_size, *const start = out;
    while (old < old_end || new < new_end) {
        if (new == new_end || (old < old_end && *old < *new))
            *out++ = 2 * *old++;
        else if (old == old_end || *new < *old)
            *out++ = 2 * *new++ + 1;
        else
            old++, new++;
    }
    return out - start;
}
