// Gives Python's allocator its arenas on huge pages.
//
// An arena is 1 MiB, and Python maps each by itself, so the kernel never backs one with a 2 MiB page. Here they
// are mapped two at a time. The caller holds the interpreter's lock.

#define _DEFAULT_SOURCE
#include <stddef.h>
#include <stdint.h>
#include <sys/mman.h>

#define HUGE_PAGE ((size_t)2 << 20)

static char *spare;  // The second half of the last page.

static char *map(size_t size) {
    void *start = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return start == MAP_FAILED ? NULL : start;
}

void *take_arena(void *context, size_t size) {
    (void)context;
    if (size != HUGE_PAGE / 2) return map(size);  // Python takes its frames' stacks this way too.
    char *arena = spare;
    spare = NULL;
    if (arena) return arena;
    char *start = map(2 * HUGE_PAGE);
    if (!start) return NULL;
    size_t before = -(uintptr_t)start % HUGE_PAGE;
    arena = start + before;
    if (before) munmap(start, before);
    munmap(arena + HUGE_PAGE, HUGE_PAGE - before);
#ifdef MADV_HUGEPAGE
    madvise(arena, HUGE_PAGE, MADV_HUGEPAGE);  // A kernel that declines costs only speed.
#endif
    spare = arena + size;
    return arena;
}

// Also for the arenas that Python mapped before these functions were installed.
void give_back_arena(void *context, void *arena, size_t size) {
    (void)context;
    munmap(arena, size);
}
