//! Misbehaviour for the lab and the simulator, wrapped around an honest party.
