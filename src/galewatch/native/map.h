// The instances of a fleet, as `map.c` keeps them.

#pragma once

#include "adjacency.h"
#include "snapshots.h"

enum { BLANK = -1, UNSEEN = -2 };  // In place of a rank. Only a live instance that is being compared is unseen.
enum { IS_UPDATE = 1, HAS_ONLY_HOSTS = 2 };
enum { HEAD = 4, OUT_HEAD = 5 };  // The numbers at the head of a request, and of its answer.
enum { NO_BLANK_SLOT = -1, OUT_IS_TOO_SHORT = -2, BAD_REQUEST = -3 };

typedef struct {
    const Placement *placement;
    UndoLog *undo;
    int64_t *services, *hosts, *ids, *retired_at;  // These and the next four are by instance.
    int32_t *ranks, *next_in_bucket, *next_of_service;  // A link is one more than a slot, or 0 for none.
    int8_t *ready;
    int32_t *buckets, *first_of_service;
    int64_t *out;
    int64_t slots, service_slots, bucket_mask, out_length;
    int64_t blank_count, lowest_blank;  // No slot below `lowest_blank` is blank.
    int64_t retirements;
} Map;

void map_prefetch(const Map *map, const int64_t *request);
int64_t map_place(Map *map, const int64_t *request);
