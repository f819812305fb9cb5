//! The names of sessions and tokens.

/// Names go into URLs and file names as they are.
pub fn is_plain_name(name: &str) -> bool {
    let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    plain && name.len() <= 64 && name.starts_with(|first: char| first.is_ascii_alphanumeric())
}

/// Says what a session's name must be, unless this is one.
pub fn check_name(name: &str) -> Result<(), String> {
    if is_plain_name(name) {
        return Ok(());
    }
    Err("a session's name is 1 to 64 letters, digits, dots, dashes and underscores, and starts \
         with a letter or digit"
        .to_owned())
}
