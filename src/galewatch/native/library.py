"""Loads the compiled library, and passes it arrays."""

import ctypes
from collections.abc import Callable
from ctypes import c_int64
from typing import Any

import numpy as np
from numpy.typing import NDArray

from galewatch.native import sources


def _load() -> ctypes.CDLL:
    path = sources.FOLDER / sources.LIBRARY
    if path.exists():
        library = ctypes.CDLL(str(path))
        if ctypes.c_uint32.in_dll(library, "sources_checksum").value == sources.checksum():
            return library
    raise ImportError(f"{path} is missing, or older than its C sources: run `pip install` on Galewatch again")


_library = _load()


def kernel(name: str, *arguments: type[Any], brief: bool = False) -> Callable[..., int]:
    """A function that returns `int64_t`. Other threads run meanwhile, unless it is too `brief` to be worth
    queueing for the interpreter afterwards."""
    prototype = ctypes.PYFUNCTYPE if brief else ctypes.CFUNCTYPE
    return prototype(c_int64, *arguments)((name, _library))


def address(array: NDArray[Any], dtype: type[np.generic], size: int) -> int:
    """Of an array that has at least `size` items. The caller keeps the array alive."""
    if array.dtype != dtype or array.size < size or not (array.flags.c_contiguous and array.flags.aligned):
        raise TypeError(f"expected {size} contiguous {dtype.__name__}, and got {array.size} {array.dtype}")
    return array.ctypes.data
