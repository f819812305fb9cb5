#!/usr/bin/env python3
"""Searches every order of events for a night with both a result and an abandonment.

It models the rules of `crates/protocol/src/results/ahead.rs`, and not their code or their progress.
The adversary gives a warrant to anybody at any time, and no vote that names an outcome is ever
ordered. Liars sign, vote to abandon and answer every poll. A restored member is a fault until its
poll ends, and so is, for that poll, a peer that answered while it was such a fault.

Each rule is also left out in turn, which must give two verdicts. Run it when the rules change.
"""

from collections.abc import Iterator
from typing import NamedTuple

RULES = [
    "a start is followed by a poll",
    "a poll needs a quorum",
    "an answer stops signing",
    "a start stops signing",
    "a vote to abandon stops signing",
    "a warrant stops votes to abandon",
    "a warrant stops answers",
    "the warrant is saved",
    "the poller keeps the warrant",
    "a poll stops votes to abandon",
]


class Member(NamedTuple):
    warrant: bool = False
    may_sign: bool = True
    signed: bool = False
    abandoned: bool = False
    # Which of the faults it is while it polls, or -1.
    polling: int = -1
    # A bit for each of those whose poll it has answered.
    answered: int = 0


# The honest members, and for each poll how many of its answers came from faults.
State = tuple[tuple[Member, ...], tuple[int, ...]]


def put(values: tuple, at: int, value: object) -> tuple:
    return (*values[:at], value, *values[at + 1 :])


def own_moves(me: Member, free_slots: list[int], without: str) -> Iterator[Member]:
    fresh = without == "a start stops signing"
    yield me._replace(warrant=True)
    if me.warrant and me.may_sign:
        yield me._replace(signed=True)
    has_polled = me.polling < 0 or without == "a poll stops votes to abandon"
    if has_polled and (not me.warrant or without == "a warrant stops votes to abandon"):
        may_sign = me.may_sign and without == "a vote to abandon stops signing"
        yield me._replace(abandoned=True, may_sign=may_sign)
    # A plain restart. Its poll could only help, so that is left out.
    yield me._replace(may_sign=fresh, warrant=me.warrant and without != "the warrant is saved")
    for slot in free_slots if me.polling < 0 else []:
        yield me._replace(warrant=False, may_sign=fresh, polling=slot)


def poll_moves(state: State, at: int, liars: int, without: str) -> Iterator[State]:
    members, doubts = state
    me, n = members[at], len(members) + liars
    slot, t = me.polling, (n - 1) // 3
    heard = 1 + liars + sum(peer.answered >> slot & 1 for peer in members)
    if (
        heard >= n - t - (without == "a poll needs a quorum")
        or me.warrant
        or without == "a start is followed by a poll"
    ):
        rest = tuple(peer._replace(answered=peer.answered & ~(1 << slot)) for peer in members)
        warrant = me.warrant and without != "the poller keeps the warrant"
        yield put(rest, at, rest[at]._replace(polling=-1, warrant=warrant)), put(doubts, slot, 0)
    for place, peer in enumerate(members):
        faults = doubts[slot] + (peer.polling >= 0)
        answers = not peer.warrant or without == "a warrant stops answers"
        if place != at and answers and not peer.answered >> slot & 1 and liars + 1 + faults <= t:
            may_sign = peer.may_sign and without == "an answer stops signing"
            after = peer._replace(answered=peer.answered | 1 << slot, may_sign=may_sign)
            yield put(members, place, after), put(doubts, slot, faults)


def moves(state: State, liars: int, without: str) -> Iterator[State]:
    members, doubts = state
    free_slots = [slot for slot in range(len(doubts)) if all(m.polling != slot for m in members)]
    for at, me in enumerate(members):
        for after in own_moves(me, free_slots, without):
            yield put(members, at, after), doubts
        if me.polling >= 0:
            yield from poll_moves(state, at, liars, without)


def safe_states(n: int, liars: int, without: str = "") -> int | None:
    """How many states there are, unless one has two verdicts."""
    t = (n - 1) // 3
    start = ((Member(),) * (n - liars), (0,) * (t - liars))
    seen, todo = {start}, [start]
    for state in todo:
        signed = sum(member.signed for member in state[0])
        abandoned = sum(member.abandoned for member in state[0])
        if liars + min(signed, abandoned) >= n - t:
            return None
        for members, doubts in moves(state, liars, without):
            if (after := (tuple(sorted(members)), doubts)) not in seen:
                seen.add(after)
                todo.append(after)
    return len(seen)


def main() -> None:
    for rule in RULES:
        assert safe_states(4, 0, rule) is None, f"the rule that {rule} is needless"
        print(f"4 members get two verdicts without the rule that {rule}", flush=True)
    for n, liars in (4, 0), (4, 1), (5, 0), (5, 1), (7, 2), (7, 1):
        states = safe_states(n, liars)
        assert states, f"{n} members with {liars} liars get two verdicts"
        print(f"{n} members with {liars} liars are safe in {states:,} states", flush=True)


if __name__ == "__main__":
    main()
