"""Reads the output of the index examples' `--export` option from stdin."""

import sys

import numpy as np
from numpy.typing import NDArray

Matrix = NDArray[np.float32]


def read_vectors(vector_count: int, dimension: int) -> Matrix:
    values = np.frombuffer(sys.stdin.buffer.read(4 * vector_count * dimension), dtype=np.float32)
    return values.reshape(vector_count, dimension)
