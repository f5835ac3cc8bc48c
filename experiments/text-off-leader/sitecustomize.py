"""With this folder on PYTHONPATH, every Galewatch process takes the changes that its environment asks for."""

import os
import sys

if "TEXT_BYTES" in os.environ and "galewatch.bench.sender" in sys.orig_argv:
    import text_load

    text_load.install(int(os.environ["TEXT_BYTES"]))

if "VAULT" in os.environ and "gateway" in sys.orig_argv:
    import vault

    vault.install()
