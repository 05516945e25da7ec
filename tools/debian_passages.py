"""Extracts distinct English passages from the dictionaries and manuals in Debian packages."""

import gzip
import random
import re
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

MAX_PASSAGE_WORDS = 24
MIN_PASSAGE_WORDS = 2
SHUFFLE_SEED = 1

ANNOTATION_PATTERN = re.compile(r"\[[^\]]*\]|\{[^}]*\}|\([^)]*\)|<[^>]*>")
WORD_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9'_-]*[.,;:?!]?")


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
