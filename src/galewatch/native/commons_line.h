// The line of waiters, in the order of their tickets. Only `commons_rulings.c` includes this.

#pragma once

#include <stdlib.h>
#include <string.h>

#include "commons.h"

// A need's place in the order that no layout changes. `index` is a waiter's, or the decider that sent an ask.
typedef struct {
    int64_t ticket;
    const char *name;
    const AskRow *ask;
    int32_t kind, name_size, index;
} Rank;

static Rank rank_of(const Commons *commons, int64_t ticket, int64_t kind, int64_t slot, int32_t index) {
    const Blobs *names = &commons->fleet->sorts[commons->kinds[kind].sort].names;
    Span span = names->spans[slot];
    return (Rank){ticket, names->bytes + 8 * (int64_t)span.start, NULL, (int32_t)kind, (int32_t)span.size, index};
}

static int by_rank(const void *left, const void *right) {
    const Rank *a = left, *b = right;
    if (a->ticket != b->ticket) return a->ticket < b->ticket ? -1 : 1;
    if (a->kind != b->kind) return a->kind - b->kind;
    int order = memcmp(a->name, b->name, (size_t)(a->name_size < b->name_size ? a->name_size : b->name_size));
    return order ? order : a->name_size - b->name_size;
}

static void sort_ranks(Buffer *ranks) {
    if (ranks->size) qsort(ranks->bytes, (size_t)COUNT(Rank, *ranks), sizeof(Rank), by_rank);
}

static Waiter *waiter_at(const Commons *commons, int32_t index) { return (Waiter *)commons->waiters.bytes + index; }

// Returns how many of the first `count` in the line come before this rank.
static int64_t place_in_line(const Commons *commons, const Rank *rank, int64_t count) {
    const int32_t *line = (int32_t *)commons->line.bytes;
    if (!count || rank->ticket == INT64_MIN) return 0;
    int64_t low = rank->ticket > waiter_at(commons, line[count - 1])->ticket ? count : 0;
    while (low < count) {
        int64_t middle = (low + count) / 2;
        const Waiter *waiter = waiter_at(commons, line[middle]);
        Rank other = {.ticket = waiter->ticket};
        if (waiter->ticket == rank->ticket) other = rank_of(commons, waiter->ticket, waiter->kind, waiter->slot, 0);
        if (by_rank(&other, rank) < 0) low = middle + 1;
        else count = middle;
    }
    return low;
}

static int32_t *bed_of(const Commons *commons, const Waiter *waiter) {
    return (int32_t *)commons->bed_of.bytes + (waiter - waiter_at(commons, 0));
}

static Bed *bed_at(const Commons *commons, int32_t number) { return (Bed *)commons->beds.bytes + number; }

static int32_t add_beds(Commons *commons, int32_t count) {
    int32_t first = (int32_t)COUNT(Bed, commons->beds);
    ITEM(Bed, commons->beds, first + count - 1);
    return first;
}

static Waiter *find_waiter(const Commons *commons, int64_t kind, int64_t slot) {
    const Target *target = target_at(commons, commons->kinds[kind].sort, (int32_t)slot);
    for (int32_t at = target ? target->first_waiter : NONE; at != NONE; at = waiter_at(commons, at)->next)
        if (waiter_at(commons, at)->kind == kind) return waiter_at(commons, at);
    return NULL;
}

// The waiter stays in the line, marked, until `drop_gone` frees it.
static void leave(Commons *commons, Waiter *waiter) {
    int64_t sort = commons->kinds[waiter->kind].sort;
    int32_t *link = &target_at(commons, sort, waiter->slot)->first_waiter;
    while (waiter_at(commons, *link) != waiter) link = &waiter_at(commons, *link)->next;
    *link = waiter->next, *bed_of(commons, waiter) = GONE, commons->has_gone = true;
    commons_close_target(commons, sort, waiter->slot);
}

static void join(Commons *commons, const WaiterRow *row, int32_t decider) {
    Waiter *waiter = find_waiter(commons, row->kind, row->slot);
    if (waiter && waiter->ticket != row->ticket) leave(commons, waiter), waiter = NULL;
    if (!waiter) {
        int32_t index = commons->free_waiter == NONE ? (int32_t)COUNT(Waiter, commons->waiters) : commons->free_waiter;
        waiter = ITEM(Waiter, commons->waiters, index);
        if (index == commons->free_waiter) commons->free_waiter = waiter->next;
        Target *target = commons_open_target(commons, commons->kinds[row->kind].sort, (int32_t)row->slot);
        *waiter = (Waiter){.ticket = row->ticket, .kind = (int32_t)row->kind, .slot = (int32_t)row->slot,
                           .decider = decider, .next = target->first_waiter};
        target->first_waiter = index;
        ITEM(int32_t, commons->bed_of, index);
        *APPEND(Rank, commons->joining) = rank_of(commons, row->ticket, row->kind, row->slot, index);
    }
    waiter->rule = (int32_t)row->rule, waiter->flags = (int32_t)row->flags, *bed_of(commons, waiter) = AWAKE;
}

static void drop_gone(Commons *commons) {
    int32_t *line = (int32_t *)commons->line.bytes, *beds = (int32_t *)commons->bed_of.bytes;
    int64_t count = COUNT(int32_t, commons->line), kept = 0;
    for (int64_t at = 0; at < count; at++)
        if (beds[line[at]] != GONE) line[kept++] = line[at];
        else waiter_at(commons, line[at])->next = commons->free_waiter, commons->free_waiter = line[at];
    commons->line.size = 4 * kept, commons->has_gone = false;
}

// Merges those that have joined into the line, from the back. Most are the newest, so little moves.
static void merge_joining(Commons *commons) {
    sort_ranks(&commons->joining);
    int64_t count = COUNT(int32_t, commons->line), left = COUNT(Rank, commons->joining);
    if (left) ITEM(int32_t, commons->line, count + left - 1);
    for (int32_t *line = (int32_t *)commons->line.bytes; left; left--) {
        const Rank *rank = ITEM(Rank, commons->joining, left - 1);
        int64_t place = place_in_line(commons, rank, count);
        memmove(line + place + left, line + place, 4 * (size_t)(count - place));
        line[place + left - 1] = rank->index, count = place;
    }
    commons->joining.size = 0;
}
