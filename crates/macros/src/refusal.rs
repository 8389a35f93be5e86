//! `#[loom::refusal]`: each variant's code, its message, and the fields that clients get.

use heck::ToSnakeCase;
use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::ext::IdentExt;
use syn::spanned::Spanned;
use syn::{Error, Field, Ident, ItemEnum, Result, Variant};

pub(crate) fn expand(mut item: ItemEnum) -> Result<TokenStream> {
    let name = item.ident.clone();
    let codes: Vec<String> = item.variants.iter().map(|variant| variant.ident.to_string().to_snake_case()).collect();
    let visible = Vec::from_iter(item.variants.iter().flat_map(|variant| visible_fields(&name, variant)));
    let arms = item.variants.iter_mut().zip(&codes).map(|(variant, code)| arm(variant, code));
    let arms = arms.collect::<Result<Vec<_>>>()?;
    let item = crate::data::data(item.into(), &[]);
    Ok(quote! {
        #item

        impl ::loom::Refuse for #name {
            const CODES: &[&str] = &[#(#codes),*];
            const VISIBLE: &[(&str, ::loom::generated::FindFlaws)] = &[#(#visible),*];

            #[allow(unused_imports, unused_variables, clippy::useless_format)]
            fn rejection(&self) -> ::loom::Rejection {
                use ::loom::generated::PartlyQuoted as _;
                match self { #(#arms,)* }
            }
        }
    })
}

/// The entries of `Refuse::VISIBLE`. A field that is only quoted is sent only if it is a number or a text.
fn visible_fields(refusal: &Ident, variant: &Variant) -> Vec<TokenStream> {
    let is_visible = |field: &&Field| field.attrs.iter().any(|attribute| attribute.path().is_ident("visible"));
    let entry = |Field { ident, ty, .. }: &Field| {
        let place = format!("{refusal}::{}.{}", variant.ident, ident.as_ref()?.unraw());
        Some(quote_spanned!(ty.span()=> (#place, ::loom::generated::flaws::<#ty>)))
    };
    variant.fields.iter().filter(is_visible).filter_map(entry).collect()
}

fn arm(variant: &mut Variant, code: &str) -> Result<TokenStream> {
    let message = Some(crate::description(&variant.attrs)).filter(|text| !text.is_empty());
    let message = message.unwrap_or_else(|| code.replace('_', " "));
    let sent = variant.fields.iter_mut().filter_map(|field| sent(field, &message).transpose());
    let sent = sent.collect::<Result<Vec<_>>>()?;
    let (name, fields) = (&variant.ident, variant.fields.iter().filter_map(|field| field.ident.as_ref()));
    Ok(quote! {
        Self::#name { #(#fields,)* .. } => ::loom::generated::rejection(#code, ::std::format!(#message), [#(#sent),*])
    })
}

/// The field's name and its JSON, if it is `#[visible]` or the message quotes it with no format of its own.
fn sent(field: &mut Field, message: &str) -> Result<Option<TokenStream>> {
    let marks = Vec::from_iter(field.attrs.extract_if(.., |attribute| attribute.path().is_ident("visible")));
    marks.iter().try_for_each(|mark| mark.meta.require_path_only().map(drop))?;
    let mark = marks.first();
    let Some(ident) = &field.ident else {
        return mark.map_or(Ok(None), |mark| Err(Error::new_spanned(mark, "clients get only fields that have names")));
    };
    let name = ident.unraw().to_string();
    if mark.is_some() {
        return Ok(Some(quote!((#name, ::loom::generated::public_json(#ident)))));
    }
    let is_quoted = message.replace("{{", " ").contains(&format!("{{{name}}}"));
    Ok(is_quoted.then(|| quote!((#name, ::loom::generated::Quoted(#ident).json()))))
}
