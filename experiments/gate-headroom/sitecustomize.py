"""With this folder on PYTHONPATH, the gates of n1 to n5 each get another allocator."""

import sys

ALLOCATORS = {
    "n1": {"PYTHONMALLOC": "malloc"},
    "n2": {},
    "n3": {
        "PYTHONMALLOC": "malloc",
        "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1:glibc.malloc.tcache_count=8192",
    },
    "n4": {"LD_PRELOAD": "/tmp/arenas.so"},
    "n5": {"PYTHONMALLOC": "malloc", "LD_PRELOAD": "libmimalloc.so.2"},
}

if "node" in sys.orig_argv:
    from galewatch.node import supervisor

    supervisor._ROLE_ENVIRONMENTS["gate"] |= ALLOCATORS.get(sys.orig_argv[-1], {})
