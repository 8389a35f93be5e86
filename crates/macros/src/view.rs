//! `#[visible]`, `#[viewers]` and `#[groups]` on a context's fields.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote, quote_spanned};
use syn::ext::IdentExt;
use syn::spanned::Spanned;
use syn::{Attribute, Error, Expr, ItemStruct, Meta, Result};

use crate::without_self;

/// Takes the marks off the struct's fields, and returns the statements that tell a `builder` of them.
pub(crate) fn take_marks(item: &mut ItemStruct, is_root: bool) -> Result<TokenStream> {
    let (mut statements, mut taken) = (TokenStream::new(), Vec::new());
    // With a field's span, this would not be found where a `macro_rules!` writes the struct.
    let builder = quote!(builder);
    for field in &mut item.fields {
        let is_mark =
            |attribute: &mut Attribute| ["visible", "viewers", "groups"].iter().any(|it| attribute.path().is_ident(it));
        let marks: Vec<Attribute> = field.attrs.extract_if(.., is_mark).collect();
        let Some(name) = field.ident.as_ref().map(|name| name.unraw().to_string()) else { continue };
        let (ty, conditions) = (without_self(&field.ty, &item.ident), crate::conditions(&field.attrs));
        for mark in marks {
            if is_root && mark.path().is_ident("groups") {
                let message = "`#[groups]` says who sees a context in its owner's view, and the root has no owner: \
                               use `#[viewers]`, or `#[visible(to = FUNCTION)]`";
                return Err(Error::new_spanned(mark, message));
            }
            let is_visible = mark.path().is_ident("visible");
            let slot = (mark.path().get_ident().cloned(), if is_visible { Some(name.clone()) } else { None });
            if taken.contains(&slot) {
                return Err(Error::new_spanned(
                    mark,
                    "a field is visible once, and a context has one `#[viewers]` and one `#[groups]`",
                ));
            }
            taken.push(slot);
            let key = if is_visible { format!("visible.{name}") } else { mark.path().to_token_stream().to_string() };
            let source = format!("{name}: {}", mark.meta.to_token_stream());
            let statement = if is_visible {
                let audience = audience(&mark)?;
                quote_spanned!(ty.span()=> <#ty as ::loom::generated::Visible>::show(#name, #audience, #builder))
            } else {
                let groups = match &mark.meta {
                    Meta::Path(path) if path.is_ident("viewers") => quote!(|_| ::std::vec::Vec::new()),
                    _ => groups(&mark.parse_args()?),
                };
                let method = if mark.path().is_ident("viewers") { quote!(mark_viewers) } else { quote!(mark_groups) };
                quote_spanned!(ty.span()=> <#ty>::#method(#name, #groups, #builder))
            };
            statements.extend(quote!(#conditions { #statement; #builder.note_source(#key, #source); }));
        }
    }
    Ok(statements)
}

fn audience(mark: &Attribute) -> Result<TokenStream> {
    let mut audience = quote!(::loom::generated::Audience::Everybody);
    crate::options::of_mark(mark, |option, meta| {
        if option != "to" {
            return Err(meta.error("write `#[visible]`, or give it `to = target`, `to = all` or `to = FUNCTION`"));
        }
        audience = match meta.value()?.parse()? {
            Expr::Path(word) if word.path.is_ident("target") => quote!(::loom::generated::Audience::Target),
            Expr::Path(word) if word.path.is_ident("all") => quote!(::loom::generated::Audience::All),
            function => {
                let groups = groups(&function);
                quote!(::loom::generated::Audience::Groups(#groups))
            }
        };
        Ok(())
    })?;
    Ok(audience)
}

/// The author's function may return any collection of groups.
fn groups(function: &Expr) -> TokenStream {
    quote_spanned!(function.span()=> |entry| ::std::iter::once(entry).flat_map(#function).collect())
}
