# A pause in every layer adds 44% to the time after the cut-off

**Still open.** `test_a_pause_in_every_layer_adds_little` shows it, and is expected to fail. It measures time, so it may also pass.

- **Found by** the lab's `wan-pauses`, among 25 banks.
- **How it showed.** 40 layers took 19.1 s in place of 13.3.
- **Cause, in part, by arithmetic.** A layer takes a third of a second and a pause 2 s, so about five banks are paused at once. While those are near ones, a hop waits for the 22nd nearest sender and not the 17th: 356 ms in place of 283, or 26% more. The rest is not traced. Among 13 banks the same pauses doubled the time in one run, as more than t are then paused at once.
- **Why it stays.** It costs only time. We made no attempt.
