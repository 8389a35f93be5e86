//! What a context's own methods call when they name a marked one.
//!
//! Loom undoes a method that returns an error, and keeps a read-only one from writing. But it does not see a call such as `self.order(..)`.
//! So the author's body moves to a hidden method, which Loom calls, and one with the author's name takes its place.

use proc_macro2::TokenStream;
use quote::{format_ident, quote, quote_spanned};
use syn::ext::IdentExt;
use syn::spanned::Spanned;
use syn::{FnArg, Ident, ImplItemFn, Pat, ReturnType, parse_quote};

use crate::method::Method;

/// The attributes that are for a method's callers, or its signature.
const SHARED: [&str; 5] = ["allow", "cfg", "deprecated", "doc", "must_use"];

/// Renames `function`, and returns the method that stands in for it. None if a plain call does all that its mark promises.
pub(crate) fn stand_in(function: &mut ImplItemFn, method: &mut Method) -> Option<ImplItemFn> {
    let mut signature = function.sig.clone();
    let call = match &function.sig.output {
        // It has nothing to undo.
        _ if method.is_read_only() => quote!(::loom::generated::read_own),
        ReturnType::Type(_, ty) => quote_spanned!(ty.span()=> ::loom::generated::Returns::<#ty>::call_own),
        ReturnType::Default => return None,
    };
    let values = Vec::from_iter(signature.inputs.iter_mut().enumerate().map(name_plainly));
    // Without either, it has nothing to change.
    let scope = match (method.place_of_cx(), signature.receiver()) {
        (Some(place), receiver) => {
            let cx = &values[place + usize::from(receiver.is_some())];
            quote!(::std::option::Option::Some(::loom::generated::scope_of(#cx)))
        }
        (None, Some(receiver)) => {
            let this = receiver.self_token;
            quote!(#this.__scope())
        }
        (None, None) => return None,
    };
    let body = format_ident!("__plain_{}", method.ident.unraw(), span = method.ident.span());
    let shared = function.attrs.iter().filter(|attribute| SHARED.iter().any(|name| attribute.path().is_ident(name)));
    let visibility = &function.vis;
    signature.constness = None;
    let stand_in = parse_quote! {
        #(#shared)*
        #[allow(dead_code, clippy::all, clippy::pedantic, clippy::nursery)]
        #[inline]
        #visibility #signature {
            #[allow(unused_imports)]
            use ::loom::generated::Plain as _;
            #call(#scope, move || Self::#body(#(#values),*))
        }
    };
    function.attrs.push(parse_quote!(#[doc(hidden)]));
    function.attrs.push(parse_quote!(#[allow(non_snake_case)]));
    function.sig.ident = body.clone();
    method.body = body;
    Some(stand_in)
}

/// Leaves a parameter only a name, and returns that.
fn name_plainly((place, input): (usize, &mut FnArg)) -> TokenStream {
    let typed = match input {
        FnArg::Receiver(receiver) => {
            let this = receiver.self_token;
            return quote!(#this);
        }
        FnArg::Typed(typed) => typed,
    };
    let name: Ident = match &*typed.pat {
        Pat::Ident(pattern) => pattern.ident.clone(),
        _ => format_ident!("__given_{place}"),
    };
    typed.attrs.clear();
    *typed.pat = parse_quote!(#name);
    quote!(#name)
}
