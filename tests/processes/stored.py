"""Finds the values in a node's packs by their keys, so that a test can damage one."""

import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from consortium import Node

PAGE, LEAF = 4096, 1
EXTENT = struct.Struct("<3Q")


class Value(NamedTuple):
    key: str
    pack: Path
    offset: int
    length: int

    def is_there(self) -> bool:
        """Whether its checksum is, as an erased value leaves zeros."""
        if not self.pack.exists() or self.offset + self.length > self.pack.stat().st_size:
            return False
        with self.pack.open("rb") as file:
            file.seek(self.offset + self.length)
            return any(file.read(8))

    def damage(self) -> None:
        with self.pack.open("r+b") as file:
            file.seek(at := self.offset + self.length // 2)
            byte = file.read(1)[0]
            file.seek(at)
            file.write(bytes([byte ^ 1]))


def extents(index: Path) -> Iterator[Value]:
    """What the index's leaves say, also those of earlier commits."""
    data = index.read_bytes()
    for page in (data[at : at + PAGE] for at in range(PAGE, len(data), PAGE)):
        (count,) = struct.unpack_from("<H", page, 2)
        if page[0] != LEAF or not 0 < count < PAGE // (4 + EXTENT.size):
            continue
        ends = struct.unpack_from(f"<{count}I", page, 4)
        spans = list(zip((4 + 4 * count, *ends), ends, strict=False))
        if any(start >= end for start, end in spans) or ends[-1] + EXTENT.size * count > PAGE:
            continue
        for number, (start, end) in enumerate(spans):
            pack, offset, length = EXTENT.unpack_from(page, ends[-1] + EXTENT.size * number)
            if page[start:end].isascii() and offset % PAGE == 0:
                key = page[start:end].decode()
                yield Value(key, index.with_name(f"{pack}.pack"), offset, length)


def values(node: Node, part: str = "") -> list[Value]:
    """The packed values whose keys have this part."""
    found = (it for index in (node.folder / "data").rglob("index") for it in extents(index))
    return sorted(value for value in set(found) if part in value.key and value.is_there())
