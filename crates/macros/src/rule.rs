//! The expressions of `allow`, `subscribe`, `mirror` and `findable`, which are worked out before any state is at hand.

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::parse::ParseStream;
use syn::{Error, Expr, parse_quote};

/// Reads a rule. One that uses `self` is replaced with an error, so that the rest of its item still compiles.
pub(crate) fn parse(input: ParseStream) -> syn::Result<Expr> {
    let rule: Expr = input.parse()?;
    let Some(receiver) = find_self(rule.to_token_stream()) else { return Ok(rule) };
    let message = "a rule sees no state, so it has no `self`: it is decided from the call alone, before the context \
                   is reached. To decide by state, look at `cx.caller()` in a handler, and refuse there";
    let error = Error::new_spanned(receiver, message).into_compile_error();
    Ok(parse_quote!({ #error }))
}

/// The text by which other builds know a rule. Without one, no player is let in.
pub(crate) fn source(rule: Option<&Expr>) -> String {
    rule.map_or("false".to_owned(), |rule| rule.to_token_stream().to_string())
}

/// The first `self` that is a value, and not the start of a path.
fn find_self(code: TokenStream) -> Option<TokenTree> {
    let mut tokens = code.into_iter().peekable();
    while let Some(token) = tokens.next() {
        let starts_path = matches!(tokens.peek(), Some(TokenTree::Punct(next)) if next.as_char() == ':');
        match &token {
            TokenTree::Ident(ident) if ident == "self" && !starts_path => return Some(token),
            TokenTree::Group(group) if let Some(found) = find_self(group.stream()) => return Some(found),
            _ => {}
        }
    }
    None
}

/// Reads a `guard`, which is worked out at the context. Its `self` becomes `__self`. An `earlier` one must hold too.
pub(crate) fn parse_guard(earlier: Option<TokenStream>, input: ParseStream) -> syn::Result<TokenStream> {
    let guard = rename_self(input.parse::<Expr>()?.into_token_stream());
    Ok(earlier.map(|earlier| quote!((#earlier) && (#guard))).unwrap_or(guard))
}

fn rename_self(code: TokenStream) -> TokenStream {
    let mut tokens = code.into_iter().peekable();
    let next = || {
        let token = tokens.next()?;
        let starts_path = matches!(tokens.peek(), Some(TokenTree::Punct(next)) if next.as_char() == ':');
        Some(match token {
            TokenTree::Ident(ident) if ident == "self" && !starts_path => quote::format_ident!("__self").into(),
            TokenTree::Group(group) => {
                let mut renamed = proc_macro2::Group::new(group.delimiter(), rename_self(group.stream()));
                renamed.set_span(group.span());
                renamed.into()
            }
            other => other,
        })
    };
    std::iter::from_fn(next).collect()
}
