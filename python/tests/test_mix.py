"""Anonymous reports, against sums that are worked out here."""

import csv
import io
import random

import pytest

from tidewater import InvalidError, mix

PRIME = 2**61 - 1


def summed(books: list[tuple[str, str, str]], sums: int) -> tuple[list[int], list[int]]:
    tags, words = [0] * sums, [0] * 12 * sums
    for book in books:
        own, text, _ = ([*csv.reader(io.StringIO(table))][1:] for table in book)
        for power in range(sums):
            powers = [pow(int(tag), power + 1, PRIME) for _, tag in own]
            tags[power] += sum(powers)
            for place, word, number in text:
                words[int(word) * sums + power] += int(number) * powers[int(place)]
    return [it % PRIME for it in tags], [it % PRIME for it in words]


@pytest.mark.parametrize("count", [0, 1, 11, 12])
def test_every_report_is_read_back(count: int) -> None:
    rng = random.Random(count)
    texts = ["".join(rng.choices('a7 ,"\né銀🌊', k=rng.randint(1, 20))) for _ in range(count)]
    books = [mix.encode(texts[bank::3], "tips", bytes([bank])) for bank in range(3)]
    assert mix.decode(*summed(books, 12)) == sorted(texts)


def test_too_few_sums_are_refused_and_not_misread() -> None:
    with pytest.raises(InvalidError, match="more reports than sums"):
        mix.decode(*summed([mix.encode(list("abcdefghijklm"), "tips", b"seed")], 12))


def test_tags_repeat_only_for_the_same_seed_session_place_and_text() -> None:
    def tags(session: str, seed: bytes, text: str) -> list[str]:
        return [row[2:] for row in mix.encode([text, text], session, seed)[0].splitlines()[1:]]

    first = tags("monday", b"1", "a")
    others = tags("tuesday", b"1", "a") + tags("monday", b"2", "a") + tags("monday", b"1", "b")
    assert first == tags("monday", b"1", "a") and len({*first, *others}) == 8


def test_a_report_cannot_steer_a_terminal() -> None:
    book = mix.encode(["a\x1b[2J\u202eb"], "tips", b"seed")
    assert mix.decode(*summed([book], 2)) == ["a\ufffd[2J\ufffdb"]


def test_reports_from_an_iterator_are_refused_and_not_left_out() -> None:
    with pytest.raises(InvalidError, match="a list of reports"):
        mix.encode(iter(["a"]), "tips", b"seed")  # type: ignore[arg-type]
