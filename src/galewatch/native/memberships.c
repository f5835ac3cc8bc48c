// Keeps each owner's items in a doubly linked list. See `Memberships` in `memberships.py`.

#include <stdint.h>

enum { BLANK = -1 };

typedef struct {
    int32_t *owners, *nexts, *previous;  // These three are by item.
    int32_t *firsts;                     // By owner.
    int64_t item_count, owner_count;
} Memberships;

static void link_item(Memberships *table, int32_t item, int32_t owner) {
    table->owners[item] = owner;
    if (owner == BLANK) return;
    const int32_t next = table->firsts[owner];
    table->nexts[item] = next, table->previous[item] = BLANK, table->firsts[owner] = item;
    if (next != BLANK) table->previous[next] = item;
}

static void unlink_item(Memberships *table, int32_t item) {
    const int32_t owner = table->owners[item], next = table->nexts[item], previous = table->previous[item];
    if (owner == BLANK) return;
    *(previous == BLANK ? &table->firsts[owner] : &table->nexts[previous]) = next;
    if (next != BLANK) table->previous[next] = previous;
}

// Links every item to the owner that it has. The lists must be empty. Returns -1 if an owner is out of range.
int64_t memberships_link(Memberships *table) {
    for (int64_t item = table->item_count - 1; item >= 0; item--) {
        if (table->owners[item] < BLANK || table->owners[item] >= table->owner_count) return -1;
        link_item(table, (int32_t)item, table->owners[item]);
    }
    return 0;
}

// Gives each item an owner, and writes the one that it had to `former`. If any is out of range, it changes nothing
// and returns -1.
int64_t memberships_move(
    Memberships *table, const int64_t *items, const int64_t *owners, int64_t count, int64_t *former
) {
    for (int64_t at = 0; at < count; at++) {
        if (items[at] < 0 || items[at] >= table->item_count) return -1;
        if (owners[at] < BLANK || owners[at] >= table->owner_count) return -1;
        __builtin_prefetch(&table->owners[items[at]]), __builtin_prefetch(&table->nexts[items[at]]);
        __builtin_prefetch(&table->previous[items[at]]);
    }
    for (int64_t at = 0; at < count; at++) {
        former[at] = table->owners[items[at]];
        unlink_item(table, (int32_t)items[at]);
        link_item(table, (int32_t)items[at], (int32_t)owners[at]);
    }
    return 0;
}
