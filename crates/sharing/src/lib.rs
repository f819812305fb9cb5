//! Verifiable dealing, dispersal, robust opening and degree reduction.
