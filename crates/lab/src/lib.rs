//! The lab: whole consortia of real processes under injected faults.
