//! Finds the closures that use the struct which `update` lends them only through its members.
//!
//! An old build keeps a later one's members with a struct that is changed in place, and must not give them to another value.
//! `|purse| purse.coins = 0` and `Purse::reset` may be the same program, so only the source can tell. Whatever is not seen here
//! counts as replacing the value. Nor do the bytes tell which entry is which member, so `#[loom::data]` says that.

use std::collections::BTreeSet;

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::ext::IdentExt;
use syn::parse::Parser;
use syn::punctuated::Punctuated;
use syn::visit_mut::{self, VisitMut};
use syn::{
    Attribute, Data, DeriveInput, Expr, ExprMethodCall, Fields, Ident, Item, ItemImpl, Meta, Pat, Token, parse_quote,
};

use crate::mentions;
use crate::round_trip::Options;

/// Has each `update` of a context's field that is given such a closure name the members that it uses.
pub(crate) fn mark(block: &mut ItemImpl) {
    Updates.visit_item_impl_mut(block);
}

struct Updates;

impl VisitMut for Updates {
    /// Within an item, `self` is not the context.
    fn visit_item_mut(&mut self, _: &mut Item) {}

    fn visit_expr_method_call_mut(&mut self, call: &mut ExprMethodCall) {
        visit_mut::visit_expr_method_call_mut(self, call);
        if call.method == "update"
            && let Expr::Field(field) = &*call.receiver
            && matches!(&*field.base, Expr::Path(base) if base.path.is_ident("self"))
            && let Some(Expr::Closure(change)) = call.args.last()
            && let Some(value) = change.inputs.first().and_then(name_in)
            && let Some(members) = members_used(&value, change.body.to_token_stream())
        {
            let members = parse_quote!({
                #[allow(unused_imports)]
                use ::loom::generated::NoStoredNames as _;
                ::loom::generated::Used { members: &[#(#members),*], stored_names: #field.stored_names() }
            });
            call.method = Ident::new("update_members", call.method.span());
            call.args.insert(0, members);
        }
    }
}

fn name_in(parameter: &Pat) -> Option<Ident> {
    match parameter {
        Pat::Ident(name) if name.subpat.is_none() => Some(name.ident.unraw()),
        Pat::Type(typed) => name_in(&typed.pat),
        _ => None,
    }
}

/// None if `code` mentions `value` in any other way. Tokens also show the arguments of macros.
fn members_used(value: &Ident, code: TokenStream) -> Option<BTreeSet<String>> {
    let tokens = Vec::from_iter(code);
    let is = |at: Option<usize>, mark| matches!(at.and_then(|at| tokens.get(at)), Some(TokenTree::Punct(it)) if it.as_char() == mark);
    let mut members = BTreeSet::new();
    for (at, token) in tokens.iter().enumerate() {
        let is_namesake = is(at.checked_sub(1), '.') && !is(at.checked_sub(2), '.');
        match token {
            TokenTree::Group(group) => members.extend(members_used(value, group.stream())?),
            TokenTree::Ident(name) if name.unraw() == *value && !is_namesake => {
                let Some(TokenTree::Ident(member)) = tokens.get(at + 2) else { return None };
                let is_method = is(Some(at + 3), ':')
                    || matches!(tokens.get(at + 3), Some(TokenTree::Group(it)) if it.delimiter() == Delimiter::Parenthesis);
                if is_method || !is(Some(at + 1), '.') {
                    return None;
                }
                members.insert(member.unraw().to_string());
            }
            _ => {}
        }
    }
    Some(members)
}

/// The impl that names the entries of a struct's members. A flattened one has none, nor has any of a struct that is stored as
/// something else.
pub(crate) fn stored_names(item: &DeriveInput) -> TokenStream {
    let options = Options::of(&item.attrs);
    let Data::Struct(data) = &item.data else { return TokenStream::new() };
    if ["transparent", "into", "remote"].iter().any(|option| options.has(option)) {
        return TokenStream::new();
    }
    let rule = options.written("rename_all").unwrap_or_default();
    let is_plain = |options: &Options| {
        !["default", "alias", "with", "deserialize_with", "from", "try_from"].iter().any(|option| options.has(option))
            && !["rename", "rename_all"].iter().any(|option| options.has_two_ways(option))
    };
    let pairs = Vec::from_iter(data.fields.iter().filter_map(|field| {
        let (name, options) = (field.ident.as_ref()?.unraw().to_string(), Options::of(&field.attrs));
        let stored = if options.has("rename") { options.written("rename")? } else { renamed(&name, &rule) };
        (!options.has("flatten")).then(|| (quote!((#name, #stored)), is_plain(&options)))
    }));
    let plain =
        pairs.iter().filter(|(_, is_member_plain)| *is_member_plain && is_plain(&options)).map(|(pair, _)| pair);
    let pairs = pairs.iter().map(|(pair, _)| pair);
    let (name, (parameters, arguments, bounds)) = (&item.ident, item.generics.split_for_impl());
    quote! {
        #[automatically_derived]
        impl #parameters ::loom::generated::StoredNames for #name #arguments #bounds {
            const NAMES: ::loom::generated::Names = &[#(#pairs),*];
            const PLAIN: ::loom::generated::Names = &[#(#plain),*];
        }
    }
}

/// Has the schema of each member with a `rename` or an `alias` say what else it is called, for the other builds of a cluster.
pub(crate) fn mark_names(item: &mut DeriveInput) {
    let options = Options::of(&item.attrs);
    match &mut item.data {
        // A mark would keep `schemars` from taking a transparent type for its field.
        Data::Struct(data) if !item.attrs.iter().any(|attribute| mentions(attribute, "transparent")) => {
            mark_members(&mut data.fields, options.written("rename_all"));
        }
        Data::Enum(data) => {
            for variant in &mut data.variants {
                let rule = Options::of(&variant.attrs).written("rename_all");
                mark_members(&mut variant.fields, rule.or_else(|| options.written("rename_all_fields")));
            }
        }
        _ => {}
    }
}

fn mark_members(fields: &mut Fields, rule: Option<String>) {
    let rule = rule.unwrap_or_default();
    for field in fields {
        let (options, Some(name)) = (Options::of(&field.attrs), &field.ident) else { continue };
        let (name, aliases) = (name.unraw().to_string(), options.aliases());
        let conditional = Vec::from_iter(field.attrs.iter().filter_map(mark_conditional_aliases));
        field.attrs.extend(conditional);
        if options.has("flatten") || (aliases.is_empty() && !options.has("rename")) {
            continue;
        }
        let written = || options.written("rename").unwrap_or_else(|| renamed(&name, &rule));
        let [source, written] =
            [options.has("rename").then(|| name.clone()), options.has_two_ways("rename").then(written)].map(|name| {
                name.map_or(quote!(::std::option::Option::None), |name| quote!(::std::option::Option::Some(#name)))
            });
        let mark = quote!(::loom::generated::mark_names(#source, #written, &[#(#aliases),*]));
        field.attrs.push(parse_quote!(#[schemars(transform = #mark)]));
    }
}

/// If `attribute` is a `cfg_attr` that gives aliases, one that marks those under the same condition.
fn mark_conditional_aliases(attribute: &Attribute) -> Option<Attribute> {
    let list = attribute.meta.require_list().ok().filter(|list| list.path.is_ident("cfg_attr"))?;
    let mut tokens = list.tokens.clone().into_iter();
    let is_comma = |token: &TokenTree| matches!(token, TokenTree::Punct(it) if it.as_char() == ',');
    let condition = TokenStream::from_iter(tokens.by_ref().take_while(|token| !is_comma(token)));
    let within = Punctuated::<Meta, Token![,]>::parse_terminated.parse2(tokens.collect()).ok()?;
    let aliases = Options::of(&Vec::from_iter(within.iter().map(|meta| parse_quote!(#[#meta])))).aliases();
    let none = quote!(::std::option::Option::None);
    let mark = quote!(::loom::generated::mark_names(#none, #none, &[#(#aliases),*]));
    (!aliases.is_empty()).then(|| parse_quote!(#[cfg_attr(#condition, schemars(transform = #mark))]))
}

/// What serde makes of a member's name under this `rename_all`.
fn renamed(name: &str, rule: &str) -> String {
    let with_first = |word: &str, change: fn(&char) -> char| -> String {
        word.chars().take(1).map(|first| change(&first)).chain(word.chars().skip(1)).collect()
    };
    let pascal = || String::from_iter(name.split('_').map(|word| with_first(word, char::to_ascii_uppercase)));
    match rule {
        "UPPERCASE" | "SCREAMING_SNAKE_CASE" => name.to_ascii_uppercase(),
        "PascalCase" => pascal(),
        "camelCase" => with_first(&pascal(), char::to_ascii_lowercase),
        "kebab-case" => name.replace('_', "-"),
        "SCREAMING-KEBAB-CASE" => name.to_ascii_uppercase().replace('_', "-"),
        _ => name.to_owned(),
    }
}
