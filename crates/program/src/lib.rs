//! The array language: compiler, cleartext evaluator and share machine.
