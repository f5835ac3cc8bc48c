"""What the library is built from. `setup.py` runs this file too, so it imports nothing of Galewatch."""

import zlib
from pathlib import Path

FOLDER = Path(__file__).parent
LIBRARY = "libkernels.so"


def checksum() -> int:
    return zlib.crc32(b"".join(path.read_bytes() for path in sorted(FOLDER.glob("*.[ch]"))))
