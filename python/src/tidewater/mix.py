"""Anonymous reports, for the program that `tidewater program example reports` prints.

Reading them needs python-flint: `pip install 'tidewater-client[mix]'`.
"""

from __future__ import annotations

import hmac
import io
import json
import math
import operator
import os
import secrets
import tempfile
import unicodedata
from collections.abc import Collection, Sequence
from contextlib import suppress
from pathlib import Path

from ._client import Client
from ._errors import InvalidError
from ._saving import StrPath, sync_folder
from ._values import Submission

__all__ = ["decode", "encode", "read", "submit"]

_PRIME = 2**61 - 1
_WORD_BYTES = 7
_GRAINS = 3
_REPLACEMENT = "\N{REPLACEMENT CHARACTER}"
_CAUSES = {
    "unknown report;": "there are more reports than the program's axis `report` takes",
    "unknown word;": "a report is too long for the program's axis `word`, at seven bytes of UTF-8 "
    "a word",
    "would be left out": "this night's program has no input `salt`, so a bank's receipt would "
    "prove which reports it wrote; all banks must approve `reports` as it now ships",
}


def submit(
    node: Client,
    session: str,
    texts: Sequence[str],
    *,
    seed: StrPath,
    revision: int = 1,
    timeout: float | None = None,
) -> Submission:
    """Files a bank's reports, which may be none, and waits for the receipt.

    The file `seed` is made if need be, and lets the call be repeated. Whoever has it can prove who
    wrote these reports, so give it to `read`, which erases it.
    """
    tables = (io.StringIO(table) for table in encode(texts, session, _seed(Path(seed))))
    try:
        return node.submit(session, *tables, revision=revision, timeout=timeout)
    except InvalidError as refusal:
        # The node speaks of the rows of tables that the caller has never seen.
        for words, cause in _CAUSES.items():
            if words in str(refusal):
                raise InvalidError(cause) from refusal
        raise


def read(
    node: Client, session: str, *, seed: StrPath | None = None, timeout: float | None = None
) -> list[str]:
    """Waits for a session's result, erases the file `seed`, and returns all reports, sorted."""
    result = node.result(session, timeout=timeout)
    if seed is not None:
        with suppress(FileNotFoundError), Path(seed).open("r+b") as file:
            file.write(bytes(os.fstat(file.fileno()).st_size))
            file.flush()
            os.fsync(file.fileno())
            Path(seed).unlink()
    tags, words = (
        [int(row["sum"] or 0) for row in result[name].rows] for name in ("tags", "words")
    )
    return decode(tags, words)


def encode(texts: Sequence[str], session: str, seed: bytes) -> tuple[str, str, str]:
    """The three CSV tables of a book: the reports' tags, their words, and the salt that hides it.

    The seed must be random, secret, and used for this session only.
    """
    # An iterator would be empty when the call is repeated, and no report is a usual book here.
    is_list = isinstance(texts, Collection) and not isinstance(texts, str)
    if not is_list or not all(texts) or any("\0" in text for text in texts):
        raise InvalidError("give a list of reports, none of which is empty or holds a NUL")
    tags, words = ["report,tag\n"], ["report,word,text\n"]
    for place, text in enumerate(texts):
        tags.append(f"{place},{_draw(seed, session, place, text)}\n")
        content = text.encode()
        for word, start in enumerate(range(0, len(content), _WORD_BYTES)):
            number = int.from_bytes(content[start : start + _WORD_BYTES], "little")
            words.append(f"{place},{word},{number}\n")
    salt = (f"{grain},{_draw(seed, session, grain)}\n" for grain in range(_GRAINS))
    return "".join(tags), "".join(words), "".join(["grain,salt\n", *salt])


def decode(tags: Sequence[int], words: Sequence[int]) -> list[str]:
    """The reports, sorted, from the columns `sum` of the result's tables `tags` and `words`.

    A tag that came twice loses its own reports, and no others. What is not printable text becomes
    U+FFFD, since a report may be anyone's.
    """
    from flint import fmpz_mod_poly_ctx, nmod_poly

    # Newton's identities give the product of all (1 - tag * z).
    product = [1]
    for k in range(1, len(tags) + 1):
        product.append(
            -sum(map(operator.mul, reversed(product), tags)) * pow(k, -1, _PRIME) % _PRIME
        )
    polynomial = fmpz_mod_poly_ctx(_PRIME)([*product])
    # Its roots are the inverses of the tags. This type finds them without factoring it whole.
    roots = [(int(root), times) for root, times in polynomial.roots()]
    if sum(times for _, times in roots) != polynomial.degree():
        raise InvalidError("there are more reports than sums; make the axes low and high longer")
    factors = (nmod_poly([-root, 1], _PRIME) for root, _ in roots)
    distinct = math.prod(factors, start=nmod_poly([1], _PRIME))
    slope = distinct.derivative()

    def numerator(start: int) -> nmod_poly:
        series = nmod_poly(list(words[start : start + len(tags)]), _PRIME)
        return nmod_poly((series * distinct).coeffs()[: len(roots)], _PRIME)

    # One word's sums are a series with a pole for each tag, and the residue there is that word.
    tops = [numerator(start) for start in range(0, len(words), len(tags))]
    once = [(root, -1 / slope(root)) for root, times in roots if times == 1]
    texts = (_text([int(top(root) * scale) for top in tops]) for root, scale in once)
    return sorted(filter(None, texts))


def _draw(seed: bytes, *purpose: str | int) -> int:
    """A number other than zero, which nobody can foresee without the seed."""
    mac = hmac.digest(seed, json.dumps(purpose).encode(), "sha256")
    return 1 + int.from_bytes(mac) % (_PRIME - 1)


def _text(words: list[int]) -> str:
    def spell(word: int) -> bytes:
        fits = word < 1 << 8 * _WORD_BYTES
        return word.to_bytes(_WORD_BYTES, "little") if fits else _REPLACEMENT.encode()

    def shown(character: str) -> str:
        # Joiners belong to some scripts' spelling. Other such marks can disguise what is shown.
        is_control = unicodedata.category(character) in ("Cc", "Cf")
        return _REPLACEMENT if is_control and character not in "\n\t\u200c\u200d" else character

    text = b"".join(map(spell, words)).rstrip(b"\0").decode(errors="replace")
    return "".join(map(shown, text.replace("\r\n", "\n")))


def _seed(path: Path) -> bytes:
    """Two first calls may each draw one. Only one gets the name, and both then read that."""
    with tempfile.NamedTemporaryFile(dir=path.parent) as draft, suppress(FileExistsError):
        draft.write(secrets.token_bytes(32))
        draft.flush()
        os.fsync(draft.fileno())
        os.link(draft.name, path)
    sync_folder(path.parent)
    seed = path.read_bytes()
    if len(seed) != 32 or not any(seed):
        raise InvalidError(f"{path} is no seed; name a file that does not exist yet")
    return seed
