# A private output of the second release could be unpadded wrongly, every time

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** With an input `integer in 0 .. 2305843009213693950`, a bank that fetched the result after the upgrade read a random number.

**Cause.** The reader of the second release's pads guessed the type `field` from those bounds.

**Fix.** `Declarations` says whether an input has that type, and both the compiler and the reader use it.

**Test.** `an_integer_with_the_bounds_of_a_field_element_has_the_pads_of_an_integer`.
