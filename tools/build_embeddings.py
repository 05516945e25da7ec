#!/usr/bin/env python3
"""Build the real-embedding benchmark data set from the text of Debian packages.

Passages of up to 24 words are deduplicated, shuffled, split into points, tuning queries and
reporting queries, and embedded with all-MiniLM-L6-v2. Each output is an .fbin file: the row count
and the dimension as little-endian u32, then the rows as little-endian f32, at unit length.

It also writes short queries, misspelled ones, and `categories.fbin`: the centroids of 16 clusters.
The category of a point is its nearest centroid, so a filter on it correlates with the vectors.

Requires Debian 12 (for `apt-get download`) and the packages in requirements.txt.
"""

import argparse
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import numpy.typing as npt
import onnxruntime  # type: ignore[import-untyped]
from debian_passages import collect_passages
from huggingface_hub import hf_hub_download
from short_queries import generate_queries
from tokenizers import Tokenizer  # type: ignore[import-untyped]

MODEL_NAME = "Xenova/all-MiniLM-L6-v2"
DIMENSION = 384
MAX_TOKEN_COUNT = 64
BATCH_SIZE = 32
CATEGORY_COUNT = 16
CATEGORY_ITERATION_COUNT = 20

Matrix = npt.NDArray[np.float32]


def embed_passages(passages: list[str], thread_count: int) -> Matrix:
    """Return one mean-pooled unit vector per passage."""
    tokenizer = Tokenizer.from_file(hf_hub_download(MODEL_NAME, "tokenizer.json"))
    tokenizer.no_padding()
    tokenizer.enable_truncation(MAX_TOKEN_COUNT)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    model_path = hf_hub_download(MODEL_NAME, "onnx/model_quantized.onnx")
    session = onnxruntime.InferenceSession(model_path, options, ["CPUExecutionProvider"])

    # A batch holds passages of one token count, so it needs no padding.
    token_ids = [tokenizer.encode(passage).ids for passage in passages]
    rows_by_token_count: dict[int, list[int]] = defaultdict(list)
    for row, ids in enumerate(token_ids):
        rows_by_token_count[len(ids)].append(row)
    batches = [
        rows[start : start + BATCH_SIZE]
        for rows in rows_by_token_count.values()
        for start in range(0, len(rows), BATCH_SIZE)
    ]
    vectors = np.empty((len(passages), DIMENSION), dtype=np.float32)

    def embed_batch(rows: list[int]) -> None:
        input_ids = np.array([token_ids[row] for row in rows], dtype=np.int64)
        inputs = {
            "input_ids": input_ids,
            "attention_mask": np.ones_like(input_ids),
            "token_type_ids": np.zeros_like(input_ids),
        }
        pooled = session.run(None, inputs)[0].mean(axis=1)
        vectors[rows] = pooled / np.linalg.norm(pooled, axis=1, keepdims=True)

    with ThreadPoolExecutor(thread_count) as executor:
        for batch_index, _ in enumerate(executor.map(embed_batch, batches)):
            if batch_index % 2000 == 0:
                print(f"embedded {batch_index} of {len(batches)} batches", flush=True)
    return vectors


def train_categories(vectors: Matrix) -> Matrix:
    """Return the unit centroids of spherical k-means."""
    centroids = vectors[:CATEGORY_COUNT].copy()
    for _ in range(CATEGORY_ITERATION_COUNT):
        categories = (vectors @ centroids.T).argmax(axis=1)
        # The previous centroid keeps the sum of an empty cluster nonzero.
        np.add.at(centroids, categories, vectors)
        centroids /= np.linalg.norm(centroids, axis=1, keepdims=True)
    return centroids


def write_fbin(path: Path, vectors: Matrix) -> None:
    with path.open("wb") as file:
        np.array(vectors.shape, dtype="<u4").tofile(file)
        vectors.astype("<f4", copy=False).tofile(file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--point-count", type=int, default=1_000_000)
    parser.add_argument("--query-count", type=int, default=10_000, help="rows per query file")
    parser.add_argument("--thread-count", type=int, default=8)
    arguments = parser.parse_args()
    if min(arguments.point_count, arguments.query_count, arguments.thread_count) < 1:
        parser.error("--point-count, --query-count and --thread-count must be at least 1")

    onnxruntime.disable_telemetry_events()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    passages = collect_passages()
    required_count = arguments.point_count + 2 * arguments.query_count
    if len(passages) < required_count:
        parser.error(f"{required_count} passages are required, but {len(passages)} exist")
    vectors = embed_passages(passages[:required_count], arguments.thread_count)
    parts = np.split(vectors, [arguments.query_count, 2 * arguments.query_count])
    for name, part in zip(["queries-tuning", "queries-reporting", "points"], parts, strict=True):
        write_fbin(arguments.output_directory / f"{name}.fbin", part)
    write_fbin(arguments.output_directory / "categories.fbin", train_categories(parts[0]))
    for name, queries in generate_queries(passages[: arguments.query_count]).items():
        query_vectors = embed_passages(queries, arguments.thread_count)
        write_fbin(arguments.output_directory / f"queries-{name}.fbin", query_vectors)


if __name__ == "__main__":
    main()
