//! The name that stands for a token's subject in paths.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use compact_str::CompactString;
use sha2::{Digest, Sha256};

use crate::is_name;

const HASHED_PREFIX: &str = "sub.";
/// The prefix, and 256 bits in base 64.
const HASHED_LENGTH: usize = HASHED_PREFIX.len() + 43;

/// The name of the context that belongs to a token's subject. Stored paths rely on this never changing.
///
/// A subject that is a name is its own. Any other, such as `auth0|5f7c` or an e-mail address, gets `sub.` and its SHA-256
/// in unpadded, URL-safe base 64. So does a subject that looks like such a name, which could otherwise pose as another.
pub fn name_of_subject(subject: &str) -> CompactString {
    if is_name(subject) && !(subject.len() == HASHED_LENGTH && subject.starts_with(HASHED_PREFIX)) {
        return subject.into();
    }
    [HASHED_PREFIX, &URL_SAFE_NO_PAD.encode(Sha256::digest(subject))].concat().into()
}

/// Whether `name` is the subject's, or is no name and is the subject itself.
#[doc(hidden)]
#[inline]
pub fn stands_for_subject(name: &str, subject: &str) -> bool {
    if name.len() == HASHED_LENGTH && is_name(name) { name_of_subject(subject) == name } else { subject == name }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every client's tests have the same cases.
    #[test]
    fn the_names_are_pinned() {
        for (subject, name) in [
            ("ada", "ada"),
            ("sub.way", "sub.way"),
            ("auth0|5f7c", "sub.Zi3QpZZa-i_EUjkZ92LB_Dn2mo78rO5Uzn1OzsDt_hc"),
            ("ada@example.com", "sub.tfyF5VdV-eDQMKEKtEKbaylEhV-aDWAHf-gyvsvEHXI"),
            ("Zoë", "sub.xqEmmFgvwRBOokEHotcmgUX_Bu-FlwdynQH9BgiX8Gc"),
            ("sub.Zi3QpZZa-i_EUjkZ92LB_Dn2mo78rO5Uzn1OzsDt_hc", "sub.656SVMdmQ-uifD0iokIKVDhVX3n0l0gL2GVqhlpAnXE"),
        ] {
            assert_eq!(name_of_subject(subject), name);
            assert!(is_name(name));
        }
    }
}
