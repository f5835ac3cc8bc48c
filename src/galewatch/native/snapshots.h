// Keeps what a slot held before it is written, while a snapshot has yet to be copied. See `snapshots.py`.

#pragma once

#include "texts.h"

enum { COLUMNS_MAX = 8 };

typedef struct {
    uint8_t *bytes;
    int64_t used, capacity;
} Buffer;

// A row of `rows` has a slot, a number from each column, and a span in `texts` for each column of texts.
typedef struct {
    int64_t is_on, column_count, text_count;
    const void *columns[COLUMNS_MAX];
    int64_t widths[COLUMNS_MAX];
    const Texts *text_columns[COLUMNS_MAX];
    Buffer rows, texts;
} UndoLog;

int64_t undo_keep(UndoLog *log, int64_t slot);
