//! `#[loom::data]` and `#[loom::refusal]`, which spare an application from depending on serde and schemars itself.

use heck::ToSnakeCase;
use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use syn::{DeriveInput, ItemEnum};

pub(crate) fn data(item: &DeriveInput) -> TokenStream {
    with_derives(item)
}

fn with_derives(item: &impl ToTokens) -> TokenStream {
    quote! {
        #[derive(Clone, Debug, PartialEq, ::loom::serde::Serialize, ::loom::serde::Deserialize)]
        #[derive(::loom::schemars::JsonSchema)]
        #[serde(crate = "::loom::serde")]
        #[schemars(crate = "::loom::schemars")]
        #item
    }
}

pub(crate) fn refusal(item: &ItemEnum) -> TokenStream {
    let name = &item.ident;
    let codes: Vec<String> = item.variants.iter().map(|variant| variant.ident.to_string().to_snake_case()).collect();
    let arms = item.variants.iter().zip(&codes).map(|(variant, code)| {
        let message = Some(crate::description(&variant.attrs)).filter(|text| !text.is_empty());
        let message = message.unwrap_or_else(|| code.replace('_', " "));
        let fields = variant.fields.iter().filter_map(|field| field.ident.as_ref());
        let variant = &variant.ident;
        quote!(Self::#variant { #(#fields,)* .. } => ::loom::Rejection::new(#code, ::std::format!(#message)))
    });
    let item = with_derives(item);
    quote! {
        #item

        impl ::loom::Refuse for #name {
            const CODES: &[&str] = &[#(#codes),*];

            #[allow(unused_variables, clippy::useless_format)]
            fn rejection(&self) -> ::loom::Rejection {
                match self { #(#arms,)* }
            }
        }
    }
}
