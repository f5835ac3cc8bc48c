#include "snapshots.h"

#include <stdlib.h>

static void append(Buffer *buffer, const void *bytes, int64_t size) {
    if (buffer->used + size > buffer->capacity) {
        buffer->capacity = 2 * (buffer->used + size);
        if (!(buffer->bytes = realloc(buffer->bytes, (size_t)buffer->capacity))) abort();
    }
    if (size) memcpy(buffer->bytes + buffer->used, bytes, (size_t)size);
    buffer->used += size;
}

int64_t undo_keep(UndoLog *log, int64_t slot) {
    if (!log->is_on) return 0;
    int64_t row[1 + 2 * COLUMNS_MAX] = {slot}, *cell = row + 1;
    for (int64_t at = 0; at < log->column_count; at++) {
        const void *column = log->columns[at];
        *cell++ = log->widths[at] == 8   ? ((const int64_t *)column)[slot]
                  : log->widths[at] == 4 ? ((const int32_t *)column)[slot]
                                         : ((const int8_t *)column)[slot];
    }
    if (!log->texts.used) append(&log->texts, "", 1);  // No text starts at 0, so no span is 0.
    for (int64_t at = 0; at < log->text_count; at++) {
        Text text = text_at(log->text_columns[at], slot);
        *cell++ = log->text_columns[at]->spans[slot] ? log->texts.used << START_SHIFT | text.size : 0;
        append(&log->texts, text.start, text.size);
    }
    append(&log->rows, row, (cell - row) * (int64_t)sizeof *row);
    return 0;
}

// Copies so many bytes from the start of a buffer.
int64_t undo_read(const Buffer *buffer, uint8_t *out, int64_t size) {
    if (size) memcpy(out, buffer->bytes, (size_t)size);
    return 0;
}

int64_t undo_stop(UndoLog *log) {
    free(log->rows.bytes), free(log->texts.bytes);
    log->is_on = 0, log->rows = log->texts = (Buffer){0};
    return 0;
}
