//! An event's `home`: an argument whose key any node can find in a call, with none of the application's code.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::ext::IdentExt;
use syn::{Error, Expr, Ident, Member, Result};

use crate::method::{Argument, Method};

/// Refuses a `home` that is no plain argument.
pub(crate) fn check(method: &Method) -> Result<()> {
    let Some(home) = method.event().and_then(|event| event.home.as_ref()) else { return Ok(()) };
    let message = match named(method, home) {
        Some((argument, _)) if argument.optional => {
            "every call must name its `home`, so that argument has no `#[default]`"
        }
        Some(_) => return Ok(()),
        None => {
            "a `home` is an `Address` argument, as in `home = from`, or a member of the `#[args]` struct, as in \
             `home = args.from`. If this event has been deployed, give it a new name along with the new argument"
        }
    };
    Err(Error::new_spanned(home, message))
}

/// The statement that tells the stored schema the key of a `home` that is a member of the `#[args]` struct.
pub(crate) fn key_of_member(method: &Method) -> Option<TokenStream> {
    let (argument, member) = named(method, method.event()?.home.as_ref()?)?;
    let (ty, name) = (method.checked_type(argument), member?.unraw().to_string());
    let key = quote_spanned!(member?.span()=> {
        const __KEY: &str = match ::loom::generated::home_key(<#ty as ::loom::generated::StoredNames>::PLAIN, #name) {
            ::std::result::Result::Ok(key) => key,
            ::std::result::Result::Err(mistake) => ::std::panic!("{}", mistake),
        };
        __KEY
    });
    Some(quote!(__methods.has_home_at(#key);))
}

/// The argument that `home` names, and its member if that is the `#[args]` struct.
fn named<'a>(method: &'a Method, home: &'a Expr) -> Option<(&'a Argument, Option<&'a Ident>)> {
    let (start, member) = match home {
        Expr::Field(field) => {
            let Member::Named(member) = &field.member else { return None };
            (&*field.base, Some(member))
        }
        other => (other, None),
    };
    let Expr::Path(start) = start else { return None };
    let argument = method.arguments().find(|argument| start.path.is_ident(&argument.ident))?;
    (member.is_some() == method.whole().is_some()).then_some((argument, member))
}
