// The lists of each service's and each host's instances, which `adjacency.c` keeps and `map.c` reads.

#pragma once

#include <stdbool.h>
#include <stdint.h>

enum { DONE, NO_ROOM, OUT_OF_RANGE };

// Each key's items lie together in `items`, in rising order, in a block whose size is a power of two.
typedef struct {
    int64_t *starts, *counts;
    int32_t *items;
    int64_t keys, used, capacity;
    int64_t wanted;    // The room after `used` that the last change needed.
    int64_t free[32];  // By the logarithm of their size: a list of free blocks. A link is one more than a start.
} Adjacency;

typedef struct {
    Adjacency *by_service, *by_host;
    const int64_t *services, *hosts;  // These and the next two are by instance.
    const int8_t *ready;
    bool *shares_host;
    int64_t *serving_hosts;  // By service.
    uint8_t *marks;          // By host. All are zero between calls.
    int64_t instances;
} Placement;

int64_t placement_follow(const Placement *fleet, uint64_t *slots, int64_t moved, int64_t count);
