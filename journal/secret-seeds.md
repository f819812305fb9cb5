# Tests that see secrecy

## The problem

A review by a model planted 23 faults that break privacy or soundness and leave every result right. The tests missed 8.
Most were seeds: a constant in place of fresh entropy changes nothing that a night's result shows.

## Choice

- `Seed` can be made only from `Entropy`, and only a driver makes that. The fault that gave the decoder a public seed no longer compiles.
- Each other seed has a test that runs the step twice with other entropy, and compares what leaves the party.
- A step that was prepared for other inputs, and a repair that is sent without its mask, each have a test of their own.

With all 23 planted again in turn, 22 fail a test and one does not compile.

## What is left

`Seed::expose` gives the bytes to `sharing`, which takes plain arrays. A caller there can still pass a constant, which only the tests catch.
