"""Loads the compiled library, and passes it arrays."""

import ctypes
from collections.abc import Callable
from ctypes import c_int64
from typing import Any

import numpy as np
from numpy.typing import NDArray

from galewatch.native import sources

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]
Columns = tuple[Integers, Integers, Floats, Floats]
"""Samples' positions, series, times and values."""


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


def function_address(name: str) -> int:
    """For a kernel that another one calls through a pointer."""
    return ctypes.cast(getattr(_library, name), ctypes.c_void_p).value or 0


def constants(name: str, count: int) -> list[int]:
    return list((c_int64 * count).in_dll(_library, name))


def address(array: NDArray[Any], dtype: type[np.generic], size: int) -> int:
    """Of an array that has at least `size` items. The caller keeps the array alive."""
    flags = array.flags
    if array.dtype != dtype or array.size < size or not (flags.c_contiguous and flags.aligned):
        raise TypeError(f"expected {size} contiguous {dtype.__name__}, and got {array.size} {array.dtype}")
    if flags.writeable and array.size:  # This way is three times as quick.
        return ctypes.addressof(ctypes.c_char.from_buffer(array))  # type: ignore[arg-type]
    return array.ctypes.data


def addresses(columns: Columns) -> list[int]:
    dtypes: tuple[type[np.generic], ...] = np.int64, np.int64, np.float64, np.float64
    return [address(column, dtype, len(columns[0])) for column, dtype in zip(columns, dtypes, strict=True)]


def new_columns(count: int) -> Columns:
    """In one block, which the allocator keeps for the next instead of asking the kernel for fresh pages."""
    block = np.empty((4, count), np.int64)
    return block[0], block[1], block[2].view(np.float64), block[3].view(np.float64)
