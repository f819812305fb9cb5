//! Asynchronous Byzantine ordering with a threshold coin.
