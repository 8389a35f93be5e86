//! Has the schema for clients call each member and variant by the name that is written.
//!
//! That name is always read too, so it alone is right for both results and arguments. `schemars` would take the other.

use proc_macro2::TokenStream;
use quote::quote;
use syn::punctuated::Punctuated;
use syn::{Attribute, Data, DeriveInput, Expr, Meta, MetaList, Token, parse_quote};

pub(super) fn describe_as_written(item: &mut DeriveInput) {
    respell(&mut item.attrs, &["rename_all", "rename_all_fields"]);
    match &mut item.data {
        Data::Struct(data) => data.fields.iter_mut().for_each(|field| respell(&mut field.attrs, &["rename"])),
        Data::Enum(data) => {
            for variant in &mut data.variants {
                respell(&mut variant.attrs, &["rename", "rename_all"]);
                variant.fields.iter_mut().for_each(|field| respell(&mut field.attrs, &["rename"]));
            }
        }
        Data::Union(_) => {}
    }
}

/// Overrides each of these options that is given apart for writing and reading.
fn respell(attributes: &mut Vec<Attribute>, keywords: &[&str]) {
    let options = Vec::from_iter(attributes.iter().flat_map(|attribute| two_way_options(&attribute.meta, &quote!())));
    for keyword in keywords {
        let mut given = options.iter().filter(|(_, option)| option.path.is_ident(keyword));
        let written = given.clone().find(|(_, option)| written_name(option).is_some());
        let Some((conditions, option)) = written.or(given.next()) else { continue };
        let path = &option.path;
        let replacement = written_name(option).map_or(quote!(!#path), |name| quote!(#path = #name));
        attributes.push(parse_quote!(#[cfg_attr(all(#conditions), schemars(#replacement))]));
    }
}

/// Serde's options of the form `rename(..)`, each with the conditions of the `cfg_attr`s around it.
fn two_way_options(attribute: &Meta, conditions: &TokenStream) -> Vec<(TokenStream, MetaList)> {
    let Meta::List(list) = attribute else { return Vec::new() };
    let mut parts = parts(list);
    if list.path.is_ident("cfg_attr") {
        let condition = parts.next();
        return parts.flat_map(|inner| two_way_options(&inner, &quote!(#conditions #condition,))).collect();
    }
    let options = parts.filter(|_| list.path.is_ident("serde"));
    options.filter_map(|option| Some((conditions.clone(), option.require_list().ok()?.clone()))).collect()
}

fn written_name(option: &MetaList) -> Option<Expr> {
    Some(parts(option).find(|way| way.path().is_ident("serialize"))?.require_name_value().ok()?.value.clone())
}

fn parts(list: &MetaList) -> impl Iterator<Item = Meta> {
    list.parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated).into_iter().flatten()
}
