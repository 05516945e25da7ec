#!/usr/bin/env python3
"""Build the real-embedding benchmark data set from the text of Debian packages.

Passages of up to 24 words are deduplicated, shuffled, split into points, tuning queries and
reporting queries, and embedded with all-MiniLM-L6-v2. Each output is an .fbin file: the row count
and the dimension as little-endian u32, then the rows as little-endian f32, at unit length.

Requires Debian 12 (for `apt-get download`) and the packages in requirements.txt.
"""

import argparse
import gzip
import random
import re
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import numpy.typing as npt
import onnxruntime  # type: ignore[import-untyped]
from huggingface_hub import hf_hub_download
from tokenizers import Tokenizer  # type: ignore[import-untyped]

MODEL_NAME = "Xenova/all-MiniLM-L6-v2"
DIMENSION = 384
MAX_PASSAGE_WORDS = 24
MIN_PASSAGE_WORDS = 2
MAX_TOKEN_COUNT = 64
BATCH_SIZE = 32
SHUFFLE_SEED = 1

ANNOTATION_PATTERN = re.compile(r"\[[^\]]*\]|\{[^}]*\}|\([^)]*\)|<[^>]*>")
WORD_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9'_-]*[.,;:?!]?")

Matrix = npt.NDArray[np.float32]


def read_lines(path: Path, encoding: str = "utf-8") -> list[str]:
    return path.read_text(encoding, errors="replace").splitlines()


def read_dictd_texts(package_root: Path) -> Iterator[str]:
    for path in sorted(package_root.rglob("*.dict.dz")):
        content = gzip.decompress(path.read_bytes()).decode(errors="replace")
        for paragraph in content.split("\n\n"):
            # Brackets hold etymologies and source tags; backslashes hold pronunciations.
            yield re.sub(r"\[[^\]]*\]|\\[^\\]*\\", " ", paragraph)


def read_translation_texts(package_root: Path) -> Iterator[str]:
    for line in read_lines(package_root / "usr/share/trans/de-en"):
        yield ANNOTATION_PATTERN.sub(" ", line.partition(" :: ")[2])


def read_edict_texts(package_root: Path) -> Iterator[str]:
    for line in read_lines(package_root / "usr/share/edict/edict", "euc_jp"):
        yield ANNOTATION_PATTERN.sub(" ", line.partition("/")[2]).replace("/", "; ")


def read_wordnet_texts(package_root: Path) -> Iterator[str]:
    for path in sorted(package_root.glob("usr/share/wordnet/data.*")):
        for line in read_lines(path):
            synset, separator, gloss = line.partition(" | ")
            if separator:
                yield f"{synset.split()[4].replace('_', ' ')}: {gloss}"


def read_sphinx_texts(package_root: Path) -> Iterator[str]:
    for path in sorted(package_root.rglob("*.rst.txt")):
        if "translations" in path.parts:
            continue
        for paragraph in path.read_text("utf-8", errors="replace").split("\n\n"):
            # Tables and directives start with other characters.
            if paragraph.lstrip(" \t\n*-")[:1].isalpha():
                yield paragraph


def read_fortune_texts(package_root: Path) -> Iterator[str]:
    for path in sorted(package_root.glob("usr/share/games/fortunes/*.u8")):
        yield from path.read_text("utf-8", errors="replace").split("\n%\n")


READERS_BY_PACKAGE: dict[str, Callable[[Path], Iterator[str]]] = {
    "dict-foldoc": read_dictd_texts,
    "dict-gcide": read_dictd_texts,
    "edict": read_edict_texts,
    "fortunes": read_fortune_texts,
    "linux-doc-6.1": read_sphinx_texts,
    "python3.11-doc": read_sphinx_texts,
    "trans-de-en": read_translation_texts,
    "wordnet-base": read_wordnet_texts,
}


def extract_package(package_name: str, directory: Path) -> None:
    subprocess.run(["apt-get", "-qq", "download", package_name], cwd=directory, check=True)
    (archive,) = directory.glob("*.deb")
    subprocess.run(["dpkg-deb", "--extract", archive, directory], check=True)


def split_passages(text: str) -> Iterator[str]:
    words = WORD_PATTERN.findall(text)
    for start in range(0, len(words) - MIN_PASSAGE_WORDS + 1, MAX_PASSAGE_WORDS):
        yield " ".join(words[start : start + MAX_PASSAGE_WORDS])


def collect_passages() -> list[str]:
    """Return shuffled passages that differ in more than case, digits and punctuation."""
    passages_by_key: dict[str, str] = {}
    for package_name, read_texts in READERS_BY_PACKAGE.items():
        previous_count = len(passages_by_key)
        with tempfile.TemporaryDirectory() as directory:
            extract_package(package_name, Path(directory))
            for text in read_texts(Path(directory)):
                for passage in split_passages(text):
                    passages_by_key.setdefault(re.sub("[^a-z]", "", passage.lower()), passage)
        print(f"{package_name}: {len(passages_by_key) - previous_count} passages", flush=True)
    passages = list(passages_by_key.values())
    random.Random(SHUFFLE_SEED).shuffle(passages)
    return passages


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


if __name__ == "__main__":
    main()
