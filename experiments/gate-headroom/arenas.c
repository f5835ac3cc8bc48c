// Preloaded, this makes Python's allocator take its arenas from malloc, and so from huge pages.

#include <stdlib.h>

struct arena_allocator {
    void *context;
    void *(*alloc)(void *, size_t);
    void (*free)(void *, void *, size_t);
};

void PyObject_SetArenaAllocator(struct arena_allocator *) __attribute__((weak));

static void *take(void *context, size_t size) { return malloc(size); }

static void give_back(void *context, void *arena, size_t size) { free(arena); }

__attribute__((constructor)) static void install(void) {
    struct arena_allocator allocator = {NULL, take, give_back};
    if (PyObject_SetArenaAllocator) PyObject_SetArenaAllocator(&allocator);
}
