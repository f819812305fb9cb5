//! A party's data folder.
