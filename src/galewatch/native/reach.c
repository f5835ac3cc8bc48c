// Reads and changes counts by service, for all the services that one target bears on. `reach.py` has the layout.

#include <stdint.h>
#include <stdlib.h>
#include <string.h>

enum { NONE = -1, BEYOND = -2 };

static int32_t number_at(const char *reach, int64_t offset) {
    int32_t number;
    memcpy(&number, reach + offset, sizeof number);
    return number;
}

// A reach is in order, so only its ends need checking.
static int fits(const char *reach, int64_t bytes, int64_t services) {
    return !bytes || (number_at(reach, 0) >= 0 && number_at(reach, bytes - 4) >> 1 < services);
}

static int ascending(const void *one, const void *other) {
    int32_t a = *(const int32_t *)one, b = *(const int32_t *)other;
    return (a > b) - (a < b);
}

// Sorts the numbers, and keeps the largest of each service. Returns how many are left.
int64_t reach_sort(int32_t *numbers, int64_t count) {
    int64_t kept = 0;
    if (count) qsort(numbers, (size_t)count, sizeof *numbers, ascending);
    for (int64_t at = 0; at < count; at++) {
        kept -= kept && numbers[kept - 1] >> 1 == numbers[at] >> 1;
        numbers[kept++] = numbers[at];
    }
    return kept;
}

int64_t reach_add(const char *reach, int64_t bytes, int32_t *counts, int64_t services, int64_t only_ready,
                  int64_t change) {
    if (!fits(reach, bytes, services)) return BEYOND;
    for (int64_t at = 0; at < bytes; at += 4) {
        int32_t number = number_at(reach, at);
        if ((number & 1) >= only_ready) counts[number >> 1] += (int32_t)change;
    }
    return 0;
}

int64_t reach_first_above(const char *reach, int64_t bytes, const int32_t *counts, int64_t services, int64_t most) {
    if (!fits(reach, bytes, services)) return BEYOND;
    for (int64_t at = 0; at < bytes; at += 4) {
        int32_t service = number_at(reach, at) >> 1;
        if (counts[service] > most) return service;
    }
    return NONE;
}

int64_t reach_next_short(const char *reach, int64_t bytes, const int32_t *had, const int32_t *lost,
                         int64_t services, int64_t least, int64_t after) {
    if (!fits(reach, bytes, services)) return BEYOND;
    for (int64_t at = 0; at < bytes; at += 4) {
        int32_t number = number_at(reach, at), service = number >> 1;
        if (number & 1 && service > after && had[service] - lost[service] < least) return service;
    }
    return NONE;
}
